package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.Listener;
import aloof.model.Pseudonyms;
import aloof.storage.piece.Version;
import aloof.storage.replica.TestBank;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdAsVersionTest {
  private static final int ID = 731_044_290;

  @TempDir Path dir;
  private final TestBank bank = new TestBank(Scanned.AB);
  private int loads;

  private void load(String rows) throws IOException {
    load("ID", rows);
  }

  private void load(String versionColumn, String rows) throws IOException {
    Path file = Files.writeString(dir.resolve(++loads + ".csv"), "id,a,b\n" + rows);
    new Loader(bank.client(), LoadKeys.given("load " + loads), Listener.SILENT)
        .files(
            new InputFiles(List.of(file)),
            dir,
            LoadOptions.INGEST.with(new Versioning(versionColumn, null, null)));
  }

  @Test
  void anErasedIdStaysInNoStampAndIsNotRevived() throws IOException {
    load(ID + ",1,1\n7,2,2\n");
    byte[] asKey = Longs.toByteArray(Long.reverseBytes(ID));
    byte[] asVersion = Longs.toByteArray(Long.reverseBytes(Version.of(ID).low()));
    assertTrue(bank.hasOnDisk(asKey));
    bank.delete(ID);
    bank.endUndoAndCompact();
    assertFalse(bank.hasOnDisk(asKey) || bank.hasOnDisk(asVersion));

    load(ID + ",1,1\n7,3,3\n");
    assertEquals(Map.of(7, List.of(3.0, 3.0)), bank.records());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherColumnsVersionsAreComparedWithTheId(boolean pseudonyms) throws IOException {
    if (pseudonyms) {
      bank.client().usePseudonyms(ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]));
    }
    load("10,1,1\n20,1,1\n30,1,1\n");
    Path ids = Files.writeString(dir.resolve("ids.csv"), "id\n10\n20\n30\n");
    new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
        .files(new InputFiles(List.of(ids)), LoadOptions.DELETE);
    load("a", "10,20,2\n20,20,3\n30,20,4\n");
    assertEquals(List.of(List.of(20.0, 2.0)), List.copyOf(bank.records().values()));
  }
}
