package aloof.server.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.server.setup.FolderPaths;
import aloof.server.setup.FreePorts;
import aloof.testing.Aloof;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class LocalClusterTest {
  @TempDir Path temp;

  private static List<String> stopped(JsonNode status) {
    return status
        .get("processes")
        .valueStream()
        .filter(process -> !process.get("running").asBoolean())
        .map(process -> process.get("name").asString())
        .toList();
  }

  private static long snapshot(TestCluster cluster) {
    return Long.parseLong(cluster.run("snapshot").ok().out().strip());
  }

  @Test
  void startsWhatIsNotRunningAndKeepsTheData() throws Exception {
    try (TestCluster cluster = TestCluster.start(temp, 1, 3, "--features", 2)) {
      Path dir = cluster.dir();
      JsonNode status = cluster.status();
      assertEquals(6, status.get("processes").size());
      assertEquals(List.of(), stopped(status));
      assertTrue(status.at("/processes/0/bank").isNull());
      assertEquals("node", status.at("/processes/3/role").asString());
      assertEquals(cluster.pid("bank-01-node-01"), status.at("/processes/3/pid").asLong());
      assertTrue(Files.isDirectory(Path.of(status.at("/processes/3/dataDir").asString())));
      Path rows = Files.writeString(temp.resolve("rows.csv"), "id,f0,f1\n1,2,3\n");
      cluster.run("ingest", "--bank", "bank-01", rows).ok();
      long version = snapshot(cluster);

      Result twin = Aloof.run("node", new FolderPaths(dir).config("bank-01-node-02")).exits(1);
      assertTrue(twin.err().contains("already running"), twin.err());
      Aloof.run("local", "up", dir, "--banks", 2, "--nodes", 3).exits(2);

      long untouched = cluster.pid("bank-01-node-02");
      cluster.wipe("bank-01-node-01");
      cluster.wipe("coordinator-2");
      status = cluster.status();
      assertEquals(List.of("coordinator-2", "bank-01-node-01"), stopped(status));
      assertEquals(cluster.folder().apis("bank-01").get(1), status.at("/api/bank-01").asString());
      Aloof.run("local", "up", dir).ok();
      assertEquals(untouched, cluster.pid("bank-01-node-02"));

      cluster.pause("bank-01-node-03");
      Aloof.run("local", "down", dir).ok();
      assertEquals(6, stopped(cluster.status()).size());
      Result waited = cluster.run("wait", "--seconds", 0).exits(1);
      assertTrue(waited.err().startsWith("6 of 6 processes were not ready"), waited.err());

      Aloof.run("local", "up", dir, "--banks", 1, "--nodes", 3, "--features", 2).ok();
      assertNotEquals(untouched, cluster.pid("bank-01-node-02"));
      assertTrue(snapshot(cluster) > version);
      String receipt = cluster.run("ingest", "--bank", "bank-01", rows).ok().out();
      assertTrue(receipt.contains("1 replaced"), receipt);
    }
  }

  @Test
  void eachBankCanHaveItsOwnNumberOfNodes() {
    Path dir = temp.resolve("uneven");
    try {
      Aloof.run("local", "up", dir, "--nodes", "2,1").ok();
      assertEquals(
          List.of("", "", "", "bank-01", "bank-01", "bank-02"),
          LocalCluster.open(dir).processes().stream().map(entry -> entry.getBank()).toList());
      Aloof.run("local", "up", dir, "--nodes", "2,1").ok();
      Aloof.run("local", "up", dir, "--nodes", "1,2").exits(2);
    } finally {
      Aloof.run("local", "down", dir);
    }
  }

  @Test
  void badUsageGetsOneLineAndWritesNothing() {
    Path dir = temp.resolve("none");
    for (Result result :
        List.of(
            Aloof.run("local", "up", dir),
            Aloof.run("local", "status", dir),
            Aloof.run("local", "up", dir, "--banks", 3, "--nodes", "2,1"),
            Aloof.run("local", "up", dir, "--banks", 0, "--nodes", 1),
            Aloof.run("local", "up", dir, "--banks", 1, "--nodes", 1, "--features", 1025))) {
      assertEquals(1, result.exits(2).err().lines().count(), result.err());
    }
    assertFalse(Files.exists(dir));
  }

  @Test
  void clustersThatHaveNotStartedYetGetDifferentPorts() {
    List<String> sites = Collections.nCopies(200, "bank");
    assertEquals(
        400,
        Stream.of(1, 2)
            .flatMap(_ -> FreePorts.place(sites).stream())
            .map(Machine::port)
            .distinct()
            .count());
  }
}
