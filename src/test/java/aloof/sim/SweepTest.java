package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class SweepTest {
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
