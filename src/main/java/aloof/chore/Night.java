package aloof.chore;

import aloof.task.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Tells a node when somebody waits for lists: from a delivery until the end of the runs that follow
 * it. It hears of that from the night's own calls, so it is never later than the work that it
 * protects. Safe for many threads.
 */
public final class Night {
  /**
   * Loads that nobody announced begin a night if they bring the node this much within this time.
   */
  private static final long LOAD_BYTES = 4 << 20;

  private static final Duration LOAD_TIME = Duration.ofSeconds(10);

  /** The run waits for the slowest bank's load. */
  private static final Duration UNTIL_RUN = Duration.ofMinutes(1);

  /** A node is still busy for this long after a call, since the next mostly follows at once. */
  private static final Duration BETWEEN_CALLS = Duration.ofSeconds(1);

  /** A gateway that dies can't say that its run has ended. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(3);

  /** The calls of one kind. */
  private final class Calls {
    int open;
    long lastAt = scheduler.nanos() - LONGEST_PAUSE.toNanos();

    boolean within(Duration time) {
      return open > 0 || scheduler.nanos() - lastAt < time.toNanos();
    }
  }

  private final BooleanSupplier hasRuns;
  private final Scheduler scheduler;
  private final Calls loads;
  private final Calls runs;
  private long countedBytes;
  private long countedAt;
  private long awaitedUntil;

  /** The supplier says, without blocking, whether the node holds any run's state. */
  public Night(BooleanSupplier hasRuns, Scheduler scheduler) {
    this.hasRuns = hasRuns;
    this.scheduler = scheduler;
    loads = new Calls();
    runs = new Calls();
    countedAt = scheduler.nanos();
    awaitedUntil = countedAt;
  }

  /** A loader says that its files have come. It may share the core, and has yet to read them. */
  public synchronized void announce() {
    loads.lastAt = scheduler.nanos();
    awaitedUntil = loads.lastAt + UNTIL_RUN.toNanos();
  }

  /** Serves a load's call that brings so many bytes of records. */
  public <T> T duringLoad(long bytes, Supplier<T> work) {
    countLoaded(bytes);
    return during(loads, work);
  }

  private synchronized void countLoaded(long bytes) {
    if (scheduler.nanos() - countedAt > LOAD_TIME.toNanos()) {
      countedBytes = 0;
      countedAt = scheduler.nanos();
    }
    countedBytes += bytes;
    if (bytes > 0 && countedBytes >= LOAD_BYTES) {
      announce();
    }
  }

  /** Serves a run's call. The loads before the run's first call have then had their run. */
  public <T> T duringRun(Supplier<T> work) {
    if (!hasRuns.getAsBoolean()) {
      synchronized (this) {
        awaitedUntil = scheduler.nanos();
      }
    }
    return during(runs, work);
  }

  private <T> T during(Calls calls, Supplier<T> work) {
    count(calls, 1);
    try {
      return work.get();
    } finally {
      count(calls, -1);
    }
  }

  private synchronized void count(Calls calls, int change) {
    calls.open += change;
    calls.lastAt = scheduler.nanos();
  }

  public Stage stage() {
    return stage(LONGEST_PAUSE);
  }

  /** The same, but a run that has been silent for this long counts as ended. */
  public Stage stage(Duration longestPause) {
    boolean holdsRuns = hasRuns.getAsBoolean();
    synchronized (this) {
      if (runs.within(BETWEEN_CALLS)) {
        return Stage.SOLVING;
      }
      if (holdsRuns && runs.within(longestPause)) {
        return Stage.PAUSED;
      }
      if (scheduler.nanos() - awaitedUntil >= 0) {
        return Stage.REST;
      }
      return loads.within(BETWEEN_CALLS) ? Stage.LOADING : Stage.AWAITING_RUN;
    }
  }

  /** For work that gives way to nights for at most this long. */
  public Deadline deadline(Duration longest) {
    return new Deadline(this::stage, longest, scheduler);
  }
}
