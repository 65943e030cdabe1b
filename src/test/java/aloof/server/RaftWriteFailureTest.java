package aloof.server;

import aloof.server.monitoring.ClusterStatus;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Raft member whose writes fail, through a file size limit on its process. */
@Tag("long")
final class RaftWriteFailureTest {
  @Test
  void aLeaderThatCannotWriteIsPassedByAndReturnsByItself(@TempDir Path root) {
    try (TestCluster cluster = TestCluster.start(root, 1, 1, "--features", "2")) {
      String leader = cluster.run("status", "--json").ok().json().get("leader").asString();
      limitFiles(cluster.pid(leader), "0");
      cluster.run("snapshot").ok();
      Eventually.holds("a member that does not vote", () -> voting(cluster) == 2);

      limitFiles(cluster.pid(leader), "unlimited");
      Eventually.holds("three members that vote", () -> voting(cluster) == 3);
      cluster.kill(leader.equals("coordinator-1") ? "coordinator-2" : "coordinator-1");
      cluster.run("snapshot").ok();
    }
  }

  private static long voting(TestCluster cluster) {
    return ClusterStatus.ask(cluster.folder()).ledger().orElseThrow().voting();
  }

  private static void limitFiles(long pid, String bytes) {
    Aloof.start(new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + bytes + ":"))
        .join()
        .ok();
  }
}
