package aloof.ledger;

import aloof.model.Spans;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Joins a night's list of a question with {@code late} to that question's last final list, so that
 * each record is judged once. That list has judged what its snapshot held up to its {@code until}.
 * This one takes in what has come since, and the hours in between if a night was missed. Only the
 * leader works this out, and the command that begins the night carries the result.
 */
public final class LateNights {
  /** How far back a question is followed through a change of its other settings. */
  private static final Duration LOOK_BACK = Duration.ofDays(30);

  private LateNights() {}

  /**
   * The question as the night asks it.
   *
   * @param rule with the night's own window
   * @param unagreed the members whose policies agree to it only without its late records
   */
  public static StandingQuestion joined(
      StandingQuestion rule, List<String> unagreed, Ledger ledger, long now) {
    StandingQuestion plain = rule.toBuilder().clearLateSkipped().build();
    if (rule.getLateMillis() == 0) {
      return plain;
    }
    if (!unagreed.isEmpty()) {
      return plain.toBuilder().setLateSkipped(unagreed(rule, unagreed)).build();
    }
    return lastList(rule, ledger.history(), now)
        .map(last -> after(last, plain, ledger))
        .orElse(plain);
  }

  /** Why the schedule asks a question without its late records. */
  public static String unagreed(StandingQuestion rule, List<String> banks) {
    return "The auditors of %s have yet to add late=%s to the agreed question, with aloof policy --agree."
        .formatted(String.join(", ", banks), Spans.format(rule.getLateMillis()));
  }

  private static Optional<RunRecord> lastList(StandingQuestion rule, History history, long now) {
    return history
        .latest(rule)
        .or(
            () ->
                history.newestRun(
                    now - LOOK_BACK.toMillis(),
                    run ->
                        run.getStatus() == RunRecord.Status.COMMITTED
                            && run.getStanding().getName().equals(rule.getName())
                            && Nightly.continues(rule, run.getStanding())));
  }

  private static StandingQuestion after(RunRecord last, StandingQuestion rule, Ledger ledger) {
    TimeWindow.Builder window = rule.getWindow().toBuilder();
    long earliest = window.getSince() - rule.getLateMillis();
    // A shorter window leaves hours out on purpose.
    if (StandingQuestions.length(rule).toDays() > 0) {
      window.setSince(
          Math.clamp(last.getQuestion().getWindow().getUntil(), earliest, window.getSince()));
    }
    long version = last.getQuestion().getSnapshot();
    if (ledger.history().snapshot(version).filter(cut -> isHeld(cut, ledger)).isEmpty()) {
      return StandingQuestions.in(rule, window.build()).toBuilder()
          .setLateSkipped("Snapshot " + version + ", that of the list before, is retired or lost.")
          .build();
    }
    window.setAfter(version).setLateMillis(window.getSince() - earliest);
    return StandingQuestions.in(rule, window.build());
  }

  /** A bank that has left need not hold it. */
  private static boolean isHeld(SnapshotRecord snapshot, Ledger ledger) {
    return snapshot.getState() == SnapshotRecord.State.READY
        && snapshot.getReason().isEmpty()
        && Collections.disjoint(snapshot.getLackedByList(), ledger.members().names());
  }
}
