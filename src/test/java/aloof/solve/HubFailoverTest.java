package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** A second night's hub is lost at each of its requests in turn. */
class HubFailoverTest {
  private static final int K = 5;
  private static final int TOP = 10;

  /**
   * The new hub begins with a recall, so it counts no round. If all that is open has already left,
   * it never will, and the candidates must get their exact searches all the same.
   */
  @Test
  void theNextHubEndsTheRunEvenIfNothingMoreLeaves() {
    try (var scheduler = new ThreadScheduler(1)) {
      int request = 1;
      while (losesTheHubAt(request, scheduler)) {
        request++;
      }
      assertTrue(request > 10, request + " requests");
    }
  }

  private static boolean losesTheHubAt(int request, Scheduler scheduler) {
    Schema schema = Schema.numbered(3, false);
    var consortium = new MemoryConsortium(schema, List.of(1, 1), scheduler);
    consortium.cap = Long.MAX_VALUE;
    var random = new SplittableRandom(4);
    var question = Question.newBuilder().setTop(TOP).setNeighbors(K).setPerBank(100);
    AtomicInteger left = new AtomicInteger(request);
    for (int night = 0; night < 2; night++) {
      SolverPropertiesTest.change(
          consortium,
          random,
          night,
          60,
          () -> DoubleStream.generate(random::nextGaussian).limit(schema.size()).toArray());
      List<Entry> expected = SolverPropertiesTest.pooled(consortium, schema, K).subList(0, TOP);
      assertEquals(expected, consortium.run(question.clone()).list());
      consortium.steerer =
          step -> {
            if (step.hasAdvance() && left.decrementAndGet() == 0) {
              throw new MemoryConsortium.HubLost();
            }
            return step;
          };
    }
    return left.get() <= 0;
  }
}
