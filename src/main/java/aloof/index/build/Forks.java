package aloof.index.build;

import static aloof.kernel.Tables.ROWS;

/**
 * The cuts that have ordered the tiles of a {@link Boxes}. Queries that they lead to nearby tiles
 * look at the same memory. Different threads may add the cuts of different ranges.
 */
public final class Forks {
  /** By the tile after a cut: its feature, its border, and the cuts of its two sides. */
  private final int[] forks;

  Forks(int rows) {
    // The root is the later side of a cut before the first tile.
    forks = new int[4 * (Math.ceilDiv(rows, ROWS) + 1)];
  }

  /** Notes the cut of a range of rows, after that of every range around it. */
  void add(int from, int cut, int to, int feature, int border) {
    forks[4 * (cut / ROWS)] = feature;
    forks[4 * (cut / ROWS) + 1] = border;
    // Of the two cuts that bound the range, only the younger still lacks this side.
    int later = 4 * (from / ROWS) + 3;
    forks[forks[later] == 0 ? later : 4 * (to / ROWS) + 2] = cut / ROWS;
  }

  /** The tile that a row would be in, or one beside it. */
  public int tile(Grid grid, float[] rows, int row) {
    int tile = 0;
    for (int cut = forks[3]; cut != 0; ) {
      int feature = forks[4 * cut];
      boolean later = grid.bin(feature, rows[row + feature]) > forks[4 * cut + 1];
      tile = later ? cut : tile;
      cut = forks[4 * cut + (later ? 3 : 2)];
    }
    return tile;
  }
}
