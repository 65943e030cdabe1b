package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Wave;
import aloof.solve.consortium.RunKeeper;
import aloof.solve.shard.Spread;
import aloof.synthetic.BankShares;
import aloof.synthetic.Generator;
import aloof.synthetic.Timeline;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a day's lists cost beside the last ones. */
class DayWavesTest {
  private static final List<Integer> NODES = List.of(3, 1, 1);

  private final MemoryConsortium consortium =
      new MemoryConsortium(Generator.SCHEMA, NODES, new ThreadScheduler(1));
  private final Days days =
      new Days(
          consortium,
          new Generator(Workload.PAYMENTS, 5, 50_000, new BankShares(NODES), new Timeline(4)));

  private Question.Builder day() {
    consortium.cap = Long.MAX_VALUE;
    return Question.newBuilder()
        .setTop(200)
        .setPerBank(40)
        .setNeighbors(10)
        .setWindow(days.newest());
  }

  @Test
  void aRerunSettlesMostOfTheDayOnItsNodes() {
    var first = consortium.run(day());
    var again = consortium.rerun(day());
    assertEquals(first.list(), again.list());
    // The day has about 12,500 records.
    assertTrue(climbed(again) <= 2000, climbed(again) + " after " + climbed(first));
  }

  private static long climbed(MemoryConsortium.Result result) {
    return result.progress().getRungsList().stream()
        .filter(rung -> rung.getName().startsWith("own bank"))
        .mapToLong(RungCount::getSettled)
        .sum();
  }

  @Test
  void aBankGoesOnToItsSecondWaveWhileAnotherStillCountsForItsFirst() {
    consortium.run(day());
    days.next(true);
    List<Entry> truth = consortium.run(day().setMethod(Question.Method.CLASSIC)).list();
    var second = new CompletableFuture<Boolean>();
    consortium.listener =
        (request, reply) -> {
          Wave wave = request.getAdvance().getWave();
          if (wave.getRound() > 0 && !wave.getCounting()) {
            second.complete(true);
          } else if (reply.getBank().equals(Generator.bankName(2)) && wave.getCounting()) {
            second.orTimeout(2, TimeUnit.MINUTES).join();
          }
        };
    assertEquals(truth, consortium.run(day()).list());
  }

  @Test
  void aBankWhoseOwnListEndsUnderTheGuideGoesOnWhileAnotherIsAtItsSecondWave() {
    consortium.run(day());
    RunKeeper.Precedent last = consortium.last(day());
    days.next(true);
    List<Entry> truth = consortium.run(day().setMethod(Question.Method.CLASSIC)).list();
    consortium.remember(scaled(last, 1.3));
    var third = new CompletableFuture<Boolean>();
    consortium.listener =
        (request, reply) -> {
          Wave wave = request.getAdvance().getWave();
          if (wave.getRound() > 2 && reply.getAdvance().hasBatch()) {
            third.complete(true);
          } else if (reply.getBank().equals(Generator.bankName(0)) && wave.getRound() == 2) {
            third.orTimeout(2, TimeUnit.MINUTES).join();
          }
        };
    assertEquals(truth, consortium.run(day()).list());
  }

  @Test
  void amongManyMachinesNoExactSearchHoldsBackTheFirstWave() {
    consortium.run(day());
    RunKeeper.Precedent last = consortium.last(day());
    days.next(true);
    List<Entry> truth = consortium.run(day().setMethod(Question.Method.CLASSIC)).list();
    consortium.remember(last);
    long usual = consortium.run(day()).disclosed();

    consortium.remember(last);
    consortium.steerer =
        request -> {
          var told = request.toBuilder();
          if (told.hasAdvance()) {
            told.getAdvanceBuilder().getWaveBuilder().setForeignSections(1000);
          }
          return told.build();
        };
    var released = new AtomicBoolean();
    var early = new AtomicBoolean();
    consortium.listener =
        (_, reply) -> released.compareAndSet(false, reply.getAdvance().hasReport());
    consortium.watcher =
        (_, request) -> early.compareAndSet(false, Spread.isExact(request) && !released.get());
    var hurried = consortium.run(day());
    assertEquals(truth, hurried.list());
    assertTrue(released.get());
    assertFalse(early.get());
    assertTrue(hurried.disclosed() <= 1.3 * usual, hurried.disclosed() + " against " + usual);
  }

  private static RunKeeper.Precedent scaled(RunKeeper.Precedent last, double factor) {
    return new RunKeeper.Precedent(
        last.question(),
        Lists.transform(last.list(), one -> new Entry(one.bank(), one.id(), factor * one.score())),
        last.records(),
        last.recordsInWindow(),
        Maps.transformValues(last.ownCutoffs(), cutoff -> factor * cutoff));
  }

  @ParameterizedTest
  @ValueSource(doubles = {100, 0.01})
  void aGuideThatIsFarOffChangesNoListAndCostsFewRecords(double factor) {
    consortium.run(day());
    RunKeeper.Precedent last = consortium.last(day());
    days.next(true);
    List<Entry> truth = consortium.run(day().setMethod(Question.Method.CLASSIC)).list();
    consortium.remember(scaled(last, factor));
    var guided = consortium.run(day());
    assertEquals(truth, guided.list());
    consortium.remember(last);
    long usual = consortium.run(day()).disclosed();
    assertTrue(guided.disclosed() <= 1.3 * usual, guided.disclosed() + " against " + usual);
  }
}
