package aloof.server.process;

import aloof.chore.Stage;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps the heap near its live size. Left alone, a collector grows its old generation far before it
 * collects there, and the garbage of loads and runs would push the index out of the page cache.
 */
public final class HeapTrimmer {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final long LEAST_SLACK_BYTES = 224 << 20;

  /** An idle node collects early at most this often, since a chore can make garbage fast. */
  private static final Duration BETWEEN_EARLY_TRIMS = Duration.ofSeconds(15);

  /** Past this share of the largest heap, more slack would push the index out of memory. */
  private static final double ROOMY_SHARE = 0.3;

  private HeapTrimmer() {}

  /** A heap under {@code fromBytes} is left alone. */
  public static void trimForever(long fromBytes, Scheduler scheduler) {
    trimForever(fromBytes, Optional::empty, scheduler);
  }

  /**
   * Slack in proportion to the live size keeps the collections' total cost linear in growth.
   *
   * @param stages a node's. A collection stops it for 0.3 s, so it leaves room for the garbage of a
   *     load or a run, and begins each with little
   */
  static void trimForever(long fromBytes, Supplier<Optional<Stage>> stages, Scheduler scheduler) {
    long live = 0;
    long trimmedAt = scheduler.nanos();
    while (true) {
      scheduler.sleep(PAUSE);
      boolean early = scheduler.nanos() - trimmedAt >= BETWEEN_EARLY_TRIMS.toNanos();
      // G1 frees part of what it has found dead only in its next few pauses.
      live = Math.min(live, usedBytes());
      long slack = Math.max(leastSlack(stages.get(), live, early), live / 4);
      if (usedBytes() > Math.max(fromBytes, live + slack)) {
        System.gc();
        live = usedBytes();
        trimmedAt = scheduler.nanos();
      }
    }
  }

  private static long leastSlack(Optional<Stage> stage, long live, boolean early) {
    if (stage.isEmpty()) {
      return LEAST_SLACK_BYTES;
    }
    if (stage.get().isBusy() || stage.get().inRun()) {
      long room = (long) (ROOMY_SHARE * Runtime.getRuntime().maxMemory()) - live;
      return Math.clamp(room, LEAST_SLACK_BYTES, 2 * LEAST_SLACK_BYTES);
    }
    return early ? LEAST_SLACK_BYTES / 2 : LEAST_SLACK_BYTES;
  }

  /** Garbage included. */
  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
