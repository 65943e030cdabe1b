package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightsTest {
  private static Generator generator(Workload workload, long records, int days) {
    return new Generator(workload, 1, records, BankShares.of(3, true), new Timeline(days));
  }

  private static List<Long> ids(Generator data, Function<Slice, Slice.Span> part) {
    return IntStream.range(0, 7)
        .mapToObj(index -> part.apply(new Slice(data, 2, index, 7)))
        .flatMap(Slice.Span::split)
        .flatMap(span -> LongStream.of(span.ids()).boxed())
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"250111, 100, 3", "1001, 7, 20", "50, 100, 120", "1001, 1, 3", "0, 100, 2"})
  void aNightIsTheLastLessItsDeletionsPlusItsArrivals(long records, int days, int nights) {
    Generator data = generator(Workload.PLANTED, records, days);
    Set<Long> held = new TreeSet<>();
    for (int night : IntStream.rangeClosed(1, nights).toArray()) {
      ids(data, slice -> slice.arrivals(night)).forEach(id -> assertTrue(held.add(id)));
      ids(data, slice -> slice.deletions(night)).forEach(id -> assertTrue(held.remove(id)));
      assertEquals(List.copyOf(held), ids(data, slice -> slice.holdings(night)));
      assertEquals(data.count(2), held.size());
      long[] planted = data.plantedIds(2, night);
      assertEquals(data.plantedIds(2, 1).length, planted.length);
      assertArrayEquals(
          planted,
          IntStream.range(0, 7)
              .boxed()
              .flatMapToLong(at -> new Slice(data, 2, at, 7).plantedIds(night))
              .toArray());
    }
  }

  private static long time(Generator data, int bank, long row) {
    return new Slice.Span(data, bank, row, row + 1).times()[0];
  }

  @ParameterizedTest
  @CsvSource({"1001, 100", "4200000000, 100", "1000000000000, 10000", "99991, 7"})
  void everyBanksNightsBeginAndEndAtTheSameMidnights(long records, int days) {
    Generator data = generator(Workload.CARDS, records, days);
    Timeline timeline = data.timeline();
    for (Slice bank : data.wholeBanks()) {
      assertEquals(data.count(bank.bank()) / (double) days, (double) bank.arrivals(2).rows(), 1);
      for (int night : new int[] {2, 31, Timeline.MAX_NIGHTS}) {
        long start = timeline.start(night).toEpochMilli();
        long end = timeline.end(night).toEpochMilli();
        long newestDay = end - Duration.ofDays(1).toMillis();
        assertTrue(time(data, bank.bank(), bank.deletions(night).to() - 1) < start);
        assertTrue(time(data, bank.bank(), bank.holdings(night).from()) >= start);
        assertTrue(time(data, bank.bank(), bank.arrivals(night).from() - 1) < newestDay);
        assertTrue(time(data, bank.bank(), bank.arrivals(night).from()) >= newestDay);
        assertTrue(time(data, bank.bank(), bank.holdings(night).to() - 1) < end);
      }
    }
    assertTrue(timeline.end(Timeline.MAX_NIGHTS).isBefore(Instant.parse("2025-01-01T00:00:00Z")));
  }

  /** How far the same draw from the group moves between those days. */
  private static double moved(int group, int from, int to) {
    float[] before = new float[FEATURES];
    float[] after = new float[FEATURES];
    CustomerGroups.draw(group, from, 1, new SplitMix(1, 1), before);
    CustomerGroups.draw(group, to, 1, new SplitMix(1, 1), after);
    return Math.sqrt(GeneratorTest.squaredDistance(before, after, 0));
  }

  @Test
  void eachDayOneGroupIsReplacedAndTheOthersMoveALittle() {
    for (int day : new int[] {1, 2, 30, 300, 301, 4999}) {
      double[] moves =
          IntStream.range(0, CustomerGroups.COUNT)
              .mapToDouble(g -> moved(g, day - 1, day))
              .sorted()
              .toArray();
      assertTrue(moves[0] > 0.01 && moves[CustomerGroups.COUNT - 2] < 0.06);
      assertTrue(moves[CustomerGroups.COUNT - 1] > 5);
    }
  }

  @Test
  void laterNightsBringRecordsWhereThereWereNone() {
    Generator data = generator(Workload.CARDS, 60_000, 100);
    List<float[]> first = GeneratorTest.banks(data);
    Function<Long, Long> strangers =
        from ->
            LongStream.range(from, from + 200)
                .parallel()
                .filter(
                    row -> GeneratorTest.score(GeneratorTest.rows(data, 0, row, 1), first) > 400)
                .count();
    assertTrue(strangers.apply(0L) < 10);
    assertTrue(strangers.apply(Slice.whole(data, 0).arrivals(200).from()) > 50);
  }

  @Test
  void aCopyOrAPlantThatGoesIsReplacedByItsLike() {
    Generator copies = generator(Workload.COPIES, 20_000, 100);
    long count = copies.count(0);
    for (long row = 0; row < 500; row++) {
      float[] old = GeneratorTest.rows(copies, 0, row, 1);
      boolean distant = GeneratorTest.squaredDistance(old, new float[FEATURES], 0) > 100 * 100;
      assertEquals(distant, Arrays.equals(old, GeneratorTest.rows(copies, 0, row + count, 1)));
    }
    Generator tied = generator(Workload.DUPLICATES, 20_000, 100);
    assertFalse(Arrays.equals(tied.plantedIds(0, 1), tied.plantedIds(0, 150)));
    for (long id : tied.plantedIds(0, 150)) {
      float[] plant = GeneratorTest.rows(tied, 0, id / tied.banks(), 1);
      assertTrue(GeneratorTest.squaredDistance(plant, new float[FEATURES], 0) > 30 * 30);
    }
  }
}
