package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.setup.ClusterFolder;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.KeyIssuer;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Banks join and leave a consortium of real processes, none of which is restarted for it. */
@Tag("long")
class MembersTest {
  @TempDir Path dir;

  private static List<String> banks(JsonNode json) {
    return json.get("banks").findValuesAsString("bank");
  }

  @Test
  void aBankLeavesInMidRunAndReturns() {
    try (TestCluster cluster = TestCluster.start(dir, 3, 1)) {
      Line line = new Line(cluster);
      line.reset(0);
      JsonNode all = line.run();

      cluster.kill("bank-03-node-01");
      String run = cluster.run("run", "--detach").ok().out().strip();
      assertEquals(
          List.of("bank-01", "bank-02"),
          banks(cluster.run("banks", "--remove", "bank-03", "--json").ok().json()));
      Line.incomplete(cluster.run("results", "--run", run, "--wait", "--json"), "bank-03");
      assertTrue(
          cluster
              .run("run", "--snapshot", all.get("snapshot"))
              .exits(2)
              .err()
              .contains("bank-03 has left"));
      cluster.run("banks", "--remove", "bank-09").exits(2);

      // The coordinators' configs still name the bank.
      cluster.local().down();
      cluster.up();
      JsonNode two = line.run();
      assertEquals(List.of("bank-01", "bank-02"), banks(two));
      assertEquals(68, two.get("records").longValue());
      assertTrue(cluster.run("status").ok().out().contains("refuse bank-03: It was removed"));
      Path config = cluster.local().layout().config("bank-03-node-01");
      assertTrue(Aloof.run("doctor", config).exits(1).out().contains("It was removed"));
      // It has restarted, and will never link again.
      Aloof.run("token", "resume", "--cluster", cluster.dir(), "--bank", "bank-03").ok();
      String latest = cluster.folder().apis("bank-03").getFirst() + "/v1/results/latest";
      String seen =
          Https.get(cluster, latest, cluster.folder().token("bank-03").orElseThrow()).body();
      assertEquals(all.get("run"), JsonMapper.shared().readTree(seen).get("run"));

      cluster.run("banks", "--add", cluster.dir().resolve("authority/bank-03.crt")).ok();
      assertEquals(all.get("digest"), line.run().get("digest"));
    }
  }

  @Test
  void aBankIsToldThatItIsNotAdmittedAndJoinsByOneCommand() throws IOException {
    try (TestCluster cluster = TestCluster.start(dir, 1, 1, "--features", 1)) {
      cluster
          .run(
              "ingest",
              "--bank",
              "bank-01",
              Files.writeString(dir.resolve("a.csv"), "id,f0\n1,0\n2,1\n3,9\n"))
          .ok();
      String before =
          cluster.run("run", "--neighbors", 1, "--json").ok().json().get("run").stringValue();
      long coordinator = cluster.pid("coordinator-1");

      Path authority = cluster.local().addBank("west", 1);
      cluster.local().start("west-node-01");
      Eventually.holds(
          "a reason",
          () ->
              cluster.run("status").ok().out().matches("(?s).*refuse west: [^\\n]*not a member.*"));
      Path rows = Files.writeString(dir.resolve("b.csv"), "id,f0\n1,8.5\n");
      cluster.run("ingest", "--bank", "west", "--before-joining", rows).ok();

      cluster.run("banks", "--add", cluster.dir().resolve("config/west-node-01.crt")).exits(2);
      cluster.run("banks", "--add", cluster.dir().resolve("authority/consortium.crt")).exits(2);
      cluster.run("banks", "--add", authority).ok();
      JsonNode run = cluster.run("run", "--neighbors", 1, "--json").ok().json();
      assertEquals(List.of("bank-01", "west"), banks(run));
      assertEquals("1:1 2:1 1:0.5 3:0.5", Line.head(run, 4));
      assertEquals(coordinator, cluster.pid("coordinator-1"));
      try (ClusterFolder folder = ClusterFolder.open(cluster.dir())) {
        String earlier = folder.apis("west").getFirst() + "/v1/results/" + before;
        assertEquals(
            404, Https.get(cluster, earlier, folder.token("west").orElseThrow()).statusCode());
      }

      Path other = new KeyIssuer(new FolderPaths(dir.resolve("other"))).createAuthority("west");
      assertTrue(cluster.run("banks", "--add", other).exits(2).err().contains("--replace"));
      cluster.run("banks", "--add", other, "--replace").ok();
      Eventually.holds(
          "distrust",
          () -> cluster.run("status").ok().out().contains("refuse west: They don't trust"));
      cluster.run("banks", "--add", authority, "--replace").ok();

      Aloof.run("local", "add-bank", cluster.dir(), "--bank", "east", "--nodes", 1).ok();
      JsonNode three = cluster.run("run", "--neighbors", 1, "--json").ok().json();
      assertEquals(List.of("bank-01", "east", "west"), banks(three));
      assertEquals(run.get("digest"), three.get("digest"));
    }
  }
}
