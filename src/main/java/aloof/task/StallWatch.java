package aloof.task;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells whether this process is kept from running, as by a CPU quota, a hypervisor or swapping. It
 * times a few short sleeps. They also run late in a process that is merely busy, but that one gets
 * CPU time meanwhile. A pause spoils one sample however long it is, and only a series counts.
 */
final class StallWatch {
  private static final Duration NAP = Duration.ofMillis(10);
  private static final int NAPS = 4;
  private static final Duration REST = Duration.ofMillis(150);
  private static final double SLOW_SHARE = 0.25;
  private static final int SERIES = 4;

  private static final Supplier<StallWatch> OF_PROCESS =
      Suppliers.memoize(
          () -> {
            StallWatch watch = new StallWatch();
            Thread.ofPlatform().daemon().name("stall watch").start(watch::sampleForever);
            return watch;
          });

  private volatile boolean slow;
  private int contrary;

  static StallWatch ofProcess() {
    return OF_PROCESS.get();
  }

  boolean isSlow() {
    return slow;
  }

  private void sampleForever() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    // A process that makes up for its stalls on more cores than it counts would pass for busy.
    int realCores = RealCores.read(Path.of("/")).orElse(1);
    int counted = system.getAvailableProcessors();
    while (true) {
      long cpu = system.getProcessCpuTime();
      long start = System.nanoTime();
      for (int nap = 0; nap < NAPS; nap++) {
        Uninterruptibles.sleepUninterruptibly(NAP);
      }
      note(
          Duration.ofNanos(System.nanoTime() - start),
          Duration.ofNanos(system.getProcessCpuTime() - cpu)
              .dividedBy(realCores > counted ? realCores : system.getAvailableProcessors()));
      Uninterruptibles.sleepUninterruptibly(REST);
    }
  }

  /** Takes how long one sample's sleeps lasted, and the CPU time meanwhile for each core. */
  void note(Duration elapsed, Duration cpu) {
    boolean stalled =
        Math.max(NAPS * NAP.toNanos(), cpu.toNanos()) < (long) (SLOW_SHARE * elapsed.toNanos());
    contrary = stalled == slow ? 0 : contrary + 1;
    if (contrary == SERIES) {
      slow = stalled;
      contrary = 0;
    }
  }
}
