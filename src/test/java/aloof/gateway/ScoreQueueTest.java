package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Busy;
import aloof.model.Limits;
import aloof.proto.RunRecord;
import aloof.proto.ScoreRequest;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A queue whose batches take as long as the test says, and are answered with their number. */
class ScoreQueueTest {
  private final Simulation sim = new Simulation(1);
  private final SimProcess gateway = sim.process("gateway");
  private final List<Integer> batches = new ArrayList<>();
  private boolean night;
  private final ScoreQueue queue = new ScoreQueue(this::score, () -> night, gateway);
  private Duration aBatch = Duration.ofMillis(500);

  ScoreQueueTest() {
    gateway.start("deal", queue::dealForever);
  }

  private void score(List<ScoreQueue.Asked> batch) {
    batches.add(batch.size());
    RunRecord run = RunRecord.newBuilder().setRevision(batches.size()).build();
    gateway.sleep(aBatch);
    batch.forEach(asked -> asked.answer().complete(run));
  }

  private CompletableFuture<RunRecord> ask(String key, int records, long snapshot) {
    var request =
        ScoreRequest.newBuilder()
            .setKey(key)
            .setSnapshot(snapshot)
            .addAllIds(Collections.nCopies(records, "1"));
    var answer = gateway.fork("ask", () -> queue.await(request.build()));
    sim.runFor(Duration.ofMillis(50));
    return answer;
  }

  @Test
  void likeRequestsShareTheNextBatchAndARepeatAddsNothing() {
    var answers =
        List.of(ask("a", 1, 1), ask("b", 1, 1), ask("c", 1, 2), ask("d", 1, 1), ask("a", 1, 1));
    assertEquals(
        List.of(1L, 2L, 3L, 2L, 1L),
        answers.stream().map(run -> gateway.join(run).getRevision()).toList());
    assertEquals(List.of(1, 2, 1), batches);
  }

  @Test
  void aRepeatAfterALostAnswerGetsThatAnswer() {
    RunRecord first = gateway.join(ask("a", 1, 1));
    sim.runFor(Duration.ofSeconds(9));
    assertEquals(first, gateway.join(ask("a", 1, 1)));
    assertEquals(List.of(1), batches);
  }

  @Test
  void quickBatchesAreFewerAndLargerAtNight() {
    aBatch = Duration.ofMillis(10);
    IntStream.range(0, 3).forEach(n -> ask("day " + n, 1, 1).resultNow());
    night = true;
    IntStream.range(0, 10).mapToObj(n -> ask("night " + n, 1, 1)).toList().forEach(gateway::join);
    assertEquals(List.of(1, 1, 1, 1, 9), batches);
  }

  @Test
  void aFullQueueSaysSoAtOnce() {
    var taken = Stream.of("a", "b", "c").map(key -> ask(key, Limits.MAX_SCORES, 1)).toList();
    var oneMore = ask("d", 1, 1);
    assertInstanceOf(Busy.class, oneMore.exceptionNow());
    taken.forEach(gateway::join);
    assertEquals(List.of(1, 1, 1), batches);
  }

  @Test
  void aRequestBehindStuckBatchesIsTurnedAwayAndNeverRun() {
    aBatch = Duration.ofMinutes(1);
    var answers = IntStream.range(0, 5).mapToObj(n -> ask("key " + n, 1, n)).toList();
    assertThrows(Busy.class, () -> gateway.join(answers.getLast()));
    sim.runFor(Duration.ofMinutes(3));
    assertEquals(4, batches.size());
  }
}
