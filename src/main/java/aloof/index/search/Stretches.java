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

  private final Cells blocks;
  private final int cells;

  /** The number of each cell's innermost stretch. */
  private final int[] firsts;

  private final int[] cellOf;

  private final float[] radii;

  Stretches(Index index) {
    blocks = index.cells;
    cells = index.shape.leaves();
    firsts = new int[cells + 1];
    for (int cell = 0; cell < cells; cell++) {
      firsts[cell + 1] = firsts[cell] + Math.ceilDiv(blocks.end(cell) - blocks.first(cell), BLOCKS);
    }
    cellOf = new int[firsts[cells]];
    for (int cell = 0; cell < cells; cell++) {
      Arrays.fill(cellOf, firsts[cell], firsts[cell + 1], cell);
    }
    radii = new float[count()];
    for (int stretch = 0; stretch < radii.length; stretch++) {
      radii[stretch] = blocks.reach((from(stretch) + to(stretch)) / 2);
    }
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

  /** A stretch's outermost block. */
  int from(int stretch) {
    return Math.max(blocks.first(cell(stretch)), to(stretch) - BLOCKS);
  }

  int to(int stretch) {
    return blocks.end(cellOf[stretch]) - (stretch - firsts[cellOf[stretch]]) * BLOCKS;
  }

  /** About how far a stretch's rows are from their center. */
  float radius(int stretch) {

    return radii[stretch];
  }

  /** How many stretches a probe of this many cells takes. */
  int wanted(int depth) {
    return depth >= cells ? Math.max(1, count()) : inCells(depth);
  }

  /** How many stretches so many cells of the usual size have. */
  static int inCells(int cells) {
    return (int) Math.ceilDiv((long) cells * Trainer.CELL_RECORDS, BLOCKS * WIDTH);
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
