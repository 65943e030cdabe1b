package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.proto.DisclosureBatch;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Which runs may draw on the cap. Each agreed question has a turn for one snapshot and window, and
 * the next one 12 hours later. The schedule waits only for its own last night, since the cap counts
 * the other turns against it anyway. Not thread-safe.
 */
final class Turns {
  /** {@code run} opened it, and its first record left {@code at}. */
  private record Turn(long snapshot, TimeWindow window, long run, long at) {}

  /**
   * Either the agreed question as which a run draws on the cap, or else when it next could, or that
   * only the schedule can.
   */
  record Answer(Optional<Agreed> agreed, OptionalLong nextAt, boolean keptForSchedule) {}

  /** Oldest first. */
  private final ListMultimap<Agreed, Turn> turns = ArrayListMultimap.create();

  /** A run keeps its turn, however long it takes. */
  private final Map<Long, Agreed> byRun = new HashMap<>();

  void add(DisclosureBatch batch) {
    if (batch.hasAgreed()) {
      add(
          Agreed.of(batch.getAgreed()),
          new Turn(batch.getSnapshot(), batch.getWindow(), batch.getRun(), batch.getAt()));
    }
  }

  private void add(Agreed agreed, Turn turn) {
    boolean begins = !agreed.equals(byRun.put(turn.run(), agreed));
    // A retry begins no turn, or one in the afternoon would take the coming night's.
    if (begins && !isRetry(agreed, turn.snapshot(), turn.window())) {
      turns.put(agreed, turn);
    }
  }

  /** Takes in, oldest first, a run that drew on the cap in entries that the log has lost. */
  void addLost(RunRecord run, List<Agreed> all) {
    Question asked = run.getQuestion();
    var turn = new Turn(asked.getSnapshot(), asked.getWindow(), asked.getRun(), run.getEndedAt());
    fitting(asked, all).stream()
        .filter(agreed -> !byRun.containsKey(turn.run()))
        // Of one night's questions, a later one found the narrower turn taken.
        .filter(agreed -> !Nights.isScheduled(run) || !isTakenOn(agreed, turn))
        .findFirst()
        .filter(agreed -> latest(agreed).filter(last -> last.run() > turn.run()).isEmpty())
        .ifPresent(agreed -> add(agreed, turn));
  }

  private boolean isTakenOn(Agreed agreed, Turn turn) {
    return latest(agreed)
        .filter(last -> last.snapshot() == turn.snapshot() && !last.window().equals(turn.window()))
        .isPresent();
  }

  /** {@code hasSchedule} keeps the default questions' turns, and so their cap, for the nights. */
  Answer ask(RunRecord run, List<Agreed> all, boolean hasSchedule, Nights nights) {
    Question question = run.getQuestion();
    List<Agreed> fitting = fitting(question, all);
    boolean scheduled = Nights.isScheduled(run);
    // Only the schedule goes on to a wider question, which was likely agreed for its sake.
    List<Agreed> open =
        scheduled
            ? fitting
            : fitting.stream()
                .limit(1)
                .filter(
                    agreed ->
                        !hasSchedule || !agreed.needsNoAuditor() || nights.of(run).isPresent())
                .toList();
    Optional<Agreed> found =
        fitting.stream()
            .filter(
                agreed ->
                    agreed.equals(byRun.get(question.getRun()))
                        || isRetry(agreed, question.getSnapshot(), question.getWindow()))
            .findFirst()
            .or(
                () ->
                    open.stream()
                        .filter(agreed -> nextAt(agreed, scheduled, nights) == 0)
                        .findFirst());
    return new Answer(
        found,
        found.isPresent()
            ? OptionalLong.empty()
            : open.stream().mapToLong(agreed -> nextAt(agreed, scheduled, nights)).min(),
        open.isEmpty() && !fitting.isEmpty());
  }

  /** The narrowest first. */
  private static List<Agreed> fitting(Question question, List<Agreed> all) {
    Optional<Agreed> asked = Agreed.toFit(question).filter(_ -> History.makesList(question));
    return all.stream()
        .filter(agreed -> asked.filter(agreed::covers).isPresent())
        .sorted(Agreed.NARROWEST_FIRST)
        .toList();
  }

  private Optional<Turn> latest(Agreed agreed) {
    return turns.get(agreed).reversed().stream().findFirst();
  }

  private boolean isRetry(Agreed agreed, long snapshot, TimeWindow window) {
    return latest(agreed)
        .filter(turn -> turn.snapshot() == snapshot && turn.window().equals(window))
        .isPresent();
  }

  /** 0 if the turn is free. */
  private long nextAt(Agreed agreed, boolean scheduled, Nights nights) {
    if (!scheduled) {
      return latest(agreed)
          .map(turn -> nights.now().over(Nights.APART, turn.run(), turn.at()))
          .orElse(0L);
    }
    return turns.get(agreed).reversed().stream()
        .flatMap(turn -> nights.of(turn.run()).stream())
        .findFirst()
        .map(nights::next)
        .orElse(0L);
  }
}
