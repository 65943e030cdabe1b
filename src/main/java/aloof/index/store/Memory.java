package aloof.index.store;

import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Segment;
import aloof.index.build.Unit;
import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What indexes may take of a process's memory. Safe for many threads. */
public class Memory {
  /** Less garbage isn't worth a collection. */
  private static final long LARGE_BYTES = 4 << 20;

  /** Less fits the slack that the heap has anyway. */
  private static final long LARGE_STAGED_BYTES = 128 << 20;

  /** Asking reads several files, and each score and explanation opens an index. */
  private static final Supplier<Long> TOTAL =
      Suppliers.memoizeWithExpiration(
          () ->
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
          Duration.ofSeconds(10));

  private record Retired(WeakReference<Blocks> blocks, long bytes) {}

  private final List<Retired> retired = new ArrayList<>();

  /** Of the builds that have ended since the last collection. */
  private long stagedBytes;

  /** How much of the heap a build may take now. Some of what is in use is garbage. */
  protected long heapRoom() {
    Runtime runtime = Runtime.getRuntime();
    long free = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    return Math.max(runtime.maxMemory() / 8, free / 2);
  }

  /** Of the machine, or of its container. */
  protected long total() {
    return TOTAL.get();
  }

  /** Says that a base's other blocks are garbage as soon as the runs that have them end. */
  synchronized void retire(Base base, Set<Blocks> staying) {
    retired.removeIf(old -> old.blocks.refersTo(null));
    for (Unit unit : base.units()) {
      // Fresh blocks on the heap are few, and are replaced just before a run.
      boolean filed = unit.tier(Unit.FRESH).blocks() instanceof FileBlocks;
      for (Segment segment : filed ? unit.tiers() : unit.lasting()) {
        if (segment.records() > 0 && !staying.contains(segment.blocks())) {
          long bytes = (long) segment.blockCount() * base.layout().blockBytes();
          retired.add(new Retired(new WeakReference<>(segment.blocks()), bytes));
        }
      }
    }
  }

  /** Says that a build of this size has ended, however it did, so what it staged is garbage. */
  synchronized void retireStaged(long bytes) {
    stagedBytes += bytes;
  }

  /**
   * Frees the heap or the disk that retired blocks hold. A collector left to itself would let them
   * lie for days, since a node makes little other lasting garbage. Returns false if there were
   * none.
   */
  boolean collect() {
    boolean any = takeGarbage();
    if (any) {
      System.gc();
    }
    return any;
  }

  private synchronized boolean takeGarbage() {
    long staged = stagedBytes;
    stagedBytes = 0;
    return staged >= LARGE_STAGED_BYTES
        || retired.stream()
                .filter(old -> !old.blocks.refersTo(null))
                .mapToLong(Retired::bytes)
                .sum()
            >= LARGE_BYTES;
  }
}
