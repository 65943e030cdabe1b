package aloof.index.store;

import aloof.index.build.Blocks;
import aloof.index.search.Base;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;

/** What indexes may take of a process's memory. Safe for many threads. */
public class Memory {
  /** A smaller index isn't worth a collection. */
  private static final long LARGE_BYTES = 4 << 20;

  private final List<WeakReference<Blocks>> retired = new ArrayList<>();

  /** How much of the heap a build may take now. Some of what is in use is garbage. */
  protected long heapRoom() {
    Runtime runtime = Runtime.getRuntime();
    long free = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    return Math.max(runtime.maxMemory() / 8, free / 2);
  }

  /** Of the machine, or of its container. */
  protected long total() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Says that a base is garbage as soon as the runs that have it end. */
  synchronized void retire(Base base) {
    if (base.segment().bytes() >= LARGE_BYTES) {
      retired.add(new WeakReference<>(base.segment().blocks()));
    }
  }

  /**
   * Frees the heap or the disk that retired bases hold. A collector left to itself would let them
   * lie for days, since a node makes little other lasting garbage. Returns false if there were
   * none.
   */
  boolean collect() {
    boolean any = hasRetired();
    if (any) {
      System.gc();
    }
    return any;
  }

  private synchronized boolean hasRetired() {
    retired.removeIf(blocks -> blocks.refersTo(null));
    return !retired.isEmpty();
  }
}
