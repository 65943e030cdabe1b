package aloof.index.build;

import static aloof.kernel.Tables.BINS;
import static aloof.kernel.Tables.ROWS;

import java.util.Arrays;

/** For each cell, a box of bins around some of its rows. For one thread, until it is complete. */
public final class CellBoxes {
  /** Of the boxes' corners. */
  public final Grid.Ranges ranges;

  private final int cells;
  private final int features;
  private final byte[][] lows;
  private final byte[][] highs;

  /** All are empty. */
  public CellBoxes(int cells, int features) {
    this.cells = cells;
    this.features = features;
    ranges = Grid.Ranges.empty(features);
    lows = new byte[cells][features];
    highs = new byte[cells][features];
    Arrays.stream(lows).forEach(bins -> Arrays.fill(bins, (byte) BINS));
  }

  public void set(int cell, Grid grid, float[] least, float[] most) {
    grid.encode(least, lows[cell], 0, ranges);
    grid.encode(most, highs[cell], 0, ranges);
  }

  /** Every query lies in such a box. */
  public void open(int cell) {
    Arrays.fill(lows[cell], (byte) 0);
    Arrays.fill(highs[cell], (byte) (BINS - 1));
  }

  /** Has a box take in one of others, whose ranges then count too. */
  public void add(int cell, CellBoxes others, int other) {
    if (others.lows[other][0] < BINS) {
      Boxes.widen(others.lows[other], 0, lows[cell], highs[cell]);
      Boxes.widen(others.highs[other], 0, lows[cell], highs[cell]);
    }
  }

  /** A box around each {@code ROWS} of these. */
  public CellBoxes coarser() {
    CellBoxes all = new CellBoxes(Math.ceilDiv(cells, ROWS), features);
    for (int cell = 0; cell < cells; cell++) {
      all.add(cell / ROWS, this, cell);
    }
    return all;
  }

  /** A {@linkplain aloof.kernel.Tables head} for each {@code ROWS} of them, without middles. */
  public byte[][] heads() {
    byte[][] heads = new byte[Math.ceilDiv(cells, ROWS)][2 * features * ROWS];
    for (int cell = 0; cell < cells; cell++) {
      for (int f = 0; f < features; f++) {
        heads[cell / ROWS][f * ROWS + cell % ROWS] = lows[cell][f];
        heads[cell / ROWS][(features + f) * ROWS + cell % ROWS] = highs[cell][f];
      }
    }
    return heads;
  }
}
