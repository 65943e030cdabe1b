package aloof.solve.shard;

import static aloof.kernel.Kernel.NEAR_WIDTH;

import aloof.index.search.Search;
import aloof.kernel.Kernel;
import aloof.model.Score;
import aloof.model.Squares;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some queries of a plain scan, and what they have found. Each meets every record in float32 until
 * the sum of squared gaps is past its radius, and a record that stays within gets its defining
 * distance. Nothing else uses this filter. For one thread at a time.
 *
 * <p>With u = 2^-24 and d features, let a record x be within r of a query p by the defining
 * distance.
 *
 * <ol>
 *   <li>Rounding to float32 moves each by u of its length, and |x| is at most |p| + r. So they stay
 *       within r + u (2 |p| + r) of each other, and no farther in only some features.
 *   <li>A sum takes at most d + 2 roundings. Allowing 2 (d + 8) u also covers the u r above, and
 *       all float64 roundings. Underflow is worth less than 2^-60 of a distance.
 *   <li>A limit under 2^100 keeps p, x and their sum finite. Past it every record is measured.
 * </ol>
 */
final class ScanQueries {
  private static final float MAX_LIMIT = 0x1p100f;

  private final List<Search.Query> queries;
  private final List<Squares.Smallest> nearest;

  /** No float32 sum of a record that is still wanted reaches this. */
  private final float[] limits;

  /** See {@link Kernel#anyNear}. Empty until the first tile. */
  private int[] steps = {};

  ScanQueries(List<Search.Query> queries, int k) {
    this.queries = List.copyOf(queries);
    nearest = queries.stream().map(_ -> new Squares.Smallest(k, Squares.NONE)).toList();
    limits = new float[queries.size()];
    for (int q = 0; q < limits.length; q++) {
      limits[q] = limit(queries.get(q).point(), queries.get(q).square());
    }
  }

  Stream<double[]> lists() {
    return nearest.stream().map(Squares.Smallest::list);
  }

  private static float limit(double[] point, double square) {
    double length = Math.sqrt(Score.squaredDistance(point, new double[point.length]));
    double reach = Math.sqrt(Math.max(0, square)) + 0x1p-22 * length + 0x1p-60;
    return Math.nextUp((float) (reach * reach * (1 + (point.length + 8) * 0x1p-23)));
  }

  void meet(ScanTile tile) {
    if (steps.length == 0) {
      steps = queries.stream().flatMapToInt(query -> steps(query.point(), tile)).toArray();
    }
    int width = steps.length / limits.length;
    for (int q = 0; q < limits.length; q++) {
      if (limits[q] >= MAX_LIMIT
          || Kernel.ACTIVE.anyNear(
              tile.columns, steps, q * width, (q + 1) * width, limits[q], tile.squares)) {
        measure(q, tile);
      }
    }
  }

  /**
   * The features in which it is farthest from some records come first, and end the sums soonest.
   */
  private static IntStream steps(double[] point, ScanTile sample) {
    double[] gaps = new double[point.length];
    for (double[] other : Arrays.copyOf(sample.points, sample.count)) {
      for (int f = 0; f < gaps.length; f++) {
        gaps[f] += Math.abs(point[f] - other[f]);
      }
    }
    return IntStream.range(0, gaps.length)
        .boxed()
        .sorted(Comparator.comparingDouble(f -> -gaps[f]))
        .flatMapToInt(f -> IntStream.of(f * NEAR_WIDTH, Float.floatToRawIntBits((float) point[f])));
  }

  private void measure(int q, ScanTile tile) {
    Search.Query query = queries.get(q);
    Squares.Smallest best = nearest.get(q);
    for (int row = 0; row < tile.count; row++) {
      if (limits[q] >= MAX_LIMIT || tile.squares[row] < limits[q]) {
        double square = Score.squaredDistance(tile.points[row], query.point());
        if (square <= query.square()) {
          best.add(square);
        }
      }
    }
    limits[q] = limit(query.point(), Math.min(query.square(), best.radius()));
  }
}
