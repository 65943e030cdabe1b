package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Trainer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Cuts cells into stretches of rows at a like distance from the center. In many dimensions a
 * query's neighbors lie mostly in the inner stretches of many cells, and for a query far outside
 * all cells, in the outer ones. Safe for many threads.
 */
final class Stretches {
  private static final int ROWS = Trainer.CELL_RECORDS / 4;
  static final int BLOCKS = Math.ceilDiv(ROWS, WIDTH);

  private final Index index;
  private final int cells;

  /** The number of each cell's innermost stretch. */
  private final int[] firsts;

  private final int[] cellOf;

  /** Each is 0 until it is first asked for. Threads that race write the same value. */
  private final float[] radii;

  Stretches(Index index) {
    this.index = index;
    cells = index.shape.tree().leaves;
    firsts = new int[cells + 1];
    for (int cell = 0; cell < cells; cell++) {
      firsts[cell + 1] = firsts[cell] + Math.ceilDiv(index.cells[cell].length, BLOCKS);
    }
    cellOf = new int[firsts[cells]];
    for (int cell = 0; cell < cells; cell++) {
      Arrays.fill(cellOf, firsts[cell], firsts[cell + 1], cell);
    }
    radii = new float[count()];
  }

  int count() {
    return cellOf.length;
  }

  /** A cell's stretches run from this one to the next cell's. */
  int first(int cell) {
    return firsts[cell];
  }

  int cell(int stretch) {
    return cellOf[stretch];
  }

  /** The place in its cell of a stretch's outermost block. */
  int from(int stretch) {
    return Math.max(0, to(stretch) - BLOCKS);
  }

  int to(int stretch) {
    return index.cells[cellOf[stretch]].length - (stretch - firsts[cellOf[stretch]]) * BLOCKS;
  }

  /** About how far a stretch's rows are from their center. */
  float radius(int stretch) {
    if (radii[stretch] == 0) {
      radii[stretch] = index.cells[cell(stretch)][(from(stretch) + to(stretch)) / 2].reach();
    }
    return radii[stretch];
  }

  /** How many stretches a probe of this many cells takes. */
  int wanted(int depth) {
    return depth >= cells
        ? Math.max(1, count())
        : (int) Math.ceilDiv((long) depth * Trainer.CELL_RECORDS, BLOCKS * WIDTH);
  }

  /**
   * How many stretches such a probe has taken by the end of each wave. A wave shrinks the radii for
   * the next, but fetches its stretches anew, so the steps are long.
   */
  int[] waves(int depth) {
    int all = wanted(depth);
    return IntStream.of(all / 64, all / 8, all).filter(size -> size == all || size > 1).toArray();
  }
}
