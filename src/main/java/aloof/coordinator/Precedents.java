package aloof.coordinator;

import aloof.ledger.History;
import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.List;

/** Finds a committed list whose cut-off is likely near a run's. A poor choice only costs time. */
final class Precedents {
  /** Nightly questions recur well within this time. */
  private static final Duration RECENT = Duration.ofDays(64);

  /** Windows whose lengths differ by less than this share hold about as many records. */
  private static final double ALIKE = 0.1;

  private Precedents() {}

  /** Empty if there is none. */
  static List<Entry> list(RunRecord run, History history) {
    return history
        .newestRun(
            run.getRequestedAt() - RECENT.toMillis(),
            earlier -> earlier.getStatus() == RunRecord.Status.COMMITTED && alike(earlier, run))
        .map(history::list)
        .orElse(List.of());
  }

  private static boolean alike(RunRecord earlier, RunRecord run) {
    Question old = earlier.getQuestion();
    Question now = run.getQuestion();
    return old.getMethod() == now.getMethod()
        && old.getTop() == now.getTop()
        && old.getNeighbors() == now.getNeighbors()
        && old.hasWindow() == now.hasWindow()
        && Math.abs(length(earlier) - length(run)) <= ALIKE * length(run);
  }

  private static double length(RunRecord run) {
    TimeWindow window = run.getQuestion().getWindow();
    return run.getQuestion().hasWindow()
        ? (double) (window.hasUntil() ? window.getUntil() : run.getRequestedAt())
            - window.getSince()
        : 0;
  }
}
