package aloof.gateway.privacy;

import aloof.proto.PointCharge;
import aloof.task.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Counts the points of other banks that this bank answers. Under a limit, a charge is in the Raft
 * log before its points are answered. Without one it is written later, and no run waits for it.
 */
final class PointAccounts {
  private final Disclosures disclosures;
  private final LostEntries lost;
  private final Scheduler scheduler;

  /** The charges that may not be in the log yet, by run. Guarded by this. */
  private final Map<Long, PointCharge> unwritten = new TreeMap<>();

  PointAccounts(Disclosures disclosures, LostEntries lost, Scheduler scheduler) {
    this.lost = lost;
    this.disclosures = disclosures;
    this.scheduler = scheduler;
  }

  /** Raises a run's total, whatever the limit. */
  synchronized void note(long run, long total) {
    if (total > total(run)) {
      unwritten.put(
          run,
          PointCharge.newBuilder()
              .setRun(run)
              .setPoints(total)
              .setAt(scheduler.now().toEpochMilli())
              .build());
    }
  }

  /**
   * Raises a run's total durably, unless that and the {@code counted} runs' would pass the limit.
   */
  boolean charge(long run, long total, long limit, LongPredicate counted) {
    synchronized (this) {
      if (total > total(run) && total + inDay(counted.and(other -> other != run)) > limit) {
        return false;
      }
      note(run, total);
    }
    flush();
    return true;
  }

  /** A run's points all count until 24 hours after its last. */
  synchronized long inDay(LongPredicate runs) {
    long start = scheduler.now().minus(RunLimits.DAY).toEpochMilli();
    Map<Long, PointCharge> all = all();
    lost.points(start).forEach(estimate -> all.putIfAbsent(estimate.getRun(), estimate));
    return all.values().stream()
        .filter(charge -> charge.getAt() > start && runs.test(charge.getRun()))
        .mapToLong(PointCharge::getPoints)
        .sum();
  }

  void flush() {
    for (PointCharge charge : due()) {
      disclosures.charge(charge);
      written(charge);
    }
  }

  private synchronized List<PointCharge> due() {
    return List.copyOf(unwritten.values());
  }

  private synchronized void written(PointCharge charge) {
    unwritten.remove(charge.getRun(), charge);
  }

  private long total(long run) {
    return all().getOrDefault(run, PointCharge.getDefaultInstance()).getPoints();
  }

  private Map<Long, PointCharge> all() {
    Map<Long, PointCharge> all = new HashMap<>(unwritten);
    disclosures
        .charges()
        .forEach(charge -> all.merge(charge.getRun(), charge, Disclosures::larger));
    return all;
  }
}
