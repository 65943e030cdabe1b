package aloof.timeline;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads this process's CPU time and, on Linux, what else its processors did. */
final class KernelCounters {
  private static final Path STAT = Path.of("/proc/stat");
  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String MASK = "Cpus_allowed:";
  private static final String CPU = "cpu";
  private static final Splitter WORDS = Splitter.on(' ');

  /** Linux reports hundredths of a second, whatever its own tick. */
  private static final long TICK_NANOS = 10_000_000;

  // The columns of a processor's line, after its name.
  private static final int IDLE = 3;
  private static final int IO_WAIT = 4;
  private static final int STEAL = 7;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Supplier<List<Thread>> socketThreads;
  private final BigInteger allowed;

  KernelCounters(Supplier<List<Thread>> socketThreads) {
    this.socketThreads = socketThreads;
    allowed =
        lines(STATUS)
            .filter(line -> line.startsWith(MASK))
            .map(line -> new BigInteger(line.substring(MASK.length()).replaceAll("\\W", ""), 16))
            .findFirst()
            .orElse(BigInteger.ZERO);
  }

  Counters read(long stalled) {
    long[] host = sum(lines(STAT), allowed);
    return new Counters(
        System.nanoTime(),
        system.getProcessCpuTime(),
        socketThreads.get().stream().mapToLong(t -> threads.getThreadCpuTime(t.threadId())).sum(),
        stalled,
        Arrays.stream(host).sum() - host[IDLE] - host[IO_WAIT] - host[STEAL],
        host[IO_WAIT],
        host[STEAL],
        host[IDLE]);
  }

  /** The columns of /proc/stat up to steal, over some processors. The first line sums them all. */
  static long[] sum(Stream<String> stat, BigInteger processors) {
    long[] nanos = new long[STEAL + 1];
    stat.skip(1)
        .takeWhile(line -> line.startsWith(CPU))
        .filter(
            line -> processors.testBit(Integer.parseInt(line, CPU.length(), line.indexOf(' '), 10)))
        .map(WORDS::splitToList)
        .forEach(
            words ->
                Arrays.setAll(
                    nanos, c -> nanos[c] + TICK_NANOS * Long.parseLong(words.get(c + 1))));
    return nanos;
  }

  /** None where the file can't be read, as on a system that has no /proc. */
  private static Stream<String> lines(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1).lines();
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
