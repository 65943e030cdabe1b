package aloof.index.store;

import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.time.Duration;

/** Keeps work that small changes can cause again and again to a tenth of a core. */
final class DutyCycle {
  private static final int TIMES = 9;
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(10);

  private final Scheduler scheduler;
  private long until;

  DutyCycle(Scheduler scheduler) {
    this.scheduler = scheduler;
    until = scheduler.nanos();
  }

  boolean isOver() {
    return scheduler.nanos() - until >= 0;
  }

  /** Work that has given way is followed by no rest. */
  void after(Runnable work) {
    long start = scheduler.nanos();
    afterFailure(work);
    until = scheduler.nanos() + TIMES * (scheduler.nanos() - start);
  }

  void afterFailure(Runnable work) {
    long start = scheduler.nanos();
    try {
      work.run();
    } catch (Unavailable e) {
      until = scheduler.nanos() + AFTER_FAILURE.toNanos() + TIMES * (scheduler.nanos() - start);
      throw e;
    }
  }
}
