package aloof.chore;

import aloof.task.Scheduler;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Lets one kind of work give way to nights, but only for so long. Once it is overdue it goes on
 * beside them until it has caught up in a rest, so no trickle of loads or runs starves it. Safe for
 * many threads.
 */
public final class Deadline {
  private final Supplier<Stage> stages;
  private final Duration longest;
  private final Scheduler scheduler;
  private boolean putOff;
  private long putOffAt;

  public Deadline(Supplier<Stage> stages, Duration longest, Scheduler scheduler) {
    this.stages = stages;
    this.longest = longest;
    this.scheduler = scheduler;
  }

  /** Whether the work may go on now. The time counts from the first refusal. */
  public boolean admits() {
    return !stages.get().isNight() || isOverdue();
  }

  private synchronized boolean isOverdue() {
    long now = scheduler.nanos();
    putOffAt = putOff ? putOffAt : now;
    putOff = true;
    return now - putOffAt >= longest.toNanos();
  }

  /** Throws {@link GaveWay} unless it {@link #admits} the work. */
  public void check() {
    if (!admits()) {
      throw new GaveWay();
    }
  }

  /** Says that the work has had a whole turn. */
  public void caughtUp() {
    if (!stages.get().isNight()) {
      reset();
    }
  }

  /** Has the next work wait as long again, even if the night goes on. */
  public synchronized void reset() {
    putOff = false;
  }
}
