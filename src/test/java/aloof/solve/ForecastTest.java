package aloof.solve;

import static aloof.solve.Orders.inOrders;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Entry;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Question;
import aloof.solve.bank.Pace;
import aloof.solve.consortium.Outcome;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import aloof.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForecastTest {
  private static final int BANKS = 6;

  private static MemoryConsortium generated(
      String workload, int records, boolean uneven, Scheduler threads) {
    var consortium = new MemoryConsortium(Generator.SCHEMA, BANKS, 1, threads);
    consortium.generate(new Generator(Workload.named(workload), 11, records, BANKS, uneven));
    return consortium;
  }

  private static MemoryConsortium.Result run(MemoryConsortium consortium) {
    return consortium.run(Question.newBuilder().setTop(100).setNeighbors(50).setCold(true));
  }

  private static String reason(MemoryConsortium.Result result) {
    return assertInstanceOf(Outcome.OutOfReach.class, result.outcome()).reason();
  }

  @ParameterizedTest
  @CsvSource({
    "uniform, false",
    "uniform, true",
    "timestamp, true",
    "one-hot, false",
    "tiny-bank, false"
  })
  void commitsUnderACapThatJustSuffices(String workload, boolean uneven) {
    inOrders(1, threads -> commitUnderATightCap(generated(workload, 24_000, uneven, threads)));
  }

  private static void commitUnderATightCap(MemoryConsortium consortium) {
    consortium.cap = Long.MAX_VALUE;
    var unlimited = run(consortium);
    consortium.cap = consortium.mostDisclosed() * 102L / 100;
    assertEquals(unlimited.list(), run(consortium).list());
  }

  @ParameterizedTest
  @ValueSource(strings = {"uniform", "timestamp"})
  void givesUpBeforeHalfTheCapHasLeft(String workload) {
    inOrders(2, threads -> giveUpEarly(generated(workload, 60_000, false, threads)));
  }

  private static void giveUpEarly(MemoryConsortium consortium) {
    // Under half of what a bank needs: nearer to that, the forecast may go on.
    consortium.cap = 500;
    var result = run(consortium);
    assertTrue(reason(result).contains("can't settle them"), reason(result));
    assertTrue(result.disclosed() < BANKS * consortium.cap / 2, "disclosed " + result.disclosed());
  }

  /** Evenly on a sphere. A window from time 0 on holds the older records too. */
  @ParameterizedTest
  @ValueSource(longs = {1, 0})
  void alsoWhenOnlyOlderRecordsAreNeighbors(long since) {
    int records = 35_000;
    int features = 9;
    inOrders(
        1,
        threads -> {
          var consortium = new MemoryConsortium(Schema.numbered(features, false), 2, 1, threads);
          SplittableRandom random = new SplittableRandom(1);
          long[] ids = LongStream.range(0, records).toArray();
          for (List<List<LiveRows>> bank : consortium.data) {
            double[] values =
                Stream.generate(() -> around(new double[features], 1, random))
                    .limit(records)
                    .flatMapToDouble(ForecastTest::normalized)
                    .toArray();
            long[] times = Arrays.stream(ids).map(id -> id < 5000 ? 0 : 1).toArray();
            var rows = MemoryRows.of("all", features, ids, values).at(times);
            bank.getFirst().add(new LiveRows(rows, new BitSet()));
          }
          consortium.cap = 2500;
          var question = Question.newBuilder().setTop(100).setNeighbors(50).setNeighborsBefore(1);
          question.getWindowBuilder().setSince(since).setUntil(2);
          var result = consortium.run(question);
          assertTrue(reason(result).contains("can't settle them"), reason(result));
          assertTrue(result.disclosed() < consortium.cap, "disclosed " + result.disclosed());
        });
  }

  private static DoubleStream normalized(double[] point) {
    double length = Math.sqrt(Arrays.stream(point).map(value -> value * value).sum());
    return Arrays.stream(point).map(value -> value / length);
  }

  @Test
  void aCapThatFallsALittleShortIsNotSpentInVain() {
    inOrders(
        1,
        threads ->
            goOn(
                () -> generated("uniform", 24_000, false, threads),
                Question.newBuilder().setTop(100).setNeighbors(50),
                0.8,
                2));
  }

  @Test
  @KnownBug("bytes-K21-ladder-heap-and-spent-cap")
  void norIsItByARunThatKeepsNoProofs() {
    inOrders(
        1,
        threads -> {
          var consortium = generated("uniform", 3000, false, threads);
          consortium.cap = Long.MAX_VALUE;
          var _ = run(consortium).list();
          consortium.cap = consortium.mostDisclosed() * 4L / 5;
          String reason = reason(run(consortium));
          assertTrue(reason.contains("can't settle them"), reason);
        });
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0})
  void aFirstRunThatNeedsFourCapsCommitsByTheSixthNight(double spread) {
    inOrders(
        2,
        threads ->
            goOn(
                () -> sharedGroups(spread, threads),
                Question.newBuilder().setTop(10).setNeighbors(10),
                0.25,
                6));
  }

  private static void goOn(
      Supplier<MemoryConsortium> banks, Question.Builder question, double shareOfNeed, int nights) {
    MemoryConsortium free = banks.get();
    free.cap = Long.MAX_VALUE;
    List<Entry> list = free.run(question).list();
    MemoryConsortium capped = banks.get();
    capped.cap = (long) (free.mostDisclosed() * shareOfNeed);
    var result = capped.run(question);
    assertTrue(reason(result).contains("The next run goes on"), reason(result));
    for (int night = 2;
        night <= nights && result.outcome() instanceof Outcome.OutOfReach;
        night++) {
      result = capped.run(question);
    }
    assertEquals(list, result.list());
  }

  /** Three banks hold five members of each of 900 groups. */
  private static MemoryConsortium sharedGroups(double spread, Scheduler threads) {
    int features = 8;
    var consortium = new MemoryConsortium(Schema.numbered(features, false), 3, 2, threads);
    SplittableRandom random = new SplittableRandom(2);
    List<double[]> centers =
        Stream.generate(() -> around(new double[features], 1e3, random)).limit(900).toList();
    for (List<List<LiveRows>> bank : consortium.data) {
      for (int node = 0; node < 2; node++) {
        long[] ids = LongStream.iterate(node, id -> id < 30_000, id -> id + 2).toArray();
        double[] values =
            Arrays.stream(ids)
                .mapToObj(
                    id ->
                        id < 4500
                            ? around(centers.get((int) id / 5), spread, random)
                            : around(new double[features], 1, random))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        bank.get(node).add(new LiveRows(MemoryRows.of("all", features, ids, values), new BitSet()));
      }
    }
    return consortium;
  }

  /**
   * Each bank has its own cluster and 45 visitors in each other's. The visitors go first and score
   * like any record, so the cut-off stays far too low until they are through.
   */
  @Test
  void outlastsRecordsThatAreIsolatedOnlyAtHome() {
    int records = 30_000;
    int features = 16;
    var consortium =
        new MemoryConsortium(Schema.numbered(features, false), BANKS, 1, new ThreadScheduler(2));
    SplittableRandom random = new SplittableRandom(3);
    for (int bank = 0; bank < BANKS; bank++) {
      double[] values = new double[records * features];
      Arrays.setAll(values, _ -> random.nextGaussian());
      for (int row = 0; row < records; row++) {
        values[row * features + (row < 45 * BANKS ? row % BANKS : bank)] += 100;
      }
      var rows = MemoryRows.of("all", features, LongStream.range(0, records).toArray(), values);
      consortium.data.get(bank).getFirst().add(new LiveRows(rows, new BitSet()));
    }
    consortium.cap = Long.MAX_VALUE;
    var unlimited = run(consortium);
    consortium.cap = consortium.mostDisclosed() * 3L / 2;
    assertEquals(unlimited.list(), run(consortium).list());
  }

  /**
   * Lone records go first, so the forecast has seen no verdict settle a group when it finds a third
   * of the records open. They lie in tight groups, each of which takes one disclosure.
   */
  @Test
  void countsOneDisclosureForATightGroup() {
    int features = 8;
    SplittableRandom random = new SplittableRandom(6);
    List<List<double[]>> banks = List.of(new ArrayList<>(), new ArrayList<>());
    for (int bank = 0; bank < 2; bank++) {
      // 520 outliers lie beside a cluster of the other bank, and 1,500 visitors inside one.
      for (int site = 0; site < 2020; site++) {
        double[] center = around(new double[features], site < 520 ? 1e5 : 1e4, random);
        for (int member = 0; member < 52; member++) {
          banks.get(1 - bank).add(around(center, 0.1, random));
        }
        center[0] += site < 520 ? random.nextDouble(10, 20) : 0;
        banks.get(bank).add(center);
      }
    }
    for (int group = 0; group < 1500; group++) {
      double[] center = around(new double[features], 1e3, random);
      for (int member = 0; member < 60; member++) {
        banks.get(member % 2).add(around(center, 0.1, random));
      }
    }
    var consortium =
        new MemoryConsortium(Schema.numbered(features, false), 2, 1, new ThreadScheduler(2));
    for (int bank = 0; bank < 2; bank++) {
      List<double[]> points = banks.get(bank);
      var rows =
          MemoryRows.of(
              "all",
              features,
              LongStream.range(0, points.size()).toArray(),
              points.stream().flatMapToDouble(Arrays::stream).toArray());
      consortium.data.get(bank).getFirst().add(new LiveRows(rows, new BitSet()));
    }
    Outcome outcome = consortium.run(Question.newBuilder().setTop(1000).setNeighbors(50)).outcome();
    assertInstanceOf(Outcome.Proposal.class, outcome, outcome::toString);
  }

  private static double[] around(double[] center, double spread, SplittableRandom random) {
    return Arrays.stream(center).map(value -> random.nextGaussian(value, spread)).toArray();
  }

  @Test
  void givesUpWhenTheTimeCannotSuffice() {
    inOrders(2, threads -> runOutOfTime(generated("timestamp", 72_000, false, threads)));
  }

  private static void runOutOfTime(MemoryConsortium consortium) {
    consortium.cap = 11_999;
    consortium.allowed = Duration.ZERO;
    var result = run(consortium);
    String reason = reason(result);
    assertTrue(reason.contains("before the deadline. The feature 'f0'"), reason);
    assertTrue(consortium.mostDisclosed() < consortium.cap / 4, "disclosed " + result.disclosed());
  }

  @Test
  void slowRoundsDoNotLowerThePace() {
    Pace pace = new Pace();
    pace.observe(1000, 50);
    pace.observe(2000, 51);
    for (int round = 3; round < 8; round++) {
      assertEquals(Double.POSITIVE_INFINITY, pace.mostIn(10));
      pace.observe(1000L * round, 3600.0 * round);
    }
    assertEquals(100_000, pace.mostIn(10), 1e-6);
  }
}
