package aloof.ledger;

import aloof.proto.HistoryGap;
import aloof.proto.RunRecord;
import aloof.proto.RunTally;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Finds the hours before a day's window that no list covers, as after a night that failed or a
 * schedule that was off. Otherwise the next good night would hide that they were never listed.
 */
public final class UnlistedHours {
  /** Bounds the walk through the history for a question's first list. */
  private static final Duration LOOK_BACK = Duration.ofDays(30);

  private UnlistedHours() {}

  /** Where they begin, if there are any. They end where the run's window begins. */
  static OptionalLong since(RunRecord run, History history) {
    if (StandingQuestions.length(run.getStanding()).toDays() == 0) {
      return OptionalLong.empty();
    }
    long since = run.getQuestion().getWindow().getSince();
    List<RunRecord> earlier = new ArrayList<>();
    history.walkRuns(
        other -> {
          if (precedes(other, run)) {
            earlier.add(other);
          }
          // An ordinary night stops at the list of the night before.
          return (earlier.isEmpty() || !reaches(earlier.getLast(), since))
              && other.getRequestedAt() > run.getRequestedAt() - LOOK_BACK.toMillis();
        });
    long from =
        earlier.stream()
            .filter(other -> other.getStatus() == RunRecord.Status.COMMITTED)
            .mapToLong(other -> window(other).getUntil())
            .max()
            .orElseGet(
                () ->
                    earlier.stream()
                        .mapToLong(other -> window(other).getSince())
                        .reduce(since, Math::min));
    return from < since ? OptionalLong.of(from) : OptionalLong.empty();
  }

  /**
   * The run as a bank shows it. A restored ledger names the nights since its backup, whose lists
   * the bank may have.
   */
  public static RunRecord lessForgotten(RunRecord run, History copy) {
    if (!run.getTally().hasUnlistedSince() || copy.status().getGapsCount() == 0) {
      return run;
    }
    long named = run.getTally().getUnlistedSince();
    LongAccumulator from = new LongAccumulator(Math::max, named);
    copy.walkRuns(
        other -> {
          if (other.getStatus() == RunRecord.Status.COMMITTED
              && HistoryGaps.inGap(copy, HistoryGap::getLastRun, other.getQuestion().getRun())
              && precedes(other, run)) {
            from.accumulate(window(other).getUntil());
          }
          return other.getRequestedAt() >= named;
        });
    RunTally.Builder tally = run.getTally().toBuilder().clearUnlistedSince();
    if (from.get() < window(run).getSince()) {
      tally.setUnlistedSince(from.get());
    }
    return run.toBuilder().setTally(tally).build();
  }

  private static boolean precedes(RunRecord other, RunRecord run) {
    return Nightly.continues(run.getStanding(), other.getStanding())
        && window(other).getSince() < window(run).getSince();
  }

  private static boolean reaches(RunRecord run, long time) {
    return run.getStatus() == RunRecord.Status.COMMITTED && window(run).getUntil() >= time;
  }

  private static TimeWindow window(RunRecord run) {
    return run.getQuestion().getWindow();
  }
}
