package aloof.storage.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.CatalogUpdate;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TargetTest {
  private static CatalogUpdate at(long revision) {
    var update = CatalogUpdate.newBuilder();
    update.getHeadBuilder().setRevision(revision).getLayoutBuilder().setEpoch(revision);
    return update.build();
  }

  /** A restore changes the number of partitions, and not the position. */
  @Test
  void aMemberThatLagsDoesNotBringBackAnOlderLayout() {
    Simulation sim = new Simulation(1);
    SimProcess process = sim.process("member");
    var port = new SimNetwork(sim).attach(process, "member", new Caller(Role.BACKUP, "b", "me"));
    port.serve(BankCalls.QUERY, (_, query) -> at(Math.max(1, query.getMinRevision())));
    var peers = new BankCaller(() -> List.of("member"), port, process);
    var target = Target.following(at(2), peers, process);
    sim.runFor(Duration.ofMinutes(1));
    assertEquals(2, target.get().placement().epoch());
  }
}
