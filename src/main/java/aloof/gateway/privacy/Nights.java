package aloof.gateway.privacy;

import static aloof.gateway.privacy.Clocks.began;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.proto.DisclosureState;
import aloof.proto.PointCharge;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What "the same night" means, for turns and for all limits. A night is a scheduled run, the runs
 * of its window on its snapshot and, if it has failed, those on later ones until the schedule asks
 * for that window again or is removed. They belong to the time at which it began, however late they
 * disclose.
 */
record Nights(Disclosures disclosures, History history, Clocks.Now now) {
  /** Turns this far apart are of different nights. */
  static final Duration APART = Duration.ofHours(12);

  static boolean isScheduled(RunRecord run) {
    return run.getRequestedBy().equals(Ledger.SCHEDULE);
  }

  /** The scheduled run that this one is, repeats or makes up for. */
  Optional<RunRecord> of(RunRecord run) {
    if (isScheduled(run)) {
      return Optional.of(run);
    }
    Question asked = run.getQuestion();
    List<RunRecord> alike =
        now.scheduled().stream().filter(night -> isLike(asked, night.getQuestion())).toList();
    return alike.stream()
        .filter(night -> night.getQuestion().getSnapshot() == asked.getSnapshot())
        .findFirst()
        .or(
            () ->
                alike.stream()
                    .filter(night -> night.getQuestion().getSnapshot() < asked.getSnapshot())
                    .findFirst()
                    .filter(night -> hasFailed(night) && history.status().getScheduled()));
  }

  Optional<RunRecord> of(long run) {
    return find(run).flatMap(this::of);
  }

  /** The history may have to read a file for it. */
  private Optional<RunRecord> find(long run) {
    return Optional.ofNullable(now.recent().get(run)).or(() -> history.run(run));
  }

  /** Whatever the top, as for a turn's retry, or a retry could draw on the cap for no night. */
  private static boolean isLike(Question asked, Question first) {
    return asked.getWindow().equals(first.getWindow())
        && asked.getMethod() == first.getMethod()
        && asked.getNeighbors() == first.getNeighbors();
  }

  private static boolean hasFailed(RunRecord night) {
    return night.getStatus() != RunRecord.Status.RUNNING
        && night.getStatus() != RunRecord.Status.COMMITTED;
  }

  /**
   * When a night began by the gateway's clock. If the bank did nothing in the scheduled run, that
   * is worked out from another {@code run} of the night.
   *
   * <p>It is no later than when the night was due, counted from the one before. If the two differ,
   * either the gateway's clock was ahead, or the coordinators' was behind and the night came late.
   */
  long start(RunRecord night, long run) {
    long stamped =
        Stream.concat(Stream.of(night), find(run).stream())
            .flatMap(each -> lastAt(each).map(at -> now.start(night, each, at)).stream())
            .findFirst()
            .orElse(began(night));
    return now.scheduled().stream()
        .filter(before -> began(before) <= began(night) - APART.toMillis())
        .flatMap(before -> lastAt(before).map(at -> due(night, before, at)).stream())
        .limit(1)
        .reduce(stamped, Math::min);
  }

  private long due(RunRecord night, RunRecord before, long lastAt) {
    return now.start(before, before, lastAt) + began(night) - began(before);
  }

  private Optional<Long> lastAt(RunRecord record) {
    long run = record.getQuestion().getRun();
    return disclosures
        .archive()
        .run(run)
        .map(DisclosureState.Run::getLastAt)
        .or(
            () ->
                disclosures.charges().stream()
                    .filter(charge -> charge.getRun() == run)
                    .map(PointCharge::getAt)
                    .findFirst());
  }

  private boolean isOver(RunRecord night, long run) {
    return now.over(APART, night.getQuestion().getRun(), start(night, run)) == 0;
  }

  /**
   * The runs that use up a run's 24 hours: all but, for one of a night, those of earlier ones.
   * Reruns count against each other, or each night that is kept would give one more cap. And only
   * the first night after a rerun ignores it, or a late one would put three caps in 13 hours.
   */
  LongPredicate countedAgainst(RunRecord run) {
    Optional<RunRecord> own = of(run);
    if (own.isEmpty()) {
      return _ -> true;
    }
    long latest = began(own.get()) - APART.toMillis();
    long lastBefore =
        now.scheduled().stream()
            .filter(night -> began(night) <= latest)
            .mapToLong(night -> night.getQuestion().getRun())
            .max()
            .orElse(0);
    // Kept, so that all batches of a run get the same answer.
    Map<Long, Boolean> counts = new ConcurrentHashMap<>();
    return other ->
        counts.computeIfAbsent(
            other,
            _ ->
                history
                    .run(other)
                    .filter(
                        earlier -> isScheduled(earlier) || (isScheduled(run) && other > lastBefore))
                    .flatMap(this::of)
                    .filter(night -> began(night) <= latest && isOver(night, other))
                    .isEmpty());
  }
}
