package aloof.server;

import static aloof.server.monitoring.Monitors.get;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator sees of a real cluster, as it fails. */
final class OperationsTest {
  @Test
  void statusHealthAndMetricsFollowTheFaults(@TempDir Path root) throws Exception {
    try (TestCluster cluster = TestCluster.start(root, 1, 3, "--features", "2")) {
      Eventually.holds("a sound bank", () -> bank(cluster).get("survivable").asBoolean());
      assertTrue(status(cluster).at("/coordinators/survivable").asBoolean());
      assertEquals(200, get(cluster, "bank-01-node-01", "/readyz").statusCode());
      assertTrue(
          get(cluster, "coordinator-1", "/metrics").body().contains("\naloof_raft_voting 1.0\n"));

      cluster.kill("bank-01-node-03");
      Eventually.holds("a leader", () -> bank(cluster).get("ready").asBoolean());
      assertFalse(bank(cluster).get("survivable").asBoolean());
      assertEquals("[\"bank-01-node-03\"]", bank(cluster).get("down").toString());

      // A restarted member must not vote while another is away, which leaves no quorum.
      cluster.kill("bank-01-node-02");
      cluster.local().start("bank-01-node-02");
      Eventually.holds(
          "a joining member",
          () -> bank(cluster).at("/members/bank-01-node-02").asString().equals("joining"));
      assertEquals(200, get(cluster, "bank-01-node-02", "/healthz").statusCode());
      assertEquals(503, get(cluster, "bank-01-node-02", "/readyz").statusCode());
      assertTrue(
          get(cluster, "bank-01-node-02", "/metrics").body().contains("\naloof_raft_voting 0.0\n"));
      cluster.run("run", "--detach").ok();
      Eventually.holds(
          "a waiting run",
          () -> cluster.run("status").ok().out().contains("waiting for bank-01 (unreachable)"));
      assertEquals("[\"bank-01\"]", status(cluster).at("/runs/0/waitingFor").toString());
      assertTrue(bank(cluster).get("summary").asString().contains("start the one that is down"));

      // No write to its probe succeeds, as on a dead disk.
      cluster.kill("coordinator-1");
      Path probe = cluster.dataDir("coordinator-1").resolve("probe");
      Files.deleteIfExists(probe);
      Files.createDirectory(probe);
      cluster.local().start("coordinator-1");
      Eventually.holds(
          "a member with a failing disk",
          () -> status(cluster).at("/coordinators/summary").asString().contains("the disk of"));
      assertTrue(get(cluster, "coordinator-1", "/readyz").body().startsWith("Its disk is full"));
      Files.delete(probe);

      // A bank's own staff have no operator's key, and learn of the runs through their gateway.
      cluster.up();
      Files.delete(cluster.local().layout().client("").key());
      Eventually.holds("an overview", () -> status(cluster).has("runs"));
      assertFalse(status(cluster).has("coordinators"));

      cluster.local().kill(List.of("bank-01-node-01", "bank-01-node-02", "bank-01-node-03"));
      assertEquals(1, cluster.run("status").exit());
    }
  }

  private static JsonNode status(TestCluster cluster) {
    return cluster.run("status", "--json").ok().json();
  }

  private static JsonNode bank(TestCluster cluster) {
    return status(cluster).at("/banks/0");
  }
}
