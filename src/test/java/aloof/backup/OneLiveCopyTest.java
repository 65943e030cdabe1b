package aloof.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.Line;
import aloof.model.Refusal;
import aloof.testing.Aloof;
import aloof.testing.Eventually;
import aloof.testing.Https;
import aloof.testing.TestCluster;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two copies of a site with the same keys, on real processes. */
@Tag("long")
class OneLiveCopyTest {
  private static final String BANK = "bank-02";
  private static final String NODE = "bank-02-node-01";
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @TempDir Path dir;
  private TestCluster cluster;
  private Path backup;
  private JsonNode first;

  @BeforeEach
  void aFirstNight() {
    cluster = TestCluster.start(dir, 3, 1);
    backup = dir.resolve("saved");
    new Line(cluster).reset(0);
    first = new Line(cluster).run();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private static void awaitStatus(TestCluster copy, String pattern) {
    Eventually.holds(pattern, () -> copy.run("status").out().matches("(?s).*" + pattern + ".*"));
  }

  private static void assertTakesNoLoad(TestCluster copy, String why) {
    String said =
        assertThrows(Refusal.class, () -> new Line(copy).put(1, 0, _ -> 9000, 150)).getMessage();
    assertTrue(said.contains(why), said);
  }

  @Test
  void oldMachinesThatReturnAfterARestoreAreShutOutForGood() throws IOException {
    Path job = cluster.issueKey(BANK, "backup", "job", dir.resolve("job"));
    cluster.run("backup", "--bank", BANK, "--to", backup).ok();
    // The old machines get the higher Raft term.
    for (int restarts = 0; restarts < 2; restarts++) {
      cluster.kill(NODE);
      cluster.up();
    }
    cluster.kill(NODE);
    try (Twin twin = new Twin(cluster, BANK, dir.resolve("new"))) {
      TestCluster restored = twin.start();
      restored.run("restore", "--bank", BANK, "--from", backup).ok();
      cluster.takeOver(BANK, restored);
      cluster.local().start(NODE);
      Eventually.holds(
          "the old machine", () -> !cluster.run("status").out().contains("None of its"));
      new Line(restored).put(1, 0, _ -> 1000, 101);
      assertEquals("101:46225", Line.head(new Line(cluster).run(), 1));
      awaitStatus(cluster, "bank-02 +CLOSED +This copy of bank-02 is shut out for good");
      assertTakesNoLoad(cluster, "shut out for good");
      String said = cluster.run("record", "--bank", BANK, "--id", 1).exits(2).err();
      assertTrue(said.contains("shut out for good"), said);

      // It hears of no revocation any more.
      said =
          Aloof.run("backup", "--cluster", job, "--bank", BANK, "--to", dir.resolve("loot"))
              .exits(2)
              .err();
      assertTrue(said.contains("shut out for good"), said);

      // It stays so without the coordinators, and while the live copy is down.
      restored.kill(NODE);
      cluster.kill(COORDINATORS);
      cluster.kill(NODE);
      cluster.local().start(NODE);
      assertTakesNoLoad(cluster, "shut out for good");
      Stream.of(COORDINATORS).forEach(cluster.local()::start);
      Line.incomplete(cluster.run("run", "--deadline", "25s", "--json"), BANK);
      cluster.run("banks", "--take-over", BANK).exits(2);
      cluster.run("backup", "--bank", BANK, "--to", dir.resolve("rescued")).ok();
    }
  }

  @Test
  void aDrillChangesNothingUntilTheOperatorSaysSo() throws IOException {
    cluster.run("backup", "--bank", BANK, "--to", backup).ok();
    try (Twin twin = new Twin(cluster, BANK, dir.resolve("drill"))) {
      TestCluster drill = twin.start();
      String said = drill.run("restore", "--bank", BANK, "--from", backup).ok().err();
      assertTrue(said.contains("--take-over"), said);
      assertTakesNoLoad(drill, "--take-over");
      String token = cluster.folder().token(BANK).orElseThrow();
      String origin = drill.folder().apis(BANK).getFirst();
      Https.awaitPort(origin);
      assertEquals(503, Https.get(drill, origin + "/v1/results/latest", token).statusCode());
      assertEquals(first.get("digest"), new Line(cluster).run().get("digest"));

      cluster.run("banks", "--take-over", BANK).ok();
      awaitStatus(cluster, "bank-02 +CLOSED +This copy of bank-02 is shut out for good");
      drill.run("wait").ok();
      new Line(drill).put(1, 0, _ -> 1000, 101);
      assertEquals("101:46225", Line.head(new Line(cluster).run(), 1));
    }
  }

  @Test
  void oldCoordinatorsThatReturnAfterARestoreAreShutOutForGood() {
    cluster.run("backup", "--ledger", "--to", backup).ok();
    Map<String, Path> old = Maps.toMap(List.of(COORDINATORS), cluster::backUp);
    Stream.of(COORDINATORS).forEach(cluster::wipe);
    Stream.of(COORDINATORS).forEach(cluster.local()::start);
    cluster.run("restore", "--ledger", "--from", backup).ok();
    cluster.up();
    new Line(cluster).run();

    Map<String, Path> live = Maps.toMap(List.of(COORDINATORS), cluster::backUp);
    old.forEach(cluster::putBack);
    Stream.of(COORDINATORS).forEach(cluster.local()::start);
    awaitStatus(cluster, "coordinators +CLOSED +These coordinators are shut out for good");
    assertTrue(
        cluster
            .run("schedule", "--at", "02:00", "--zone", "UTC")
            .exits(2)
            .err()
            .contains("shut out"));
    assertTrue(cluster.run("results").exits(2).err().contains("shut out"));

    live.forEach(cluster::putBack);
    cluster.up();
    assertEquals(first.get("digest"), new Line(cluster).run().get("digest"));
  }
}
