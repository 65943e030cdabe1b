package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.proto.DisclosureBatch;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.TimeWindow;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which runs may draw on the cap. Each agreed question has a turn for one snapshot and window, and
 * the next one 12 hours after that turn's first record left. Not thread-safe.
 *
 * <p>Only the schedule may come sooner, since it dates a night's turn by when the night was due, up
 * to a day before it was used. Those dates are 12 hours apart too, so over any span a question has
 * at most two turns more than one in 12 hours, and each of the two was left unused before.
 */
final class Turns {
  /** {@code run} opened it, and its first record left {@code at}. */
  private record Turn(long snapshot, TimeWindow window, long run, long at) {
    boolean isFor(long otherSnapshot, TimeWindow otherWindow) {
      return snapshot == otherSnapshot && window.equals(otherWindow);
    }
  }

  /**
   * The agreed question as which a run draws on the cap.
   *
   * @param apart how long after the last turn this one may come
   * @param displaced the runs of a turn that goes to the allowance instead
   */
  record Grant(Agreed agreed, Duration apart, List<Long> displaced) {
    void mark(DisclosureBatch.Builder batch) {
      batch.setAgreed(agreed.toMessage()).addAllDisplaced(displaced);
    }
  }

  /** Either a grant, or else when the run next could have one, or that only the schedule can. */
  record Answer(Optional<Grant> grant, OptionalLong nextAt, boolean keptForSchedule) {}

  /** Oldest first. */
  private final ListMultimap<Agreed, Turn> turns = ArrayListMultimap.create();

  /** A run keeps its turn, however long it takes. */
  private final Map<Long, Agreed> byRun = new HashMap<>();

  /** The runs that have drawn on each turn. */
  private final ListMultimap<Turn, Long> runs = ArrayListMultimap.create();

  void add(DisclosureBatch batch) {
    if (batch.hasAgreed()) {
      Agreed agreed = Agreed.of(batch.getAgreed());
      if (batch.getDisplacedCount() > 0) {
        batch.getDisplacedList().forEach(byRun::remove);
        turns.get(agreed).removeIf(turn -> batch.getDisplacedList().contains(turn.run()));
      }
      add(agreed, new Turn(batch.getSnapshot(), batch.getWindow(), batch.getRun(), batch.getAt()));
    }
  }

  private void add(Agreed agreed, Turn turn) {
    if (agreed.equals(byRun.put(turn.run(), agreed))) {
      return;
    }
    // A retry begins no turn, or one in the afternoon would take the coming night's.
    if (!isRetry(agreed, turn.snapshot(), turn.window())) {
      turns.put(agreed, turn);
    }
    runs.put(turns.get(agreed).getLast(), turn.run());
  }

  /** Takes in, oldest first, a run that drew on the cap in entries that the log has lost. */
  void addLost(RunRecord run, List<Agreed> all, Nights nights) {
    Question asked = run.getQuestion();
    fitting(run, all, nights).stream()
        .filter(_ -> !byRun.containsKey(asked.getRun()))
        // Of one night's questions, a later one found the narrower turn taken.
        .filter(fit -> !Nights.isScheduled(run) || !isTakenOn(fit.agreed(), asked))
        .findFirst()
        .filter(fit -> latest(fit.agreed()).filter(last -> last.run() > asked.getRun()).isEmpty())
        .ifPresent(
            fit ->
                add(
                    fit.agreed(),
                    new Turn(
                        asked.getSnapshot(), asked.getWindow(), asked.getRun(), run.getEndedAt())));
  }

  private boolean isTakenOn(Agreed agreed, Question asked) {
    return latest(agreed)
        .filter(last -> last.snapshot() == asked.getSnapshot())
        .filter(last -> !last.window().equals(asked.getWindow()))
        .isPresent();
  }

  /**
   * @param hasSchedule keeps the default questions' turns, and so their cap, for the nights
   * @param fitAllowance whether the limits would have held with these runs on the allowance
   */
  Answer ask(
      RunRecord run,
      List<Agreed> all,
      boolean hasSchedule,
      Nights nights,
      Predicate<List<Long>> fitAllowance) {
    Question question = run.getQuestion();
    List<Grant> fitting = fitting(run, all, nights);
    // It is another question than the night's, and what it took from the cap could cost the next.
    Predicate<Grant> outgrown =
        fit -> hasSchedule && fit.agreed().needsNoAuditor() && nights.outgrows(run);
    Optional<Grant> held =
        fitting.stream()
            .filter(
                fit ->
                    fit.agreed().equals(byRun.get(question.getRun()))
                        || (isRetry(fit.agreed(), question.getSnapshot(), question.getWindow())
                            && !outgrown.test(fit)))
            .findFirst();
    if (held.isPresent()) {
      return new Answer(held, OptionalLong.empty(), false);
    }
    boolean scheduled = Nights.isScheduled(run);
    // Only the schedule goes on to a wider question, which was likely agreed for its sake.
    List<Grant> open =
        fitting.stream()
            .limit(scheduled ? fitting.size() : 1)
            .filter(
                fit ->
                    scheduled
                        || !hasSchedule
                        || !fit.agreed().needsNoAuditor()
                        || isItsNights(run, fit.agreed(), nights))
            .filter(outgrown.negate())
            .toList();
    Optional<Grant> found =
        open.stream().filter(fit -> nextAt(fit, scheduled, nights) == 0).findFirst();
    if (found.isEmpty() && scheduled) {
      found =
          open.stream()
              .flatMap(fit -> displacing(fit, nights).stream())
              .filter(fit -> fitAllowance.test(fit.displaced()))
              .findFirst();
    }
    return new Answer(
        found,
        found.isPresent()
            ? OptionalLong.empty()
            : open.stream().mapToLong(fit -> nextAt(fit, scheduled, nights)).min(),
        open.isEmpty() && !fitting.isEmpty());
  }

  /** The narrowest first. */
  private static List<Grant> fitting(RunRecord run, List<Agreed> all, Nights nights) {
    Question question = run.getQuestion();
    Optional<Agreed> asked = Agreed.toFit(question).filter(_ -> History.makesList(question));
    Optional<Agreed> usual = asked.map(fit -> nights.of(run).map(fit::inUsualNight).orElse(fit));
    return all.stream()
        .filter(agreed -> usual.filter(agreed::covers).isPresent())
        .sorted(Agreed.NARROWEST_FIRST)
        .map(agreed -> new Grant(agreed, agreed.waitFor(question.getWindow()), List.of()))
        .toList();
  }

  /** Whether the run is of a night that has not had this question's turn on another snapshot. */
  private boolean isItsNights(RunRecord run, Agreed agreed, Nights nights) {
    Optional<RunRecord> night = nights.of(run);
    return night.isPresent()
        && recent(agreed, nights).stream()
            .filter(turn -> turn.snapshot() != run.getQuestion().getSnapshot())
            .noneMatch(turn -> nights.of(turn.run()).equals(night));
  }

  /**
   * The grant in place of the latest turn, if that is no night's and nothing else is in the way.
   */
  private Optional<Grant> displacing(Grant fit, Nights nights) {
    return latest(fit.agreed())
        .filter(turn -> nights.of(turn.run()).isEmpty())
        .map(turn -> new Grant(fit.agreed(), fit.apart(), List.copyOf(runs.get(turn))))
        .filter(instead -> nextNightAt(instead, nights) == 0);
  }

  private Optional<Turn> latest(Agreed agreed) {
    return turns.get(agreed).reversed().stream().findFirst();
  }

  private List<Turn> recent(Agreed agreed, Nights nights) {
    return turns.get(agreed).stream()
        .filter(turn -> nights.now().within(RunLimits.MONTH, turn.run(), turn.at()))
        .toList();
  }

  private boolean isRetry(Agreed agreed, long snapshot, TimeWindow window) {
    return latest(agreed).filter(turn -> turn.isFor(snapshot, window)).isPresent();
  }

  /** 0 if the turn is free. */
  private long nextAt(Grant fit, boolean scheduled, Nights nights) {
    return scheduled
        ? nextNightAt(fit, nights)
        : latest(fit.agreed())
            .map(turn -> nights.now().over(fit.apart(), turn.run(), turn.at()))
            .orElse(0L);
  }

  /** Gives each turn the earliest date that it can have, 12 hours after the one before. */
  private long nextNightAt(Grant fit, Nights nights) {
    Clocks.Now now = nights.now();
    List<Turn> dated = new ArrayList<>();
    Set<List<Object>> seen = new HashSet<>();
    for (Turn turn : recent(fit.agreed(), nights)) {
      Optional<RunRecord> night = nights.of(turn.run());
      // A night's rerun that came after a later turn is still the night's one turn.
      boolean repeats = !seen.add(List.of(turn.snapshot(), turn.window())) && night.isPresent();
      if (!repeats && !fit.displaced().contains(turn.run())) {
        dated.add(night.map(its -> asOf(its, turn, nights)).orElse(turn));
      }
    }
    dated.sort(Comparator.comparingLong(Turn::at));
    long date = now.own() - RunLimits.MONTH.toMillis();
    long next = 0;
    for (Turn turn : dated) {
      next = Math.max(next, now.over(fit.apart(), turn.run(), turn.at()));
      if (now.isPlausible(turn.at()) && turn.at() > now.own() - RunLimits.MONTH.toMillis()) {
        date = Math.max(turn.at(), date + fit.agreed().waitFor(turn.window()).toMillis());
      }
    }
    long due = date + fit.apart().toMillis();
    return Math.max(next, due > now.own() ? due : 0);
  }

  /** The coordinators say how late a night's turn was used, and are believed up to a day. */
  private static Turn asOf(RunRecord night, Turn turn, Nights nights) {
    long start = Math.max(nights.start(night, turn.run()), turn.at() - RunLimits.DAY.toMillis());
    return new Turn(turn.snapshot(), turn.window(), night.getQuestion().getRun(), start);
  }
}
