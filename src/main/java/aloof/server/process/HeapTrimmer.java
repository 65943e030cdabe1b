package aloof.server.process;

import aloof.task.Scheduler;
import java.time.Duration;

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
    long live = 0;
    while (true) {
      scheduler.sleep(PAUSE);
      // G1 frees part of what it has found dead only in its next few pauses.
      live = Math.min(live, usedBytes());
      if (usedBytes() > Math.max(fromBytes, live + Math.max(LEAST_SLACK_BYTES, live / 4))) {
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
