package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.proto.DisclosureState;
import aloof.proto.PointCharge;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What "the same night" means, for turns and for all limits. A scheduled run and its reruns belong
 * to the night at which it was asked for, however late they disclose.
 */
record Nights(Disclosures disclosures, History history, Clocks.Now now) {
  /** Turns this far apart are of different nights. */
  static final Duration APART = Duration.ofHours(12);

  static boolean isScheduled(RunRecord run) {
    return run.getRequestedBy().equals(Ledger.SCHEDULE);
  }

  /** The scheduled run that this one is, or repeats. */
  Optional<RunRecord> of(RunRecord run) {
    return isScheduled(run)
        ? Optional.of(run)
        : now.scheduled().stream().filter(night -> repeats(run, night)).findFirst();
  }

  Optional<RunRecord> of(long run) {
    return history.run(run).flatMap(this::of);
  }

  private static boolean repeats(RunRecord run, RunRecord night) {
    Question asked = run.getQuestion();
    Question first = night.getQuestion();
    return asked.getSnapshot() == first.getSnapshot()
        && asked.getWindow().equals(first.getWindow())
        && asked.getMethod() == first.getMethod()
        && asked.getNeighbors() == first.getNeighbors()
        && asked.getTop() <= first.getTop();
  }

  /** When the night after this scheduled run's may begin, or 0 if it may. */
  long next(RunRecord night) {
    long run = night.getQuestion().getRun();
    long start =
        disclosures
            .archive()
            .run(run)
            .map(DisclosureState.Run::getLastAt)
            .or(() -> charges(run).map(PointCharge::getAt).findFirst())
            .map(lastAt -> now.start(night, lastAt))
            .orElse(night.getRequestedAt());
    return now.over(APART, run, start);
  }

  private Stream<PointCharge> charges(long run) {
    return disclosures.charges().stream().filter(charge -> charge.getRun() == run);
  }

  /**
   * The runs that use up a run's 24 hours: all but, for one of a night, those of earlier ones.
   * Reruns count against each other, or each night that is kept would give one more cap.
   */
  LongPredicate countedAgainst(RunRecord run) {
    Optional<RunRecord> own = of(run);
    if (own.isEmpty()) {
      return _ -> true;
    }
    long latest = own.get().getRequestedAt() - APART.toMillis();
    // Kept, so that all batches of a run get the same answer.
    Map<Long, Boolean> counts = new ConcurrentHashMap<>();
    return other ->
        counts.computeIfAbsent(
            other,
            _ ->
                history
                    .run(other)
                    .filter(earlier -> isScheduled(run) || isScheduled(earlier))
                    .flatMap(this::of)
                    .filter(night -> night.getRequestedAt() <= latest && next(night) == 0)
                    .isEmpty());
  }
}
