package aloof.solve.consortium;

import aloof.model.Entry;
import aloof.proto.Certificate;
import aloof.proto.Progress;
import aloof.proto.Question;
import aloof.timeline.RunClock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What a {@link Hub} needs from the coordinator that hosts it. By default nothing is kept. */
public interface RunKeeper {
  /**
   * Has the counts and the progress so far saved, for a successor. It returns once the snapshot can
   * no longer change, and only then may banks hear verdicts.
   */
  default void save(int round) {}

  /** The last round saved, or 0. */
  default int round() {
    return 0;
  }

  /** See {@code Progress.copies}: the last count that was reported or saved. */
  default long copies() {
    return 0;
  }

  /** How many records a bank has said that it logged in this run, to this or an earlier solver. */
  default long logged(String bank) {
    return 0;
  }

  /** A committed run of a like question. Its list is left out if it is no guide to the cut-off. */
  record Precedent(
      Question question,
      List<Entry> list,
      long records,
      long recordsInWindow,
      Map<String, Double> ownCutoffs) {
    public static Precedent of(Question question, Outcome.Proposal proposal) {
      return new Precedent(
          question,
          proposal.list(),
          proposal.records(),
          proposal.certificates().stream().mapToLong(Certificate::getRecordsInWindow).sum(),
          proposal.certificates().stream()
              .collect(Collectors.toMap(Certificate::getBank, Certificate::getOwnCutoff)));
    }

    /** Whether a like question is the same one, on the same snapshot and banks. */
    public static boolean isRepeated(Question earlier, Question now) {
      return earlier.getSnapshot() == now.getSnapshot()
          && earlier.getWithoutList().equals(now.getWithoutList())
          && earlier.getNeighborsBefore() == now.getNeighborsBefore()
          && earlier.getWindow().equals(now.getWindow());
    }
  }

  /** The first run that this one repeats, or else the newest like it. */
  default Optional<Precedent> precedent() {
    return Optional.empty();
  }

  /** The same, if it has a list, among those whose windows held about so many records. */
  default Optional<Precedent> asFull(long recordsInWindow) {
    return Optional.empty();
  }

  /** To be told the run's phases, and whom it waits for. */
  default RunClock clock() {
    return RunClock.NONE;
  }

  /** For display only. Never blocks. */
  default void report(Progress progress) {}

  /** True once the deadline has passed, the run was cancelled or this coordinator was deposed. */
  boolean stopped();
}
