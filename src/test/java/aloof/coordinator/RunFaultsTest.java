package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.proto.RunRecord;
import aloof.testing.Eventually;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs on real processes while coordinators, gateways and whole banks fail. */
@Tag("long")
class RunFaultsTest {
  private static final String[] BANK_TWO = {
    "bank-02-node-01", "bank-02-node-02", "bank-02-node-03"
  };
  private static final List<String> BANK_THREE =
      List.of("bank-03-node-01", "bank-03-node-02", "bank-03-node-03");
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static Line line;
  private static ConsortiumClient operator;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir, 3, 3);
    line = new Line(cluster);
    operator = line.operator();
    line.reset(0);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void heal() {
    cluster.up();
    Eventually.holds("all banks linked", () -> operator.overview().getUnreachableCount() == 0);
  }

  /**
   * Starts a run that scores one record a round, and strikes once it is under way. A bank is frozen
   * for that moment, so that the run can't end first. One that had ended by then is repeated.
   */
  private static CompletableFuture<Result> slowRun(Runnable fault) {
    while (true) {
      var run = cluster.begin("run", "--json", "--method", "classic", "--batch", 1, "--cold");
      Eventually.holds("two rounds", () -> run.isDone() || round() >= 2);
      BANK_THREE.forEach(cluster::pause);
      try {
        Eventually.holds("the run is held", () -> run.isDone() || awaits("bank-03"));
        if (!run.isDone()) {
          fault.run();
          return run;
        }
      } finally {
        BANK_THREE.stream()
            .filter(node -> cluster.local().running(node).isPresent())
            .forEach(cluster::resume);
      }
      assertWhole(run);
    }
  }

  private static boolean awaits(String bank) {
    return operator.overview().getRunningList().stream()
        .anyMatch(run -> run.getWaitingForList().contains(bank));
  }

  private static int round() {
    return operator.overview().getRunningList().stream()
        .mapToInt(run -> run.getTally().getProgress().getRound())
        .sum();
  }

  /** Each record was listed, and counted once as disclosed, however often it was sent. */
  private static void assertWhole(CompletableFuture<Result> running) {
    JsonNode run = running.join().ok().json();
    assertEquals(Line.HEAD, Line.head(run, 6));
    assertEquals(101, run.get("outliers").size());
    assertEquals(101, run.get("disclosedRecords").longValue());
  }

  @Test
  void aRunSurvivesItsLeadersDeath() {
    String leader = operator.overview().getLeader();
    var run = slowRun(() -> cluster.kill(leader));
    assertWhole(run);
  }

  @Test
  void aPausedLeaderIsReplacedAndHarmlessWhenItWakes() {
    String leader = operator.overview().getLeader();
    var run = slowRun(() -> cluster.pause(leader));
    try {
      assertNotEquals(leader, operator.overview().getLeader());
    } finally {
      cluster.resume(leader);
    }
    assertWhole(run);
  }

  @Test
  void aRunAndItsClientOutlastAllCoordinators() {
    var run = slowRun(() -> cluster.kill(COORDINATORS));
    Result stranger = cluster.run("results").exits(1);
    assertTrue(stranger.err().contains("No coordinator can be reached"), stranger.err());
    assertFalse(stranger.err().contains("Exception"), stranger.err());
    cluster.run("disclosures", "--bank", "bank-01").ok();
    assertFalse(run.isDone(), () -> run.join().toString());
    cluster.up();
    assertWhole(run);
  }

  @Test
  void aRunWaitsForABankThatRestarts() {
    var run = slowRun(() -> cluster.kill(BANK_TWO));
    Eventually.holds(
        "the run names the bank",
        () -> operator.overview().getRunning(0).getWaitingForList().equals(List.of("bank-02")));
    cluster.up();
    assertWhole(run);
  }

  @Test
  void aRunSurvivesTheDeathOfAGatewayAtEveryBank() {
    var run = slowRun(() -> cluster.kill("bank-01-node-01", "bank-02-node-02", "bank-03-node-03"));
    assertWhole(run);
  }

  @Test
  void anAbsentBankIsNamedAtTheDeadlineAndTheNextRunNeedsNoHelp() {
    long earlier = operator.snapshot(operator.newKey(), Duration.ofMinutes(1)).getVersion();
    cluster.kill(BANK_TWO);
    var uncut = cluster.begin("run", "--json", "--deadline", "5s", "--top", 6);
    var rerun =
        cluster.begin("run", "--json", "--deadline", "5s", "--top", 6, "--snapshot", earlier);
    Result cut = cluster.run("snapshot", "--deadline", "5s").exits(3);
    assertTrue(cut.err().contains("bank-02"), cut.err());
    for (var running : List.of(uncut, rerun)) {
      JsonNode run = Line.incomplete(running.join(), "bank-02");
      assertTrue(run.get("disclosedRecords").longValue() <= 8, run::toString);
      Line.incomplete(
          cluster.run("results", "--json", "--run", run.get("run").stringValue()), "bank-02");
    }

    var waiting = cluster.begin("run", "--json");
    Eventually.holds("it runs", () -> operator.overview().getRunningCount() == 1);
    cluster.run("cancel", operator.overview().getRunning(0).getQuestion().getRun()).ok();
    assertEquals("cancelled", waiting.join().exits(3).json().get("status").stringValue());

    cluster.up();
    assertEquals(Line.HEAD, Line.head(line.run("--top", 6), 6));
  }

  @Test
  void concurrentRunsDoNotDisturbEachOther() {
    var slow = slowRun(() -> {});
    var three = cluster.begin("run", "--json", "--top", 3);
    var near = cluster.begin("run", "--json", "--top", 2, "--neighbors", 2);
    assertEquals("0:1275 100:1275 1:1226", Line.head(three.join().ok().json(), 3));
    assertEquals("0:3 100:3", Line.head(near.join().ok().json(), 2));
    assertWhole(slow);
  }

  @Test
  void theScheduleFiresOnceAcrossAFailover() {
    String leader = operator.overview().getLeader();
    ZoneId zone = ZoneId.of("Asia/Kolkata");
    ZonedDateTime due = cluster.scheduleSoon(zone, "--top", 6);
    Eventually.holds("it is nearly due", () -> ZonedDateTime.now(zone).plusSeconds(1).isAfter(due));
    cluster.kill(leader);
    Eventually.holds("it fired", () -> !scheduled().isEmpty());
    long run = scheduled().getFirst().getQuestion().getRun();
    assertEquals(
        Line.HEAD,
        Line.head(cluster.run("results", "--run", run, "--wait", "--json").ok().json(), 6));

    cluster.up();
    cluster.kill(operator.overview().getLeader());
    assertEquals(
        due.plusDays(1).toInstant().toEpochMilli(),
        operator.overview().getSettings().getSchedule().getNextAt());
    assertEquals(1, scheduled().size());
    cluster.run("schedule", "--off").ok();
  }

  private static List<RunRecord> scheduled() {
    return operator.runs(100).stream().filter(r -> r.getRequestedBy().equals("schedule")).toList();
  }
}
