package aloof.timeline;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Samples the kernel's counters for as long as the process runs. No counter shows that a process is
 * paused or held to a quota, so between samples it takes short naps and adds up how late it wakes.
 * journal/timeline.md has the cost.
 */
public final class UsageSampler implements Usage {
  private static final long NAP = Duration.ofMillis(25).toNanos();
  private static final long SAMPLE_EVERY = Duration.ofMillis(200).toNanos();
  private static final long IDLE_NAP = Duration.ofSeconds(1).toNanos();
  private static final long CLOSELY_FOR = Duration.ofSeconds(20).toNanos();

  /** A thread may wait this long for a core while others have their turns. */
  private static final long SLACK = Duration.ofMillis(10).toNanos();

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final KernelCounters kernel;
  private final Thread thread = Thread.ofPlatform().daemon().name("usage").unstarted(this::run);
  private volatile long closelyUntil = System.nanoTime();

  // Guarded by this.
  private final UsageLog log;
  private Counters last;
  private long stalled;
  private long lateAfter = System.nanoTime() + SLACK;

  private UsageSampler(Supplier<List<Thread>> socketThreads) {
    kernel = new KernelCounters(socketThreads);
    last = kernel.read(0);
    log = new UsageLog(last.nanos());
  }

  public static Usage start(Supplier<List<Thread>> socketThreads) {
    UsageSampler sampler = new UsageSampler(socketThreads);
    sampler.thread.start();
    return sampler;
  }

  @Override
  public void watchClosely() {
    long now = System.nanoTime();
    boolean wasIdle = now - closelyUntil >= 0;
    closelyUntil = now + CLOSELY_FOR;
    if (wasIdle) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public synchronized long[] upTo(long nanos) {
    if (nanos - last.nanos() > 0) {
      sample();
    }
    return log.upTo(nanos);
  }

  private void run() {
    while (true) {
      LockSupport.parkNanos(wake());
    }
  }

  /** Returns how long to nap. */
  private synchronized long wake() {
    long now = System.nanoTime();
    noteLateness(now);
    if (now - last.nanos() >= SAMPLE_EVERY) {
      sample();
    }
    long nap = now - closelyUntil < 0 ? NAP : IDLE_NAP;
    lateAfter = System.nanoTime() + nap + SLACK;
    return nap;
  }

  /** On average a stall begins half a nap before it shows, so counting the slack too errs low. */
  private void noteLateness(long now) {
    if (now - lateAfter > 0) {
      stalled += now - lateAfter + SLACK;
      lateAfter = now + SLACK;
    }
  }

  private void sample() {
    noteLateness(System.nanoTime());
    Counters next = kernel.read(stalled);
    log.add(next.nanos(), next.since(last, cores));
    last = next;
  }
}
