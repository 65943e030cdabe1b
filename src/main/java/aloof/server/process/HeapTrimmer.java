package aloof.server.process;

import aloof.chore.Stage;
import aloof.task.Scheduler;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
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
      if (usedBytes() > Math.max(fromBytes, live + slack(stages.get(), live, early))) {
        keepFree(live, slack(stages.get().map(_ -> Stage.SOLVING), live, false));
        System.gc();
        live = usedBytes();
        trimmedAt = scheduler.nanos();
      }
    }
  }

  /**
   * Has the next collections return all but about so much to the system. By default they keep as
   * much free as is live, and what a build or one large run has touched would stay for good. Less
   * than a night's slack would only be faulted in again. G1 grows by these ratios, so it keeps
   * them.
   */
  private static void keepFree(long live, long bytes) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(jvm.getVMOption("UseSerialGC").getValue())) {
      jvm.setVMOption("MinHeapFreeRatio", "0");
      jvm.setVMOption(
          "MaxHeapFreeRatio", Long.toString(Math.min(50, 100 * bytes / (live + bytes))));
    }
  }

  private static long slack(Optional<Stage> stage, long live, boolean early) {
    return Math.max(leastSlack(stage, live, early), live / 4);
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
