package aloof.web.http;

import aloof.task.Scheduler;
import java.time.Duration;

/**
 * Notices when this process has stood still. Requests wait in its sockets meanwhile, and their
 * callers may have given up and made newer changes at another gateway. Nothing in a request says
 * how old it is, so no change is taken until those that waited have been read.
 */
public final class Pauses {
  /** Well over a garbage collection, and under the time that callers wait. */
  public static final Duration NOTICED = Duration.ofSeconds(3);

  private static final Duration TICK = Duration.ofMillis(250);

  /** Counted in ticks, so that time in which the process can't read doesn't count. */
  private static final int DRAINING_TICKS = 12;

  private final Scheduler scheduler;
  private long lastTickNanos;
  private int draining;

  private Pauses(Scheduler scheduler) {
    this.scheduler = scheduler;
    lastTickNanos = scheduler.nanos();
  }

  public static Pauses watch(Scheduler scheduler) {
    var pauses = new Pauses(scheduler);
    scheduler.start(
        "web-pauses",
        () -> {
          while (true) {
            scheduler.sleep(TICK);
            pauses.tick();
          }
        });
    return pauses;
  }

  private synchronized void tick() {
    draining = isOverdue() ? DRAINING_TICKS : Math.max(0, draining - 1);
    lastTickNanos = scheduler.nanos();
  }

  private boolean isOverdue() {
    return scheduler.nanos() - lastTickNanos > NOTICED.toNanos();
  }

  synchronized boolean hasJustEnded() {
    return draining > 0 || isOverdue();
  }
}
