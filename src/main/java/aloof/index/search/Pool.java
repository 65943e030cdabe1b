package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Margins;
import aloof.index.build.Shape;
import aloof.index.build.Trainer;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import java.util.Arrays;

/**
 * Decoded rows among which all of one cell's records look for neighbors: its own innermost, and the
 * innermost of the cells that overlap it. Each is held as an offset from that one cell's center,
 * and no row is held twice. For one thread.
 */
final class Pool {
  /** The rows that another cell lends. Its outer ones are rarely anyone's neighbors. */
  static final int LOAN = Trainer.CELL_RECORDS / 8;

  /** Fewer don't pay for finding them. */
  private static final int LEAST_LENDERS = 8;

  /** A lender's center is within this share of the cell's median squared radius. */
  private static final double OVERLAP = 0.65;

  float[] tile = {};

  /** Each row's {@link BlockLayout#coarseness}. */
  float[] coarseness = {};

  int blocks;

  /** How many live rows those have. */
  int rows;

  /** The outermost of the cell's own blocks that are here. */
  int first;

  /** No decoded offset is longer. */
  double reach;

  /** How much farther than a row of the cell itself a row may be from its record. */
  double slack;

  private final Cells cells;
  private final BlockQueue queue;
  private final BlockLayout layout;
  private final Shape shape;
  private final NearCells nearCells;
  private final float[] gap;

  Pool(Index index) {
    cells = index.cells;
    queue = new BlockQueue(index);
    layout = index.layout;
    shape = index.shape;
    nearCells = new NearCells(index);
    gap = layout.newRows(1);
  }

  /** Starts afresh with about this many of a cell's own rows. */
  void fill(int cell, int wanted) {
    start(cell, Math.max(cells.first(cell), cells.inner(cell, wanted)));
  }

  /**
   * Starts afresh with the inner halves of a cell and of the nearest others, until it has about
   * this many rows. That is for more neighbors than a cell has.
   */
  void gather(int cell, int wanted) {
    start(cell, half(cell));
    if (cell == shape.wildCell() || shape.anchors()[cell] != null) {
      return;
    }
    int most = 4 * Math.ceilDiv(wanted, Trainer.CELL_RECORDS) + LEAST_LENDERS;
    long[] near = new long[nearCells.find(shape.centers(), cell * layout.stride(), most)];
    Arrays.setAll(near, i -> Ranked.item(nearCells.square(i), nearCells.cell(i)));
    Arrays.sort(near);
    for (int i = 0; i < near.length && rows < wanted; i++) {
      int lender = Ranked.number(near[i]);
      if (lender != cell && shape.anchors()[lender] == null && half(lender) < cells.end(lender)) {
        take(cell, lender, half(lender));
      }
    }
  }

  private int half(int cell) {
    return (cells.first(cell) + cells.end(cell)) / 2;
  }

  private void start(int cell, int from) {
    blocks = 0;
    rows = 0;
    slack = 0;
    first = from;
    reach = first < cells.end(cell) ? cells.reach(first) : 0;
    add(cell, first);
  }

  /** Adds rows from about this many other cells. */
  void borrow(int cell, int lenders) {
    if (lenders < LEAST_LENDERS || cell == shape.wildCell() || shape.anchors()[cell] != null) {
      return;
    }
    double radius = cells.reach((cells.first(cell) + cells.end(cell)) / 2);
    int found = nearCells.find(shape.centers(), cell * layout.stride(), lenders + 1);
    for (int i = 0; i < Math.min(found, 2 * lenders); i++) {
      int lender = nearCells.cell(i);
      // Cells overlap only in many dimensions. In few, another's inner rows are too far to help.
      if (nearCells.square(i) < OVERLAP * radius * radius
          && lender != cell
          && shape.anchors()[lender] == null) {
        borrow(cell, lender, radius);
      }
    }
  }

  private void borrow(int cell, int lender, double radius) {
    int from = cells.inner(lender, LOAN);
    // A much wider cell would raise the margins of all rows.
    if (from >= 0 && cells.reach(from) <= 2 * radius) {
      take(cell, lender, from);
    }
  }

  /**
   * Rounding the gap between the centers, and then its sum with an offset, each move a row by at
   * most u times the new reach. Its norm is summed afresh, so {@link Margins} holds for its
   * squares.
   */
  private void take(int cell, int lender, int from) {
    int stride = layout.stride();
    float[] centers = shape.centers();
    float square =
        Kernel.ACTIVE.center(stride, centers, lender * stride, centers, cell * stride, gap, 0);
    int start = blocks;
    add(lender, from);
    for (int b = start; b < blocks; b++) {
      Kernel.ACTIVE.move(stride, tile, b * layout.tileFloats(), gap);
    }
    double far =
        (Math.sqrt(square) + cells.reach(from)) * (1 + shape.margins().gamma()) + Margins.TINY;
    reach = Math.max(reach, far);
    slack = Math.max(slack, shape.error(lender, 0) + Margins.position(far));
  }

  private void add(int cell, int from) {
    int needed = blocks + cells.end(cell) - from;
    if (coarseness.length < needed * WIDTH) {
      coarseness = Arrays.copyOf(coarseness, (needed + needed / 2) * WIDTH);
      tile = Arrays.copyOf(tile, (needed + needed / 2) * layout.tileFloats());
    }
    queue.add(from, cells.end(cell) - from);
    for (; blocks < needed; blocks++) {
      Block block = queue.next();
      rows += Integer.bitCount(block.live);
      Kernel.ACTIVE.decode(layout, block.data, block.live, tile, blocks * layout.tileFloats());
      Kernel.ACTIVE.coarseness(layout, block.data, coarseness, blocks * WIDTH);
    }
  }
}
