package aloof.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.server.setup.ConsortiumPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The history check on real processes. A failure leaves its history and logs behind. */
class HistoryCheckTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path out;

  @Test
  void promisesHoldUnderAFewFaults() throws Exception {
    check(
        ConsortiumPlan.local(Schema.numbered(3, true), 2, 1, OptionalLong.empty(), true),
        4,
        0,
        0,
        600,
        KeptHarm.OLDER_FOLDER);
  }

  @Test
  @Tag("long")
  void promisesHoldUnderEveryKindOfFault() throws Exception {
    Findings findings =
        check(
            ConsortiumPlan.local(Schema.numbered(8, false), 3, 4, OptionalLong.empty(), true)
                .withRacks(3),
            24,
            1,
            3,
            3000,
            KeptHarm.OLDER_FOLDER,
            KeptHarm.DAMAGED_FILES);
    for (LastingFaults.Kind kind : LastingFaults.Kind.values()) {
      assertTrue(findings.count("lasting faults: " + kind) > 0, findings::toString);
    }
    for (String seen :
        List.of(
            "records settled: triangle",
            "own lists compared",
            "entries with older neighbors compared",
            "writes with an etag applied")) {
      assertTrue(findings.count(seen) > 0, () -> "No " + seen + "\n" + findings);
    }
  }

  private Findings check(
      ConsortiumPlan plan,
      int faults,
      int longPauses,
      int lastingWaves,
      int records,
      KeptHarm... harms)
      throws Exception {
    new LocalTrial(out, plan, faults, longPauses, lastingWaves, records, List.of(harms), 1)
        .record();
    Findings findings = Checker.check(out);
    assertTrue(findings.violations().isEmpty(), () -> "See " + out + "\n" + findings);
    assertEquals(faults, findings.count("faults"));
    for (String seen :
        List.of(
            "loads applied",
            "list entries compared",
            "candidates compared",
            "disclosure logs compared",
            "caps checked across runs",
            "runs metered",
            "proofs confirmed",
            "records settled: proof",
            "files of proofs put back",
            "runs while a bank was behind",
            "stored files with values")) {
      assertTrue(findings.count(seen) > 0, () -> "No " + seen + "\n" + findings);
    }
    return findings;
  }
}
