package aloof.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The promises hold through seeded storms of faults. */
class SimulationTest {
  private static final int THREADS = Math.min(16, Runtime.getRuntime().availableProcessors());

  @Test
  void thePromisesHoldForFortySeeds() {
    assertHappened(sweep(0, 40), List.of("list checked, LADDER", "list checked, CLASSIC"));
  }

  @Test
  @Tag("long")
  void thePromisesHoldForHundredsOfSeedsAndTheRareBranchesRun() {
    Sweeps.passUntilAllHappened(
        Trial.Kind.PLAIN,
        40,
        600,
        THREADS,
        List.of(
            "abandoned request delivered",
            "bad load refused",
            "bank lost in a storm",
            "bank lost in a storm, and restored",
            "command applied after its sender had ended",
            "drill in a storm",
            "fault FAR_CLOCK",
            "bundle loaded",
            "bundle spread",
            "bank admitted",
            "bank cloned",
            "bank emptied",
            "bank restored",
            "bank relocated",
            "take-over refused",
            "drill as another copy",
            "last load confirmed",
            "drill",
            "gateway replaced",
            "old machines returned",
            "bank removed",
            "bank rolled back",
            "cap held over several runs",
            "compaction",
            "empty window checked",
            "expiry",
            "explanation checked",
            "fault in mid-run",
            "group checked",
            "group worn down by COMPACTION",
            "group worn down by DELETION",
            "group worn down by EXPIRY",
            "group worn down by REPLACEMENT",
            "group worn down by RESTORE",
            "group worn down by UNDO",
            "late load refused",
            "late load taken",
            "late record listed",
            "later record counted",
            "list with older neighbors checked",
            "load committed twice",
            "loader died",
            "own list checked",
            "piece loaded",
            "loss accepted",
            "positions skipped",
            "power lost right after an acknowledgement",
            "reply replayed",
            "rows erased in place",
            "run CANCELLED",
            "run INCOMPLETE",
            "run PROVISIONAL",
            "run REFUSED",
            "run declined",
            "run started at a bank",
            "schedule fired",
            "schedule fired with a late feed",
            "schedule fired with all feeds",
            "schedule fired with several questions",
            "score checked",
            "score and explanation in the calm",
            "score of a batch checked",
            "settled by foreign candidates",
            "settled by proof",
            "settled by own bank",
            "settled by own bank, exact",
            "settled by triangle",
            "snapshot covers what was acknowledged",
            "state restored",
            "undo",
            "undo overtaken",
            "undo refused",
            "told that a bank has left",
            "told that a bank has lost acknowledged data",
            "told that a bank no longer has snapshot",
            "unsynced file torn",
            "windowed list checked, CLASSIC",
            "windowed list checked, LADDER",
            "write to a full disk"));
  }

  @Test
  @Tag("long")
  void thePromisesHoldInWaves() throws IOException {
    String report = report(InWaves.VARIANT, 100);
    assertTrue(
        report.contains("100 of 100 seeds passed") && report.contains("batches of waves checked"),
        report);
  }

  @Test
  @Tag("long")
  void thePromisesHoldWithFullGateways() throws IOException {
    String report = report(InWaves.FULL_GATEWAYS, 24);
    assertTrue(report.contains("24 of 24 seeds passed"), report);
  }

  @Test
  @Tag("long")
  void bugsInWavesAreCaught() throws IOException {
    for (var bug : InWaves.BUGS.entrySet()) {
      assertTrue(
          PlantedBugs.firstFailure(bug.getKey(), "100", Integer.toString(THREADS), bug.getValue())
              .isPresent(),
          bug.getKey()::name);
    }
  }

  @Test
  @Tag("long")
  void aProofThatOutlivesItsWitnessIsCaught() throws IOException {
    assertGivesAWrongList(PlantedBugs.DEAD_WITNESS);
  }

  @Test
  @Tag("long")
  void aProofThatCountsARecordAsItsOwnNeighborIsCaught() throws IOException {
    assertGivesAWrongList(PlantedBugs.OWN_WITNESS);
  }

  private static void assertGivesAWrongList(Variant bug) throws IOException {
    assertTrue(
        PlantedBugs.firstFailure(
                bug, "300", Integer.toString(THREADS), "differs from brute force at rank")
            .isPresent(),
        bug::name);
  }

  private static String report(Variant variant, int seeds) throws IOException {
    Process sweep = variant.sweep("0", Integer.toString(seeds), Integer.toString(THREADS)).start();
    try (var output = sweep.inputReader(UTF_8)) {
      return output.readAllAsString();
    } finally {
      sweep.destroyForcibly();
    }
  }

  /** Another JVM has other identity hashes, another order in Set.of, and colder code. */
  @Test
  void seedsReplayExactlyInAnotherJvm() throws IOException {
    Process other = new Variant("unchanged").sweep("0", "6", "1").start();
    try (var output = other.inputReader(UTF_8)) {
      long fingerprint = sweep(0, 6).fingerprint;
      assertEquals(
          List.of("fingerprint " + fingerprint),
          output.lines().filter(line -> line.startsWith("fingerprint")).toList());
      assertNotEquals(fingerprint, sweep(1, 6).fingerprint);
    } finally {
      other.destroyForcibly();
    }
  }

  private static Sweep sweep(long first, int count) {
    return Sweeps.pass(Trial.Kind.PLAIN, first, count, THREADS);
  }

  private static void assertHappened(Sweep sweep, List<String> marks) {
    marks.forEach(mark -> assertTrue(sweep.marks.containsKey(mark), "Never happened: " + mark));
  }
}
