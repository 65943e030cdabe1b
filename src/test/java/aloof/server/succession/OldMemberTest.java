package aloof.server.succession;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Schema;
import aloof.server.local.LocalCluster;
import aloof.server.setup.ConsortiumPlan;
import aloof.testing.LoadsAndRuns;
import aloof.testing.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Raft members of real processes come back with their folders from before their site's restore. */
@Tag("long")
class OldMemberTest {
  private static final String BANK = "bank-01";
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  private static final List<String> GATEWAYS =
      List.of("bank-01-node-01", "bank-01-node-02", "bank-01-node-03");

  @TempDir Path dir;

  @Test
  void theirLogsCountForNothing() {
    LocalCluster.create(
        dir.resolve("cluster"),
        ConsortiumPlan.local(
            Schema.numbered(1, false), List.of(3), OptionalLong.of(1_000_000), false));
    try (TestCluster cluster = new TestCluster(dir.resolve("cluster"))) {
      cluster.up();
      LoadsAndRuns work = new LoadsAndRuns(cluster);
      try (work) {
        work.awaitList();
      }
      cluster.run("backup", "--ledger", "--to", dir.resolve("ledger")).ok();
      cluster.run("backup", "--bank", BANK, "--to", dir.resolve("bank")).ok();
      JsonNode receipt = cluster.lastReceipt(BANK);
      // The old logs get the higher terms.
      cluster.local().down();
      cluster.up();
      Path coordinator = cluster.backUp(COORDINATORS.getFirst());
      Path gateway = cluster.backUp(GATEWAYS.getFirst());

      COORDINATORS.forEach(cluster::wipe);
      COORDINATORS.forEach(cluster.local()::start);
      cluster.run("restore", "--ledger", "--from", dir.resolve("ledger")).ok();
      cluster.up();
      // The runbook's step for restarted gateways, whose link the lost ledger may not have judged.
      cluster.confirm(BANK, receipt);
      GATEWAYS.forEach(cluster::wipe);
      GATEWAYS.forEach(cluster.local()::start);
      cluster.run("restore", "--bank", BANK, "--from", dir.resolve("bank")).ok();
      assertEquals(
          BANK + " linked",
          cluster.run("banks", "--take-over", BANK).ok().out().strip().replaceAll(" +", " "));
      work.loadAndRun();
      String latest = cluster.run("results", "--json").ok().out();

      cluster.putBack(COORDINATORS.getFirst(), coordinator);
      cluster.putBack(GATEWAYS.getFirst(), gateway);
      cluster.up();
      cluster.kill(COORDINATORS.getLast(), GATEWAYS.getLast());
      assertEquals(latest, cluster.run("results", "--json").ok().out());
      work.loadAndRun();
    }
  }
}
