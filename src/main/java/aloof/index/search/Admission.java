package aloof.index.search;

import static aloof.kernel.Kernel.CENTERS;

import aloof.index.build.Margins;
import aloof.index.build.Shape;
import aloof.kernel.Kernel;
import java.util.Arrays;

/**
 * Finds the queries that reach each of a few successive cells. Those lie together, so a box around
 * their centers turns most outliers away at once. No center is nearer than the box, and both
 * distances take the same roundings. For one thread.
 */
final class Admission {
  /** Measuring a box costs as much as so many centers. */
  private static final int BOX_CENTERS = 3;

  // By the cells' places: who reaches each, and how many do.
  final int[][] numbers;
  final int[] counts = new int[CENTERS];

  /**
   * An admitted query's squared distance from a center is at its number times CENTERS, plus the
   * place.
   */
  final float[] squares;

  private final Cells cells;
  private final Shape shape;
  private final int stride;
  private final float[] rows;
  private final float[] columns;
  private final float[] ranges;
  private final boolean unbounded;

  /** A computed distance from a center, times this, is short enough for the depth's roundings. */
  private final float shortened;

  private final float[] centers;
  private final float[] reaches = new float[CENTERS];
  private final float[] lows;
  private final float[] highs;
  private final float[] boxDepths;
  private final int[] near;

  /**
   * @param columns the queries' rows, column-major
   * @param ranges theirs, which may shrink
   * @param unbounded whether every tame query reaches every cell that has rows
   */
  Admission(Index index, float[] rows, float[] columns, float[] ranges, boolean unbounded) {
    this.rows = rows;
    this.columns = columns;
    this.ranges = ranges;
    this.unbounded = unbounded;
    cells = index.cells;
    shape = index.shape;
    stride = index.layout.stride();
    shortened = (float) (1 - 2 * shape.margins().gamma());
    numbers = new int[CENTERS][ranges.length];
    squares = new float[CENTERS * ranges.length];
    centers = new float[CENTERS * stride];
    lows = new float[stride];
    highs = new float[stride];
    boxDepths = new float[ranges.length];
    near = new int[ranges.length];
  }

  /** See {@link Sweeper}. */
  float depth(float square, float range) {
    return (float) Math.sqrt(square) * shortened - range;
  }

  /** For up to {@code CENTERS} cells. Returns the {@link Work}. */
  long admit(int from, int to) {
    Arrays.fill(counts, 0);
    float reach = enclose(from, to);
    Kernel.ACTIVE.boxSquares(stride, columns, lows, highs, boxDepths);
    Kernel.ACTIVE.depths(boxDepths, 0, ranges, shortened, boxDepths);
    int count = Kernel.ACTIVE.placesUnder(boxDepths, 0, boxDepths.length, reach, near);
    Kernel.ACTIVE.centerSquares(stride, centers, rows, near, count, squares);
    for (int v = 0; v < count; v++) {
      int query = near[v];
      int bits = Kernel.ACTIVE.reached(squares, query * CENTERS, ranges[query], shortened, reaches);
      for (; bits != 0; bits &= bits - 1) {
        int place = Integer.numberOfTrailingZeros(bits);
        numbers[place][counts[place]++] = query;
      }
    }
    return Work.DISTANCE * ((long) BOX_CENTERS * ranges.length + (long) CENTERS * count);
  }

  /**
   * Takes the centers, the reaches and the box of the cells that have rows. Returns the longest
   * reach.
   */
  private float enclose(int from, int to) {
    Arrays.fill(reaches, Float.NEGATIVE_INFINITY);
    Arrays.fill(lows, Margins.WILD);
    Arrays.fill(highs, -Margins.WILD);
    float longest = Float.NEGATIVE_INFINITY;
    for (int cell = from; cell < to; cell++) {
      if (cells.first(cell) < cells.end(cell)) {
        reaches[cell - from] =
            unbounded
                ? Float.POSITIVE_INFINITY
                : Margins.up(cells.reach(cells.first(cell)) + shape.centerError(cell));
        longest = Math.max(longest, reaches[cell - from]);
        take(cell, cell - from);
      }
    }
    return longest;
  }

  private void take(int cell, int place) {
    float[] all = shape.centers();
    for (int f = 0, at = cell * stride; f < stride; f++) {
      lows[f] = Math.min(lows[f], all[at + f]);
      highs[f] = Math.max(highs[f], all[at + f]);
    }
    for (int f = 0, at = cell * stride; f < stride; f++) {
      centers[f * CENTERS + place] = all[at + f];
    }
  }
}
