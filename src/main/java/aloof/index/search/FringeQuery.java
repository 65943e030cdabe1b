package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Tables.FAR;

import aloof.index.build.Grid;
import aloof.kernel.Kernel;
import aloof.kernel.Tables;
import java.util.Arrays;

/**
 * One query's tables for a {@link Split}. Its most unusual features come first, since a few of
 * those rule out most rows. For one thread.
 *
 * <p>In an exact search no entry is over its scaled squared gap, but for a few float32 roundings,
 * and a row's gaps are no longer than those to its position. Bins keep the order of values, so none
 * of a box's bins is nearer than the query's own, clamped, which counts 0 if it is in the box.
 * Hence the sum of a row within the range, and of its boxes, is under the {@link #limit}.
 */
final class FringeQuery {
  private static final double ROUNDINGS = 1 + 0x1p-18;

  final Tables.Query tables;
  int number;

  private final Split split;
  private final Queries queries;
  private final int stride;
  private final float[] keys;
  private float scale;

  FringeQuery(Split split, Queries queries) {
    this.split = split;
    this.queries = queries;
    stride = split.core.layout.stride();
    tables = new Tables.Query(split.core.layout.features());
    keys = new float[Math.ceilDiv(tables.features, WIDTH) * WIDTH];
    Arrays.fill(keys, Float.POSITIVE_INFINITY);
  }

  /** About the heap that one takes. */
  static long bytes(int stride) {
    return (Tables.BINS + 16L) * (stride + Tables.STAGE) + 256;
  }

  /** Takes the query with this number. It then needs a scale. */
  void start(int query) {
    number = query;
    Grid grid = split.fringe.grid;
    int row = query * stride;
    for (int f = 0; f < tables.features; f++) {
      // The low bits make all keys differ.
      int bits = Float.floatToRawIntBits(grid.oddness(f, queries.rows[row + f]) + Float.MIN_NORMAL);
      keys[f] = -Float.intBitsToFloat((bits & -Long.SIZE) | f);
    }
    for (int f = 0; f < tables.features; f++) {
      int step = Kernel.ACTIVE.countUnder(keys, 0, keys.length, keys[f]);
      tables.set(step, f, grid.bin(f, queries.rows[row + f]));
    }
  }

  /** Has a distance's square count as this sum. */
  void scale(double distance, int sum, boolean exact) {
    scale = (float) (Math.sqrt(sum) / distance);
    Grid.Ranges ranges = split.ranges;
    Tables.ACTIVE.fill(
        tables,
        queries.rows,
        number * stride,
        ranges.lows(),
        ranges.highs(),
        scale,
        exact ? -0.5f : 0);
  }

  /** For a range up to the one that it was scaled for. */
  int limit(double range) {
    return scale == 0 ? 1 : (int) Math.min(FAR, range * scale * range * scale * ROUNDINGS + 1);
  }
}
