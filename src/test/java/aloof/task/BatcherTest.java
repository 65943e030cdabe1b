package aloof.task;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import aloof.model.Busy;
import aloof.model.Unavailable;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatcherTest {
  private final Simulation sim = new Simulation(1);
  private final SimProcess process = sim.process("member");
  private final List<Integer> sizes = new ArrayList<>();
  private int failing = -1;

  private List<Integer> slowlyNegate(List<Integer> batch) {
    process.sleep(Duration.ofSeconds(4));
    sizes.add(batch.size());
    if (sizes.size() == failing) {
      throw new Unavailable("No leader.");
    }
    return batch.stream().map(number -> -number).toList();
  }

  private List<CompletableFuture<Integer>> askAll(int count, int mostSize) {
    var batcher =
        new Batcher<>(this::slowlyNegate, _ -> 1, mostSize, Duration.ofSeconds(10), process);
    var tasks =
        IntStream.range(0, count).mapToObj(i -> process.fork("ask", () -> batcher.ask(i))).toList();
    sim.runFor(Duration.ofSeconds(13));
    return tasks;
  }

  @Test
  void thoseWhoWaitShareTheNextBatchAndEachGetsItsOwnReply() {
    var tasks = askAll(100, 60);
    assertEquals(List.of(1, 60, 39), sizes);
    IntStream.range(0, 100).forEach(i -> assertEquals(-i, tasks.get(i).join()));
  }

  @Test
  void aFailureIsThatOfItsWholeBatchAndNoOther() {
    failing = 2;
    assertEquals(
        60, askAll(100, 60).stream().filter(CompletableFuture::isCompletedExceptionally).count());
  }

  @Test
  void aBacklogThatHasWaitedTooLongIsTurnedAwayAtOnce() {
    var refused =
        askAll(100, 2).stream().filter(CompletableFuture::isCompletedExceptionally).toList();
    assertEquals(List.of(1, 2, 2), sizes);
    assertEquals(95, refused.size());
    refused.forEach(task -> assertInstanceOf(Busy.class, task.exceptionNow()));
  }
}
