package aloof.rpc;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LoopClockTest {
  @Test
  void allTheTimeForWhichOneLoopIsHeldUpCounts() throws InterruptedException {
    Duration held = Duration.ofMillis(1200);
    var release = new CountDownLatch(1);
    try (var free = Executors.newSingleThreadScheduledExecutor();
        var busy = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          busy.submit(
              () -> {
                release.await();
                return true;
              });
      LoopClock clock = new LoopClock(List.of(free, busy));
      Thread.sleep(held);
      long stalled = clock.stalledNanos();
      release.countDown();
      assertTrue(stalled >= held.toNanos(), stalled + " ns");
    }
  }
}
