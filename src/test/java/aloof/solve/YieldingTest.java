package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.proto.Question;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list leaves half of each cap to those of its group that come before it. */
class YieldingTest {
  private static final int TOP = 100;
  private static final int K = 10;

  private static MemoryConsortium consortium(Scheduler threads) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, 2, 1, threads);
    consortium.generate(new Generator(Workload.named("cards"), 4, 3000, 2, false));
    consortium.cap = Long.MAX_VALUE;
    return consortium;
  }

  private static Question.Builder question() {
    return Question.newBuilder().setTop(TOP).setNeighbors(K);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStopsAtHalfTheCapAndGoesOnWhenTheEarlierListHasEnded(boolean cold) {
    inOrders(
        2,
        threads -> {
          MemoryConsortium consortium = consortium(threads);
          List<Entry> list = consortium.run(question()).list();
          // Either way the list alone needs more than half of this.
          consortium.cap = cold ? consortium.mostDisclosed() * 5L / 4 : TOP - 10;
          consortium.earlierLists = new CompletableFuture<>();
          var later = threads.fork("later list", () -> consortium.run(question().setCold(cold)));
          assertFalse(threads.await(later, Duration.ofMinutes(1)));
          assertEquals((double) consortium.cap / 2, consortium.mostDisclosed(), 0.5);
          consortium.earlierLists.complete(true);
          assertEquals(list, threads.join(later).list());
        });
  }

  @Test
  void itWaitsForNoListWhileItNeedsLessThanHalf() {
    inOrders(
        2,
        threads -> {
          MemoryConsortium consortium = consortium(threads);
          List<Entry> list = consortium.run(question()).list();
          consortium.cap = 3L * consortium.mostDisclosed();
          assertEndsFirst(
              list, consortium, () -> consortium.run(question().setCold(true)), threads);
        });
  }

  @Test
  void norForRecordsThatTheCapAlreadyCounts() {
    inOrders(
        2,
        threads -> {
          MemoryConsortium consortium = consortium(threads);
          List<Entry> list = consortium.run(question()).list();
          consortium.cap = consortium.mostDisclosed();
          assertEndsFirst(list, consortium, () -> consortium.rerun(question()), threads);
        });
  }

  /** Without its first run's proofs, a cold rerun needs records that that run kept at home. */
  @Test
  void norWhenARerunKeepsRecordsBackForItsOwnReasons() {
    inOrders(
        1,
        threads -> {
          MemoryConsortium consortium = consortium(threads);
          consortium.run(question());
          List<Entry> list = consortium.run(question()).list();
          int first = consortium.disclosedIds().size();
          assertEndsFirst(
              list, consortium, () -> consortium.rerun(question().setCold(true)), threads);
          assertTrue(consortium.disclosedIds().size() > first);
        });
  }

  private static void assertEndsFirst(
      List<Entry> list,
      MemoryConsortium consortium,
      Callable<MemoryConsortium.Result> run,
      Scheduler threads) {
    consortium.earlierLists = new CompletableFuture<>();
    var later = threads.fork("later list", run);
    assertTrue(threads.await(later, Duration.ofMinutes(1)));
    assertEquals(list, threads.join(later).list());
  }
}
