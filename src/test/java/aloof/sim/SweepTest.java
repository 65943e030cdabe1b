package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SweepTest {
  @Test
  void aSeedThatSpinsFails() {
    var spinning = new AtomicBoolean(true);
    LongFunction<Simulation> trial =
        seed -> {
          while (spinning.get()) {
            Thread.onSpinWait();
          }
          return new Simulation(seed);
        };
    Sweep sweep = new Sweep(1, 1, 1, trial, Duration.ofMillis(100));
    spinning.set(false);
    assertInstanceOf(TimeoutException.class, sweep.failures.get(1L));
  }

  /** A thread in a system call looks like one that waits for a core. */
  @Test
  void timeWithoutACoreDoesNotCount() throws IOException {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var sink = pipe.sink()) {
      LongFunction<Simulation> trial =
          seed -> {
            CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
                .execute(() -> assertDoesNotThrow(() -> sink.write(ByteBuffer.allocate(1))));
            assertDoesNotThrow(() -> source.read(ByteBuffer.allocate(1)));
            return new Simulation(seed);
          };
      assertEquals(Map.of(), new Sweep(1, 1, 1, trial, Duration.ofSeconds(2)).failures);
    }
  }

  @Test
  void aSeedThatHangsFailsWithItsStackAndTheNextOneRuns() {
    var never = new CompletableFuture<Simulation>();
    LongFunction<Simulation> trial =
        seed -> {
          if (seed == 8) {
            throw new StackOverflowError();
          }
          return never.join();
        };
    Sweep sweep = new Sweep(7, 2, 1, trial, Duration.ofSeconds(3));
    never.cancel(false);

    assertEquals(Set.of(7L, 8L), sweep.failures.keySet());
    assertInstanceOf(TimeoutException.class, sweep.failures.get(7L));
    assertTrue(Throwables.getStackTraceAsString(sweep.failures.get(7L)).contains("Future.join"));
    assertInstanceOf(StackOverflowError.class, sweep.failures.get(8L));
  }
}
