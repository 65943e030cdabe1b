package aloof.index.store;

import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.time.Duration;

/** Keeps work that small changes can cause again and again to a tenth of a core. */
final class DutyCycle {
  private static final int TIMES = 9;

  /** The most after work that is done, and the least after a failure. */
  private static final Duration LONG_REST = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private long until;
  private long failingUntil;

  DutyCycle(Scheduler scheduler) {
    this.scheduler = scheduler;
    until = scheduler.nanos();
    failingUntil = until;
  }

  /** Does the work unless it is resting. Work that has given way is followed by no rest. */
  void paced(Runnable work) {
    unlessFailing(
        () -> {
          long start = scheduler.nanos();
          work.run();
          long rest = TIMES * (scheduler.nanos() - start);
          until = scheduler.nanos() + Math.min(rest, LONG_REST.toNanos());
        });
  }

  /** The same, but it skips the rest after work that was done. */
  void atOnce(Runnable work) {
    until = failingUntil;
    paced(work);
  }

  /** The same as {@link #paced}, but only a failure is followed by a rest. */
  void unlessFailing(Runnable work) {
    long start = scheduler.nanos();
    if (start - until < 0) {
      return;
    }
    try {
      work.run();
    } catch (Unavailable e) {
      until = scheduler.nanos() + LONG_REST.toNanos() + TIMES * (scheduler.nanos() - start);
      failingUntil = until;
      throw e;
    }
  }
}
