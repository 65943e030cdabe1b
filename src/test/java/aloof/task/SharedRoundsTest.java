package aloof.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A round reads a value at its start, and ends a simulated second later. */
class SharedRoundsTest {
  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("member");
  private final SharedRounds rounds = new SharedRounds(this::round, process);
  private int written;
  private int read;
  private int begun;
  private boolean failing;

  private void round() {
    int seen = written;
    begun++;
    process.sleep(Duration.ofSeconds(1));
    if (failing) {
      throw new Unavailable("No quorum.");
    }
    read = seen;
  }

  private CompletableFuture<Integer> ask() {
    return process.fork(
        "ask",
        () -> {
          rounds.run();
          return read;
        });
  }

  @Test
  void aRoundThatIsUnderWayServesNoLaterCaller() {
    var early = ask();
    sim.runFor(Duration.ofMillis(500));
    written = 1;
    List<CompletableFuture<Integer>> late = Stream.generate(this::ask).limit(10).toList();
    sim.runFor(Duration.ofSeconds(2));

    assertEquals(0, early.getNow(null));
    late.forEach(answer -> assertEquals(1, answer.getNow(null)));
    assertEquals(2, begun);
  }

  @Test
  void aFailureIsSharedTooAndNotKept() {
    failing = true;
    List<CompletableFuture<Integer>> all = Stream.generate(this::ask).limit(10).toList();
    sim.runFor(Duration.ofSeconds(3));
    assertTrue(all.stream().allMatch(CompletableFuture::isCompletedExceptionally));

    failing = false;
    var next = ask();
    sim.runFor(Duration.ofSeconds(2));
    assertEquals(0, next.getNow(null));
  }
}
