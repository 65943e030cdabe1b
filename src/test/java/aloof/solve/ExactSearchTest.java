package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Score;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exact searches with full cells, many queries and tight radii, which is when the sieve runs. */
class ExactSearchTest {
  private static final int RECORDS = 12_000;
  private static final int K = 8;

  @ParameterizedTest
  @CsvSource({"7, 1, 0", "40, 1, 0", "40, 1e-12, 0", "40, 1, 1e9", "67, 1e12, 0"})
  void findsEveryRecordAtTheVeryEdgeOfTheRadius(int features, double size, double shift) {
    SplittableRandom random = new SplittableRandom(features);
    double[] values = new double[RECORDS * features];
    Arrays.setAll(values, i -> size * random.nextGaussian() + (i / features % 3 == 0 ? shift : 0));
    BitSet dead = new BitSet();
    random.ints(RECORDS / 10, 0, RECORDS).forEach(dead::set);
    MemoryRows rows =
        MemoryRows.of("all", features, LongStream.range(0, RECORDS).toArray(), values);
    double[] scales = new double[features];
    Arrays.fill(scales, 1);
    Scheduler scheduler = new ThreadScheduler(1);
    Index index = Index.build(scales, List.of(new LiveRows(rows, dead)), scheduler);
    List<double[]> all =
        IntStream.range(0, RECORDS)
            .mapToObj(r -> Arrays.copyOfRange(values, r * features, (r + 1) * features))
            .toList();
    List<List<Double>> expected =
        all.stream()
            .limit(150)
            .map(
                point ->
                    IntStream.range(0, RECORDS)
                        .filter(r -> !dead.get(r))
                        .mapToDouble(r -> Score.squaredDistance(all.get(r), point))
                        .sorted()
                        .limit(K)
                        .boxed()
                        .toList())
            .toList();
    List<Search.Query> queries =
        IntStream.range(0, expected.size())
            .mapToObj(q -> new Search.Query(all.get(q), expected.get(q).getLast()))
            .toList();
    assertEquals(
        expected,
        new Search(index, scheduler)
            .exact(queries, K).stream()
                .map(found -> found.stream().map(Search.Neighbor::square).toList())
                .toList());
  }
}
