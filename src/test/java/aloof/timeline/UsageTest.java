package aloof.timeline;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class UsageTest {
  private static final long MILLI = 1_000_000;

  /** Of a second, in the order of {@link Activity}. */
  private static long[] millis(int cores, long... counters) {
    long[] n = Arrays.stream(counters).map(each -> each * MILLI).toArray();
    Counters after = new Counters(1000 * MILLI, n[0], n[1], n[2], n[3], n[4], n[5], n[6]);
    return Arrays.stream(after.since(new Counters(0, 0, 0, 0, 0, 0, 0, 0), cores))
        .limit(Activity.COUNT)
        .map(nanos -> Math.round((double) nanos / MILLI))
        .toArray();
  }

  @Test
  void aMachineOfItsOwnGivesTheKernelsShares() {
    assertArrayEquals(
        new long[] {300, 100, 50, 150, 60, 340}, millis(1, 400, 100, 0, 550, 50, 60, 340));
  }

  @Test
  void aQuotaOnALargeIdleHostIsLostTime() {
    assertArrayEquals(
        new long[] {100, 0, 0, 0, 850, 50}, millis(1, 100, 0, 850, 100, 0, 0, 31_900));
  }

  @Test
  void aProcessThatOversleepsBehindItsOwnThreadsLosesNothing() {
    assertArrayEquals(new long[] {1000, 0, 0, 0, 0, 0}, millis(2, 2000, 0, 400, 2000, 0, 0, 0));
  }

  @Test
  void withoutProcTheRestIsWaiting() {
    assertArrayEquals(new long[] {250, 0, 0, 0, 0, 750}, millis(4, 1000, 0, 0, 0, 0, 0, 0));
  }

  @Test
  void onlyTheAllowedProcessorsCount() {
    String stat =
        """
        cpu  111 0 222 333 0 0 0 0 0 0
        cpu0 100 0 200 300 0 0 0 0 0 0
        cpu1 10 1 20 30 4 5 6 7 9 9
        cpu12 1 0 2 3 0 0 0 1 0 0
        intr 1 2 3
        """;
    assertArrayEquals(
        Arrays.stream(new long[] {11, 1, 22, 33, 4, 5, 6, 8}).map(t -> t * 10 * MILLI).toArray(),
        KernelCounters.sum(stat.lines(), BigInteger.valueOf(1 << 12 | 1 << 1)));
  }

  @Test
  void thinningKeepsTheTotals() {
    UsageLog log = new UsageLog(0);
    for (long sample = 1; sample <= 100_000; sample++) {
      log.add(sample * 1000, new long[] {300, 0, 0, 0, 0, 700, 300});
    }
    assertEquals(450, log.upTo(1500)[0]);
    assertEquals(0, log.upTo(-5)[0]);
    assertEquals(30_000_000, log.upTo(Long.MAX_VALUE)[0]);
  }
}
