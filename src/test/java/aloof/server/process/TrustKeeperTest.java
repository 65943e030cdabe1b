package aloof.server.process;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.raft.MemoryLog;
import aloof.rpc.Authority;
import aloof.rpc.Caller;
import aloof.rpc.Role;
import aloof.sim.SimNetwork;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustKeeperTest {
  private final Simulation sim = new Simulation(1);
  private final SimNetwork network = new SimNetwork(sim);
  private final SimProcess process = sim.process("bank");
  private final Authority authority = Authority.create("north");
  @TempDir Path dir;

  private TrustKeeper start(String name) {
    var self = new Caller(Role.GATEWAY, "north", name);
    var port = network.attach(process, name + ":1", self);
    return new TrustKeeper(
        authority.credentials(self),
        dir.resolve(name),
        () -> List.of("member:1"),
        port,
        port,
        process);
  }

  private boolean isComplete(TrustKeeper keeper) {
    keeper.step();
    sim.runFor(Duration.ofSeconds(1));
    return process.join(process.fork("ask", keeper::awaitComplete));
  }

  @Test
  void theLedgersWordEndsWithARestoreOnMembersAndOtherNodes() {
    var log = new MemoryLog();
    TrustKeeper member = start("member");
    var _ = member.keepIn(log);
    List<TrustKeeper> both = List.of(member, start("node"));
    member.markCompleteUnder(0);
    assertTrue(both.stream().allMatch(this::isComplete));
    log.lastRestore = 5;
    assertFalse(both.stream().anyMatch(this::isComplete));
    member.markCompleteUnder(5);
    assertTrue(both.stream().allMatch(this::isComplete));
  }
}
