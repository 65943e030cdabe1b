package aloof.server.process;

import aloof.chore.Stage;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps the heap near its live size. Left alone, a collector grows its old generation far before it
 * collects there, and the garbage of loads and runs would push the index out of the page cache.
 */
public final class HeapTrimmer {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final long LEAST_SLACK_BYTES = 224 << 20;

  private HeapTrimmer() {}

  /**
   * Slack in proportion to the live size keeps the collections' total cost linear in growth.
   *
   * @param fromBytes a smaller heap is left alone
   */
  public static void trimForever(long fromBytes, Scheduler scheduler) {
    trimForever(fromBytes, () -> LEAST_SLACK_BYTES, scheduler);
  }

  /**
   * For a server, which has a stage if it is a node. A collection stops a node for 0.3 s, so it
   * leaves room for a night's garbage, and begins each night with little.
   */
  static void trimForever(Supplier<Optional<Stage>> stages, Scheduler scheduler) {
    trimForever(
        0,
        () ->
            stages
                .get()
                .map(stage -> stage.isNight() ? 2 * LEAST_SLACK_BYTES : LEAST_SLACK_BYTES / 2)
                .orElse(LEAST_SLACK_BYTES),
        scheduler);
  }

  private static void trimForever(long fromBytes, LongSupplier leastSlack, Scheduler scheduler) {
    long live = 0;
    while (true) {
      scheduler.sleep(PAUSE);
      // G1 frees part of what it has found dead only in its next few pauses.
      live = Math.min(live, usedBytes());
      if (usedBytes() > Math.max(fromBytes, live + Math.max(leastSlack.getAsLong(), live / 4))) {
        System.gc();
        live = usedBytes();
      }
    }
  }

  /** Garbage included. */
  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
