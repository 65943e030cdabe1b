package aloof.index;

import static aloof.kernel.Kernel.GROUP;
import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import java.util.Arrays;

/**
 * Cuts cells into stretches of rows at a like distance from the center, and chooses where a probe
 * looks. In many dimensions a query's neighbors lie mostly in the inner stretches of many cells,
 * and for a query far outside all cells, in the outer ones. No choice can make a bound wrong. For
 * one thread.
 */
final class Stretches {
  /** Takes a stretch that a query should scan, early if it is in the query's nearest cell. */
  interface Sink {
    void accept(int query, int stretch, boolean early);
  }

  private static final int BLOCKS = Math.ceilDiv(Trainer.CELL_RECORDS / 4, WIDTH);

  /** Stretches are chosen among this many times the cells that a probe pays for. */
  private static final int BREADTH = 3;

  /** A random cosine has a deviation of 1 / sqrt(features). A neighbor's is about this many. */
  private static final double DEVIATIONS = 4.4;

  private final Index index;
  private final Tree tree;

  /** The number of each cell's innermost stretch. */
  private final int[] firsts;

  private final int[] cellOf;

  /** How far a stretch's rows are from their center, or 0 until its cell is first considered. */
  private final float[] radii;

  /** The cosine at which the best of a stretch's rows may be expected to lie from a query. */
  private final float cosine;

  private final float[] squares;
  private final float[] scores;
  private final int[] scored;
  private float cellLimit = 1;
  private float scoreLimit = 1;

  Stretches(Index index) {
    this.index = index;
    tree = index.shape.tree();
    firsts = new int[tree.leaves + 1];
    for (int cell = 0; cell < tree.leaves; cell++) {
      firsts[cell + 1] = firsts[cell] + Math.ceilDiv(index.cells[cell].length, BLOCKS);
    }
    cellOf = new int[firsts[tree.leaves]];
    for (int cell = 0; cell < tree.leaves; cell++) {
      Arrays.fill(cellOf, firsts[cell], firsts[cell + 1], cell);
    }
    radii = new float[count()];
    cosine = (float) Math.min(0.9, DEVIATIONS / Math.sqrt(index.layout.features()));
    squares = new float[GROUP * Math.ceilDiv(tree.leaves, WIDTH) * WIDTH];
    scores = new float[count() + WIDTH];
    scored = new int[count()];
  }

  int count() {
    return cellOf.length;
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

  /** Chooses about as many rows as {@code cells} cells hold, for a group of queries. */
  void choose(Queries queries, int first, int cells, Sink sink) {
    int[] blocks = tree.branches.near(queries, first, (long) BREADTH * cells, squares);
    Kernel.ACTIVE.groupSquares(
        index.layout.stride(), tree.columns, blocks, queries.rows, first, squares);
    for (int q = first; q < Math.min(first + GROUP, queries.count); q++) {
      if (queries.errors[q] < Double.POSITIVE_INFINITY) {
        choose(q, blocks, (q - first) * blocks.length * WIDTH, cells, sink);
      }
    }
  }

  /** The query's squares to the cells of these blocks start at {@code at}. */
  private void choose(int query, int[] blocks, int at, int cells, Sink sink) {
    int padded = blocks.length * WIDTH;
    int ranked = padded - Math.max(0, (blocks[blocks.length - 1] + 1) * WIDTH - tree.leaves);
    Arrays.fill(squares, at + ranked, at + padded, Float.POSITIVE_INFINITY);
    cellLimit = limit(squares, at, ranked, (long) BREADTH * cells, cellLimit);
    int count = 0;
    int nearest = -1;
    float least = Float.POSITIVE_INFINITY;
    for (int b = 0; b < blocks.length; b++) {
      for (int bits = Kernel.ACTIVE.under(squares, at + b * WIDTH, cellLimit);
          bits != 0;
          bits &= bits - 1) {
        int place = Integer.numberOfTrailingZeros(bits);
        float square = squares[at + b * WIDTH + place];
        if (square < least) {
          least = square;
          nearest = blocks[b] * WIDTH + place;
        }
        count = score(blocks[b] * WIDTH + place, square, count);
      }
    }
    Arrays.fill(scores, count, count + WIDTH, Float.POSITIVE_INFINITY);
    long wanted =
        cells >= tree.leaves
            ? count
            : Math.ceilDiv((long) cells * Trainer.CELL_RECORDS, BLOCKS * WIDTH);
    scoreLimit = limit(scores, 0, count, wanted, scoreLimit);
    for (int base = 0; base < count; base += WIDTH) {
      for (int bits = Kernel.ACTIVE.under(scores, base, scoreLimit); bits != 0; bits &= bits - 1) {
        int stretch = scored[base + Integer.numberOfTrailingZeros(bits)];
        sink.accept(query, stretch, cellOf[stretch] == nearest);
      }
    }
  }

  /** Appends, for each of a cell's stretches, the squared distance expected of its best row. */
  private int score(int cell, float square, int count) {
    float pull = 2 * cosine * (float) Math.sqrt(square);
    int next = count;
    for (int stretch = firsts[cell]; stretch < firsts[cell + 1]; stretch++) {
      if (radii[stretch] == 0) {
        radii[stretch] = index.cells[cell][(from(stretch) + to(stretch)) / 2].reach();
      }
      scores[next] = square + radii[stretch] * (radii[stretch] - pull);
      scored[next++] = stretch;
    }
    return next;
  }

  /** A finite limit with about the wanted number of values under it. They are padded to a block. */
  static float limit(float[] values, int at, int count, long wanted, float last) {
    return wanted >= count
        ? Float.MAX_VALUE
        : Math.min(
            Float.MAX_VALUE,
            Threshold.find(
                values,
                at,
                Math.ceilDiv(count, WIDTH) * WIDTH,
                (int) wanted,
                last < Float.MAX_VALUE ? last : 1));
  }
}
