package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Shortlist;
import aloof.kernel.Kernel;
import java.util.Arrays;

/** Chooses the stretches where a probe looks. No choice can make a bound wrong. For one thread. */
final class StretchChooser {
  /** Stretches are chosen among this many times the cells that a probe pays for. */
  private static final int BREADTH = 3;

  /** A random cosine has a deviation of 1 / sqrt(features). A neighbor's is about this many. */
  private static final double DEVIATIONS = 4.4;

  private final Stretches stretches;
  private final int stride;
  private final long cells;
  private final int[] waves;

  /** The cosine at which the best of a stretch's rows may be expected to lie from a query. */
  private final float cosine;

  private final NearCells nearCells;
  private final Shortlist[] bestStretches;
  private final float[] group;
  private float[] scores = {};
  private int[] scored = {};

  /** See {@link Stretches#waves}. */
  StretchChooser(Index index, Stretches stretches, int depth, int[] waves) {
    this.stretches = stretches;
    this.waves = waves;
    stride = index.layout.stride();
    cells = (long) BREADTH * depth;
    cosine = (float) Math.min(0.9, DEVIATIONS / Math.sqrt(index.layout.features()));
    group = index.layout.newRows(Kernel.GROUP);
    nearCells = new NearCells(index);
    bestStretches = new Shortlist[waves.length];
    Arrays.setAll(bestStretches, _ -> new Shortlist());
  }

  /**
   * For up to a {@linkplain Kernel#GROUP group} of some tame queries, writes each one's stretches
   * for each wave. Returns the {@link Work}.
   */
  long choose(Queries queries, int[] numbers, int from, int[][][] routes) {
    long before = nearCells.ranked();
    int count = Math.min(Kernel.GROUP, numbers.length - from);
    for (int j = 0; j < count; j++) {
      System.arraycopy(queries.rows, numbers[from + j] * stride, group, j * stride, stride);
    }
    int[][] where = nearCells.whereToLook(group, 0, cells);
    for (int j = 0; j < count; j++) {
      routes[numbers[from + j]] = route(score(where[j], queries, numbers[from + j]));
    }
    return Work.RANKED * (nearCells.ranked() - before);
  }

  private int[][] route(int count) {
    int[][] route = new int[waves.length][];
    for (int wave = 0, taken = 0; wave < waves.length; wave++) {
      Shortlist best = bestStretches[wave];
      int found = best.pick(scores, count, waves[wave] - taken);
      route[wave] = new int[found];
      for (int i = 0; i < found; i++) {
        route[wave][i] = scored[best.place(i)];
        scores[best.place(i)] = Float.POSITIVE_INFINITY;
      }
      taken += found;
    }
    return route;
  }

  /** Scores the stretches of the query's nearest cells, and returns their number. */
  private int score(int[] where, Queries queries, int query) {
    int found = nearCells.find(where, queries.rows, query * stride, cells);
    int count = 0;
    for (int i = 0; i < found; i++) {
      count = score(nearCells.cell(i), nearCells.square(i), count);
    }
    return count;
  }

  /** Appends, for each of a cell's stretches, the squared distance expected of its best row. */
  private int score(int cell, float square, int count) {
    int end = stretches.first(cell + 1);
    int needed = count + end - stretches.first(cell) + WIDTH;
    if (scores.length < needed) {
      scores = Arrays.copyOf(scores, 2 * needed);
      scored = Arrays.copyOf(scored, 2 * needed);
    }
    float pull = 2 * cosine * (float) Math.sqrt(square);
    int next = count;
    for (int stretch = stretches.first(cell); stretch < end; stretch++) {
      float radius = stretches.radius(stretch);
      scores[next] = square + radius * (radius - pull);
      scored[next++] = stretch;
    }
    return next;
  }
}
