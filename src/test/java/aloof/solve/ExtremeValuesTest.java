package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values at the edges of float64 must not have every pair of records read and measured. */
class ExtremeValuesTest {
  private static final int K = 50;
  private final ThreadScheduler scheduler = new ThreadScheduler(2);
  private final SplittableRandom random = new SplittableRandom(1);
  private final LongAdder reads = new LongAdder();

  @AfterEach
  void stop() {
    scheduler.close();
  }

  private Index index(List<double[]> points) {
    Rows rows = IndexPropertiesTest.piece(0, points.size(), points.iterator()::next).rows();
    Rows counted =
        Reflection.newProxy(
            Rows.class,
            (_, method, arguments) -> {
              reads.add(method.getName().equals("scaled") ? 1 : 0);
              return method.invoke(rows, arguments);
            });
    double[] scales = Schema.numbered(points.getFirst().length, false).scales();
    Index index = Index.build(scales, List.of(new LiveRows(counted, new BitSet())), scheduler);
    reads.reset();
    return index;
  }

  private List<double[]> normal(int records, int features, double size) {
    return Stream.generate(
            () ->
                DoubleStream.generate(() -> size * random.nextGaussian()).limit(features).toArray())
        .limit(records)
        .toList();
  }

  /** Searches for the first 200 records, checks the answers, and returns their scores. */
  private double[] search(Index index, List<double[]> points) {
    var found =
        new Search(index, scheduler)
            .exact(
                Lists.transform(
                    points.subList(0, 200), p -> new Search.Query(p, Double.POSITIVE_INFINITY)),
                K + 1);
    double[] scores = new double[found.size()];
    for (int q = 0; q < scores.length; q++) {
      var nearest = new Squares.Smallest(K + 1, Squares.NONE);
      for (double[] other : points) {
        nearest.add(Score.squaredDistance(points.get(q), other));
      }
      assertArrayEquals(nearest.list(), Search.Neighbor.squares(found.get(q)));
      scores[q] = Score.of(Squares.withoutSelf(nearest.list()), K);
    }
    return scores;
  }

  /** The bounds of the records that a cut-off leaves open, by their references. */
  private Map<Integer, Double> open(Index index, double cutoff) {
    Map<Integer, Double> bounds = new HashMap<>();
    Climber climber = new Climber(index, K, Climber.Plan.EVERY_PROBE, scheduler);
    while (climber.rest() >= cutoff) {
      for (long item : climber.climb(cutoff, cutoff, 4096)) {
        Arrays.stream(index.refs(Ranked.number(item)))
            .forEach(ref -> bounds.put(ref, Ranked.bound(item)));
      }
    }
    return bounds;
  }

  /** At 1e-160 most squares underflow to 0, and at 1e-157 they have only a few bits. */
  @ParameterizedTest
  @CsvSource({"1, 1e-160", "1, 1e-157", "3, 1e-161", "8, 1e-160", "8, 1e-50", "2, 1e-300"})
  void tinyValuesAreBoundedAndSearchedLikeOthers(int features, double size) {
    List<double[]> points = normal(20_000, features, size);
    Index index = index(points);
    double[] scores = search(index, points);
    assertTrue(reads.sum() < 200L * points.size() / 10, reads + " reads");
    Map<Integer, Double> bounds = open(index, 0);
    for (int ref = 0; ref < scores.length; ref++) {
      assertTrue(bounds.get(ref) >= scores[ref]);
    }
    double largest = Arrays.stream(scores).max().orElseThrow();
    assertTrue(open(index, Math.nextUp(2 * largest)).size() < points.size() / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 5000, 8000})
  void recordsThatShareAHugeCodeAreMeasuredInBatches(int coded) {
    List<double[]> points = normal(20_000, 8, 1);
    IntStream.range(0, coded).forEach(i -> points.get((int) ((long) i * 20_000 / coded))[3] = 1e30);
    Index index = index(points);
    double[] scores = search(index, points);
    assertTrue(reads.sumThenReset() < 200 * 500, "the searches' reads");
    Map<Integer, Double> bounds = open(index, 0);
    for (int ref = 0; ref < scores.length; ref++) {
      assertTrue(bounds.get(ref) >= scores[ref]);
      assertTrue(bounds.get(ref) < 1.1 * scores[ref] || scores[ref] > 1e30);
    }
    assertTrue(reads.sum() < 5L * points.size() + (long) coded * coded / 100, "the climb's reads");
  }
}
