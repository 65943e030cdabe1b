package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cells' own bounds, without any probe, for more neighbors than a cell has. */
class ManyNeighborsTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);

  /** Checks a sample of the bounds, and returns how many of all are infinite. */
  private static long unbounded(int features, int k, Supplier<double[]> points) {
    double[] scales = Schema.numbered(features, false).scales();
    LiveRows piece = IndexPropertiesTest.piece(0, 7000, points);
    List<LiveRows> pieces = List.of(IndexPropertiesTest.thinned(piece, new SplittableRandom(k)));
    Collection<double[]> live = IndexPropertiesTest.live(pieces, scales).values();
    Index index = Index.build(scales, pieces, SCHEDULER);
    Climber.Plan noProbe =
        (some, _, _) -> Arrays.stream(some).mapToDouble(_ -> Double.POSITIVE_INFINITY).toArray();
    Climber climber = new Climber(index, k, noProbe, SCHEDULER);
    List<Long> items = new ArrayList<>();
    while (climber.rest() >= 0) {
      for (long item : climber.climb(0, 0, 4096)) {
        items.add(item);
      }
    }
    for (int i = 0; i < items.size(); i += 50) {
      double[] point = index.point(index.refs(Ranked.number(items.get(i)))[0]);
      var nearest = new Squares.Smallest(k + 1, Squares.NONE);
      live.forEach(other -> nearest.add(Score.squaredDistance(point, other)));
      assertTrue(Ranked.bound(items.get(i)) >= Score.of(Squares.withoutSelf(nearest.list()), k));
    }
    return items.stream().filter(item -> Ranked.bound(item) == Double.POSITIVE_INFINITY).count();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void boundsHoldOnAwkwardData(int seed) {
    int features = new int[] {2, 7, 40}[seed % 3];
    var points = SolverPropertiesTest.points(new SplittableRandom(seed), features);
    unbounded(features, seed % 2 == 0 ? 300 : 1000, points);
  }

  @Test
  void noRecordNeedsAProbeForItsFirstBound() {
    SplittableRandom random = new SplittableRandom(1);
    assertEquals(0, unbounded(20, 1000, () -> random.doubles(20).toArray()));
  }
}
