package aloof.rpc;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells for how long the threads of a process's sockets have been held up, as by a first handshake
 * on a crowded core. Each counts ticks, and one that is held up makes none.
 */
final class LoopClock {
  private static final Duration TICK = Duration.ofMillis(500);

  private final long start = System.nanoTime();
  private final List<AtomicLong> ticks;

  LoopClock(Iterable<? extends ScheduledExecutorService> loops) {
    ticks = Streams.stream(loops).map(LoopClock::count).toList();
  }

  private static AtomicLong count(ScheduledExecutorService loop) {
    AtomicLong own = new AtomicLong();
    var _ =
        loop.scheduleWithFixedDelay(
            own::incrementAndGet, TICK.toNanos(), TICK.toNanos(), TimeUnit.NANOSECONDS);
    return own;
  }

  /** Of the thread that was held up most, to within a tick. */
  long stalledNanos() {
    long fewest = ticks.stream().mapToLong(AtomicLong::get).min().orElseThrow();
    return System.nanoTime() - start - fewest * TICK.toNanos();
  }
}
