package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  static float[] rows(Generator data, int bank, long from, int count) {
    float[] values = new float[count * data.schema().size()];
    data.fill(bank, from, count, values);
    return values;
  }

  @ParameterizedTest
  @EnumSource
  void aSliceDependsOnTheSeedAndOnNoOtherSlice(Workload workload) {
    var data = new Generator(workload, 7, 4_200_000_000L, 14, true);
    long from = data.count(1) - 500;
    float[] whole = rows(data, 1, from, 1000);
    assertArrayEquals(
        Arrays.copyOfRange(whole, 333 * workload.features(), whole.length),
        rows(new Generator(workload, 7, 4_200_000_000L, 14, true), 1, from + 333, 667));
    assertFalse(
        Arrays.equals(
            whole, rows(new Generator(workload, 8, 4_200_000_000L, 14, true), 1, from, 1000)));
    assertEquals(4_200_000_000L, IntStream.range(0, 14).mapToLong(data::count).sum());
  }

  /** Timings of different versions compare only if their data is the same. */
  @ParameterizedTest
  @CsvSource({
    "cards, -469153778",
    "planted, 1775497493",
    "gauss, -680344802",
    "uniform, -911296327",
    "duplicates, 779704997",
    "one-hot, -1978330172",
    "timestamp, -658704925",
    "tiny-bank, 341228241",
    "segments, 1225044690",
  })
  void theFirstNightIsTheSameInEveryVersion(String workload, int expected) {
    int hash = 0;
    for (boolean uneven : new boolean[] {false, true}) {
      var data =
          new Generator(Workload.named(workload), 7, uneven ? 4_200_000_000L : 30_000, 14, uneven);
      for (int bank = 0; bank < 14; bank++) {
        hash = 31 * hash + Arrays.hashCode(rows(data, bank, data.count(bank) - 200, 200));
        hash = 31 * hash + Long.hashCode(data.id(bank, data.count(bank) - 1));
        hash = 31 * hash + Arrays.hashCode(data.plantedIds(bank, 1));
      }
    }
    assertEquals(expected, hash);
  }

  @Test
  void about1500ArePlantedAtAnySize() {
    for (long records : new long[] {100_000, 28_000_000, 4_200_000_000L}) {
      var data = new Generator(Workload.PLANTED, 1, records, 14, true);
      assertEquals(1500, IntStream.range(0, 14).map(b -> data.plantedIds(b, 1).length).sum(), 16);
    }
  }

  @Test
  void banksGetRecordsInProportionToTheirWeights() {
    var data =
        new Generator(
            Workload.NICHES, 1, 960_000, new BankShares(List.of(60, 24, 12)), new Timeline(100));
    assertArrayEquals(
        new long[] {600_000, 240_000, 120_000},
        IntStream.range(0, 3).mapToLong(data::count).toArray());
  }

  static double squaredDistance(float[] record, float[] values, int at) {
    double sum = 0;
    for (int f = 0; f < FEATURES; f++) {
      double gap = (double) record[f] - values[at + f];
      sum += gap * gap;
    }
    return sum;
  }

  /** The score of a record among these, which include it. */
  static double score(float[] record, List<float[]> banks) {
    double[] nearest = new double[51];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    for (float[] values : banks) {
      for (int at = 0; at < values.length; at += FEATURES) {
        double sum = squaredDistance(record, values, at);
        if (sum < nearest[50]) {
          nearest[50] = sum;
          Arrays.sort(nearest);
        }
      }
    }
    return Arrays.stream(nearest).map(Math::sqrt).sum();
  }

  static List<float[]> banks(Generator data) {
    return IntStream.range(0, data.banks())
        .mapToObj(b -> rows(data, b, 0, (int) data.count(b)))
        .toList();
  }

  @Test
  void duplicatesTieAcrossRank1000FarAheadOfOrdinaryRecords() {
    var data = new Generator(Workload.DUPLICATES, 1, 100_000, 2, false);
    List<float[]> banks = banks(data);
    List<Double> scores =
        IntStream.range(0, 2)
            .boxed()
            .flatMap(
                b -> LongStream.of(data.plantedIds(b, 1)).mapToObj(id -> rows(data, b, id / 2, 1)))
            .toList()
            .parallelStream()
            .map(record -> score(record, banks))
            .sorted(Comparator.reverseOrder())
            .toList();
    assertEquals(1200, scores.size());
    assertEquals(scores.get(999), scores.get(1000));
    double[] sample =
        IntStream.range(0, 200)
            .mapToDouble(row -> score(rows(data, 0, row, 1), banks))
            .sorted()
            .toArray();
    assertEquals(0, sample[40]);
    assertTrue(sample[85] > 0 && sample[85] < 1, "near-equal groups");
    assertTrue(sample[190] < scores.getLast() / 2);
  }

  @Test
  void segmentsHasRecordsThatOnlyLookIsolatedAtHome() {
    var data = new Generator(Workload.SEGMENTS, 1, 140_000, 14, false);
    List<float[]> banks = banks(data);
    long explainedAway =
        IntStream.range(0, 500)
            .parallel()
            .mapToObj(row -> rows(data, 0, row, 1))
            .filter(
                record -> score(record, banks.subList(0, 1)) > 400 && score(record, banks) < 250)
            .count();
    assertTrue(explainedAway >= 10, explainedAway + " of 500");
  }

  @Test
  void oneHotSetsSevenFeaturesAndTheTinyBankIsTiny() {
    float[] record = rows(new Generator(Workload.ONE_HOT, 1, 10, 1, false), 0, 3, 1);
    assertEquals(7, IntStream.range(0, FEATURES).filter(f -> record[f] == 1).count());
    assertEquals(2000, new Generator(Workload.TINY_BANK, 1, 28_000_000, 14, false).count(0));
  }
}
