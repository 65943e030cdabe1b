package aloof.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import aloof.model.Busy;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnstileTest {
  private int ran;

  @Test
  void aBacklogThatHasWaitedTooLongIsTurnedAwayAtOnce() {
    Simulation sim = new Simulation(1);
    SimProcess process = sim.process("member");
    Turnstile turnstile = new Turnstile(2, Duration.ofSeconds(10), process);
    var tasks =
        Stream.generate(() -> process.fork("task", () -> turnstile.take(() -> slowTask(process))))
            .limit(100)
            .toList();
    sim.runFor(Duration.ofSeconds(13));

    assertEquals(6, ran);
    var refused = tasks.stream().filter(CompletableFuture::isCompletedExceptionally).toList();
    assertEquals(94, refused.size());
    refused.forEach(task -> assertInstanceOf(Busy.class, task.exceptionNow()));
  }

  private int slowTask(Scheduler scheduler) {
    scheduler.sleep(Duration.ofSeconds(4));
    return ++ran;
  }
}
