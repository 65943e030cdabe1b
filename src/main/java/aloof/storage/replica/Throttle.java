package aloof.storage.replica;

import aloof.chore.Night;
import aloof.task.Scheduler;
import java.time.Duration;

/**
 * Keeps background work out of a run's way. While the node serves a run, such work gets a trickle,
 * so that a bank that is always running still heals and compacts.
 */
public final class Throttle {
  private static final long NANOS_PER_BYTE_IN_A_RUN = 1000;
  private static final Duration BURST = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(500);

  private final Night night;
  private final Scheduler scheduler;
  private long paidUntil;

  public Throttle(Night night, Scheduler scheduler) {
    this.night = night;
    this.scheduler = scheduler;
    paidUntil = scheduler.nanos() - BURST.toNanos();
  }

  /** Blocks until background work on this many bytes may start. */
  public void spend(long bytes) {
    long due = charge(bytes, inRun());
    while (inRun() && scheduler.nanos() - due < 0) {
      scheduler.sleep(POLL);
    }
  }

  private synchronized long charge(long bytes, boolean inRun) {
    long earliest = scheduler.nanos() - BURST.toNanos();
    if (!inRun || paidUntil - earliest < 0) {
      paidUntil = earliest;
    }
    paidUntil += bytes * NANOS_PER_BYTE_IN_A_RUN;
    return paidUntil;
  }

  private boolean inRun() {
    return night.stage().inRun();
  }
}
