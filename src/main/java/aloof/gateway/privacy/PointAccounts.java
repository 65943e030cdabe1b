package aloof.gateway.privacy;

import aloof.proto.PointCharge;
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
  private final Clocks clocks;

  /** The charges that may not be in the log yet, by run. Guarded by this. */
  private final Map<Long, PointCharge> unwritten = new TreeMap<>();

  PointAccounts(Disclosures disclosures, LostEntries lost, Clocks clocks) {
    this.lost = lost;
    this.disclosures = disclosures;
    this.clocks = clocks;
  }

  /** Raises a run's total, whatever the limit. */
  synchronized void note(long run, long total) {
    if (total > total(run) || !all().containsKey(run)) {
      unwritten.put(
          run, PointCharge.newBuilder().setRun(run).setPoints(total).setAt(clocks.own()).build());
    }
  }

  /**
   * Raises a run's total durably, unless that and the {@code counted} runs' would pass the limit.
   */
  boolean charge(long run, long total, long limit, LongPredicate counted) {
    boolean allowed;
    synchronized (this) {
      allowed =
          total <= total(run)
              || total + inDay(clocks.now(), counted.and(other -> other != run)) <= limit;
      // A refused run gets a charge too, or it would pass for one whose charge was lost.
      note(run, allowed ? total : 0);
    }
    flush();
    return allowed;
  }

  /** A run's points all count until 24 hours after its last. */
  synchronized long inDay(Clocks.Now now, LongPredicate runs) {
    Map<Long, PointCharge> all = all();
    lost.points(now.earlier() - RunLimits.DAY.toMillis(), all::containsKey)
        .forEach(estimate -> all.merge(estimate.getRun(), estimate, Disclosures::larger));
    return all.values().stream()
        .filter(charge -> now.within(RunLimits.DAY, charge.getRun(), charge.getAt()))
        .filter(charge -> runs.test(charge.getRun()))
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
