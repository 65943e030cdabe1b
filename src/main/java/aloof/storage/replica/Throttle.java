package aloof.storage.replica;

import aloof.task.Scheduler;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps background work out of a run's way. While the node serves a run, such work gets a trickle,
 * so that a bank that is always running still heals and compacts.
 */
public final class Throttle {
  /** A node idles between a run's rounds, while other machines and banks work. */
  private static final Duration RUN_OVER_AFTER = Duration.ofSeconds(20);

  private static final long NANOS_PER_BYTE_IN_A_RUN = 1000;
  private static final Duration BURST = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(500);

  private final Scheduler scheduler;
  private int solving;
  private long solvedAt;
  private long paidUntil;

  public Throttle(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.solvedAt = scheduler.nanos() - RUN_OVER_AFTER.toNanos();
    this.paidUntil = solvedAt;
  }

  public <T> T foreground(Supplier<T> work) {
    count(1);
    try {
      return work.get();
    } finally {
      count(-1);
    }
  }

  private synchronized void count(int change) {
    solving += change;
    solvedAt = scheduler.nanos();
  }

  /** Blocks until background work on this many bytes may start. */
  public void spend(long bytes) {
    long due = charge(bytes);
    while (inRun() && scheduler.nanos() - due < 0) {
      scheduler.sleep(POLL);
    }
  }

  private synchronized long charge(long bytes) {
    long earliest = scheduler.nanos() - BURST.toNanos();
    if (!inRun() || paidUntil - earliest < 0) {
      paidUntil = earliest;
    }
    paidUntil += bytes * NANOS_PER_BYTE_IN_A_RUN;
    return paidUntil;
  }

  public boolean inRun() {
    return sinceRun().compareTo(RUN_OVER_AFTER) < 0;
  }

  /** Zero while the node works for a run. */
  synchronized Duration sinceRun() {
    return Duration.ofNanos(solving > 0 ? 0 : scheduler.nanos() - solvedAt);
  }
}
