package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankRequest;
import aloof.proto.Question;
import aloof.proto.RungCount;
import aloof.proto.Wave;
import aloof.solve.consortium.RunKeeper;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the hub orders first, and that no order changes a list or widens a bank's credit. */
@Timeout(300)
class WaveOrdersTest {
  @AutoClose private final ThreadScheduler threads = new ThreadScheduler(3);

  private MemoryConsortium consortium(int banks, int nodes) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, banks, nodes, threads);
    consortium.cap = Long.MAX_VALUE;
    return consortium;
  }

  /** Collects the orders of the runs that follow. */
  private static List<Wave> orders(MemoryConsortium consortium) {
    List<Wave> orders = new CopyOnWriteArrayList<>();
    consortium.steerer =
        request -> {
          if (request.hasAdvance()) {
            orders.add(request.getAdvance().getWave());
          }
          return request;
        };
    return orders;
  }

  @Test
  void aNewLeaderRecallsFromACommittedListUnlessTheRunIsCold() {
    var consortium = consortium(1, 1);
    consortium.generate(new Generator(Workload.UNIFORM, 3, 1100, 1, false));
    Function<Question.Builder, Wave> first =
        question -> {
          List<Wave> orders = orders(consortium);
          consortium.run(question);
          return orders.getFirst();
        };
    var question = Question.newBuilder().setTop(1000).setNeighbors(50);
    assertFalse(first.apply(question).hasRecall());
    List<Entry> list =
        IntStream.range(0, 1000)
            .mapToObj(rank -> new Entry("bank", RecordId.of(rank), 1999 - rank))
            .toList();
    var committed = new RunKeeper.Precedent(question.build(), list, 1, 1, Map.of());
    consortium.remember(committed);
    assertEquals(980, first.apply(question).getRecall());
    consortium.remember(committed);
    assertFalse(first.apply(question.setCold(true)).hasRecall());
  }

  @Test
  void aPeakDayBeginsOverTheLastDaysCutOff() {
    var consortium = consortium(2, 1);
    var days =
        new Days(consortium, new Generator(Workload.named("payments"), 3, 200_000, 2, false));
    days.next(true);
    days.next(true);
    var question = Question.newBuilder().setTop(100).setNeighbors(10);
    double last = consortium.run(question.setWindow(days.newest())).list().getLast().score();

    days.next(true);
    List<Wave> orders = orders(consortium);
    var list = consortium.run(question.setWindow(days.newest())).list();
    assertTrue(orders.getFirst().getLevel() > last, orders.getFirst() + " against " + last);
    assertEquals(consortium.run(question.setCold(true)).list(), list);
  }

  /** A hub that is lost in the middle of a check leaves the shards so. */
  @Test
  void aBankThatStillWaitsForACheckOfItsProofsGetsAnother() {
    var consortium = consortium(2, 1);
    new Days(consortium, new Generator(Workload.named("cards"), 3, 2000, 2, false));
    var question = Question.newBuilder().setTop(10).setNeighbors(5);
    var list = consortium.run(question).list();
    AtomicInteger ends = new AtomicInteger();
    consortium.steerer =
        request ->
            request.getConfirm().getLast() && ends.incrementAndGet() <= 2
                ? request.toBuilder()
                    .setConfirm(request.getConfirm().toBuilder().setLast(false))
                    .build()
                : request;
    assertEquals(list, consortium.run(question).list());
    assertTrue(ends.get() > 2);
  }

  @Test
  void aHubThatAsksForEveryRecordGetsOnlyTheCredit() {
    var consortium = consortium(2, 1);
    consortium.generate(new Generator(Workload.UNIFORM, 3, 4000, 2, false));
    List<Integer> logged = logged(consortium);
    consortium.steerer =
        steering(wave -> wave.setWidth(4000).setMost(4000).setLevel(0).setGrouped(false));
    consortium.run(Question.newBuilder().setTop(4).setNeighbors(5));
    // Twenty for each of at least five places.
    assertEquals(100, logged.getFirst());
  }

  /** Each record has a close twin, so each that leaves is a group's nominee. */
  @Test
  void groupsThatGoFirstGetOnlyTheCreditToo() {
    var consortium = new MemoryConsortium(Schema.numbered(1, false), 1, 1, threads);
    consortium.cap = Long.MAX_VALUE;
    float[] values = new float[1200];
    for (int row = 0; row < values.length; row++) {
      values[row] = 64 * (row >> 1) + (row & 1);
    }
    long[] ids = LongStream.range(0, values.length).toArray();
    consortium
        .data
        .getFirst()
        .getFirst()
        .add(new LiveRows(new MemoryRows("pairs", 1, ids, values, null), new BitSet()));
    consortium.steerer =
        steering(
            wave ->
                wave.setWidth(1200)
                    .setMost(1200)
                    .setLevel(0)
                    .setGrouped(true)
                    .setGroupFloor(0)
                    .setLot(1));
    List<Integer> logged = logged(consortium);
    consortium.run(Question.newBuilder().setTop(4).setNeighbors(3));
    assertEquals(100, logged.getFirst());
  }

  /** Collects the log's length at each batch. */
  private static List<Integer> logged(MemoryConsortium consortium) {
    List<Integer> logged = new CopyOnWriteArrayList<>();
    consortium.listener =
        (_, reply) -> {
          if (reply.getAdvance().hasBatch()) {
            logged.add(reply.getAdvance().getBatch().getTrail().getLength());
          }
        };
    return logged;
  }

  /** Its place goes to a record of no bank's, so the cut-off and the bank's other entries hold. */
  @Test
  void noBankCertifiesAListThatLacksOneOfItsScoredRecords() {
    var consortium = consortium(2, 1);
    consortium.generate(new Generator(Workload.UNIFORM, 3, 400, 2, false));
    AtomicInteger asked = new AtomicInteger();
    consortium.steerer =
        request -> {
          BankRequest.Builder changed = request.toBuilder();
          if (request.hasCertify() && asked.incrementAndGet() <= 2) {
            changed.getCertifyBuilder().getListBuilder(0).setBank("nobody");
          }
          return changed.build();
        };
    List<String> refusing = new CopyOnWriteArrayList<>();
    consortium.listener =
        (_, reply) -> {
          if (reply.hasCertify() && !reply.getCertify().hasCertificate()) {
            refusing.add(reply.getBank());
          }
        };
    List<Entry> list = consortium.run(Question.newBuilder().setTop(4).setNeighbors(5)).list();
    assertEquals(List.of(list.getFirst().bank()), refusing);
  }

  private static UnaryOperator<BankRequest> steering(Consumer<Wave.Builder> change) {
    return request -> {
      BankRequest.Builder changed = request.toBuilder();
      if (request.hasAdvance()) {
        change.accept(changed.getAdvanceBuilder().getWaveBuilder());
      }
      return changed.build();
    };
  }

  @Test
  void anyOrdersGiveThePooledList() {
    Set<String> reached = new HashSet<>();
    for (long seed = 0; seed < 40; seed++) {
      check(seed, reached);
    }
    for (String rung : List.of("own bank", "own bank, exact", "foreign candidates", "triangle")) {
      assertTrue(reached.contains(rung), "Never reached: " + rung);
    }
  }

  private void check(long seed, Set<String> reached) {
    SplittableRandom random = new SplittableRandom(seed);
    Schema schema = Schema.numbered(new int[] {1, 2, 5, 17}[random.nextInt(4)], false);
    int nodes = new int[] {2, 3, 6, 18}[random.nextInt(4)];
    var consortium =
        new MemoryConsortium(schema, new int[] {1, 2, 3, 6}[random.nextInt(4)], nodes, threads);
    consortium.cap = Long.MAX_VALUE;
    SolverPropertiesTest.change(
        consortium, random, 0, 600 / nodes, SolverPropertiesTest.points(random, schema.size()));
    int k = new int[] {1, 3, 10, 50}[random.nextInt(4)];
    List<Entry> all = SolverPropertiesTest.pooled(consortium, schema, k);
    for (int plan = 0; plan < 3 && all.size() > k; plan++) {
      shuffle(consortium, new Random(random.nextLong()));
      int top = new int[] {1, 10, 100}[random.nextInt(3)];
      var result = consortium.run(Question.newBuilder().setTop(top).setNeighbors(k));
      assertEquals(all.subList(0, Math.min(top, all.size())), result.list(), "seed " + seed);
      List<RungCount> rungs = result.progress().getRungsList();
      assertEquals(
          all.size(), rungs.stream().mapToLong(RungCount::getSettled).sum(), "seed " + seed);
      rungs.stream()
          .filter(rung -> rung.getSettled() > 0)
          .forEach(rung -> reached.add(rung.getName()));
    }
  }

  /** Each order gets its own level, size and lot, and each lift its own breadth. */
  private static void shuffle(MemoryConsortium consortium, Random random) {
    boolean grouped = random.nextInt(4) > 0;
    boolean groupsFirst = random.nextBoolean();
    consortium.steerer =
        steering(
            wave -> {
              wave.setLevel(random.nextDouble() * wave.getLevel())
                  .setMost(wave.getMost() == 0 ? 0 : 1 + random.nextInt(2 * wave.getMost()))
                  .setGrouped(grouped)
                  .setLot(random.nextDouble(0.5, 1));
              if (groupsFirst) {
                wave.setGroupFloor(wave.getLevel());
              }
            });
    consortium.meddler =
        request ->
            request.getLift().getBeam() == 0
                ? request
                : request.toBuilder()
                    .setLift(
                        request.getLift().toBuilder()
                            .setBeam(1 + random.nextInt(request.getLift().getBeam()))
                            .setCells(1 + random.nextInt(request.getLift().getCells())))
                    .build();
  }
}
