package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.ScoreRules;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Upper bounds on each member's scores of the last day. The exact count takes a walk through that
 * day's runs, of which a busy member makes several a second. For one thread at a time.
 */
final class ScoreCeilings {
  /** Until the next count no run expires, and each counts again whenever it changes. */
  private static final Duration BETWEEN_COUNTS = Duration.ofMinutes(10);

  private final History history;
  private final Map<String, Long> byMember = new HashMap<>();
  private long countedAt;

  /** Of the history that it has taken in, or 0. */
  private long revision;

  ScoreCeilings(History history) {
    this.history = history;
  }

  /** At least the scores that the same member asked for in the 24 hours before a run. */
  long before(RunRecord run) {
    // First, so that a change during the walk counts twice rather than never.
    long latest = history.revision();
    if (revision == 0
        || latest < revision
        || Math.abs(run.getRequestedAt() - countedAt) > BETWEEN_COUNTS.toMillis()) {
      countedAt = run.getRequestedAt();
      byMember.clear();
      long start = countedAt - Span.DAY.toMillis() - BETWEEN_COUNTS.toMillis();
      history.walkRuns(
          other -> {
            add(other);
            return other.getRequestedAt() > start;
          });
    } else {
      history.runsChangedAfter(revision).forEach(this::add);
    }
    revision = latest;
    return byMember.getOrDefault(run.getRequestedBy(), 0L);
  }

  private void add(RunRecord run) {
    if (ScoreRules.isScore(run.getQuestion()) && run.getStatus() != RunRecord.Status.REFUSED) {
      byMember.merge(run.getRequestedBy(), (long) run.getQuestion().getTop(), Long::sum);
    }
  }
}
