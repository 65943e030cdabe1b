package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A probe that looks in the wrong cells costs only time, so no test of a list would notice. */
class ProbeTest {
  private static final int K = 20;

  /** The larger index has so many cells that only those of the nearest branches are ranked. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 10_000_000})
  void findsBoundsCloseToTheTruth(int records) {
    SplittableRandom random = new SplittableRandom(2);
    float[] values = new float[3 * records];
    for (int i = 0; i < values.length; i++) {
      values[i] = random.nextFloat();
    }
    MemoryRows rows =
        new MemoryRows("all", 3, LongStream.range(0, records).toArray(), values, null);
    Scheduler scheduler = new ThreadScheduler(2);
    Index index =
        Index.build(new double[] {1, 1, 1}, List.of(new LiveRows(rows, new BitSet())), scheduler);
    List<Search.Query> queries =
        IntStream.range(0, 203)
            .mapToObj(ref -> new Search.Query(index.point(ref), Double.POSITIVE_INFINITY))
            .toList();
    Search search = new Search(index, scheduler);
    var bounds = search.near(queries, K, new Search.Probe(4, false));
    List<List<Search.Neighbor>> truth = search.exact(queries, K);
    double sum = 0;
    for (int q = 0; q < bounds.size(); q++) {
      double ratio = Math.sqrt(bounds.get(q).get(K - 1).square() / truth.get(q).getLast().square());
      assertTrue(ratio >= 1, "a bound under the truth");
      sum += ratio;
    }
    assertTrue(sum / bounds.size() < 1.05, "mean ratio " + sum / bounds.size());
  }
}
