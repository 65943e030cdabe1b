package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import aloof.sim.SimDisk;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FolderShelfTest {
  @Test
  void erasingFromAFileNeedsNoRoom() {
    Simulation sim = new Simulation(1);
    SimProcess process = sim.process("node");
    SimDisk disk = new SimDisk(sim);
    Shelf shelf = new FolderShelf(new IndexFolder(disk.mount(process), process));
    ByteString all = ByteString.copyFromUtf8("kept, erased later, erased");
    shelf.replace("0", all);

    disk.capacity(200 << 20);
    assertThrows(Unavailable.class, () -> shelf.replace("1", all));
    shelf.shrink("0", all.substring(0, 18));
    assertEquals(Optional.of(all.substring(0, 18)), shelf.read("0"));

    disk.capacity(60 << 20);
    shelf.shrink("0", all.substring(0, 4));
    assertEquals(List.of(), disk.names());
  }
}
