package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;

import aloof.index.build.Threshold;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;

/**
 * Probes a stretch in which many rows may be within the visitors' radii. It measures the whole
 * stretch first, and then offers each visitor only its best rows. For one thread.
 */
final class StretchProbe {
  private final BlockLayout layout;
  private final CellQueries visitors;
  private final float[] tile;
  private final float[] squares = new float[GROUP * Stretches.BLOCKS * WIDTH];
  private final float[] noLimits = new float[GROUP];
  private final int[] places = new int[Stretches.BLOCKS * WIDTH];

  StretchProbe(BlockLayout layout, CellQueries visitors) {
    this.layout = layout;
    this.visitors = visitors;
    tile = new float[Stretches.BLOCKS * layout.tileFloats()];
  }

  /** Returns how many rows it offered. */
  int harvest(int cell, Block[] blocks, int count) {
    int rows = count * WIDTH;
    int found = 0;
    if (visitors.count < Scanner.TILE_VISITORS) {
      for (int v = 0; v < visitors.count; v++) {
        measureAlone(blocks, count, v);
        found += offer(cell, blocks, v, 0, rows);
      }
      return found;
    }
    for (int b = 0; b < count; b++) {
      Block block = blocks[b];
      Kernel.ACTIVE.decode(layout, block.data, block.live, tile, b * layout.tileFloats());
    }
    for (int v = 0; v < visitors.count; v += GROUP) {
      Kernel.ACTIVE.scan(
          layout.stride(), tile, count, visitors.centered, visitors.norms, v, noLimits, squares);
      for (int j = 0; j < Math.min(GROUP, visitors.count - v); j++) {
        found += offer(cell, blocks, v + j, j * rows, rows);
      }
    }
    return found;
  }

  private void measureAlone(Block[] blocks, int count, int v) {
    for (int b = 0; b < count; b++) {
      Block block = blocks[b];
      Kernel.ACTIVE.scanOne(
          layout,
          block.data,
          -1,
          visitors.centered,
          v * layout.stride(),
          visitors.norms[v],
          squares,
          b * WIDTH);
      for (int dead = ~block.live & BlockLayout.ALL_ROWS; dead != 0; dead &= dead - 1) {
        squares[b * WIDTH + Integer.numberOfTrailingZeros(dead)] = Float.POSITIVE_INFINITY;
      }
    }
  }

  /** Dead rows have infinite squares, so they are under no limit. */
  private int offer(int cell, Block[] blocks, int v, int at, int rows) {
    Nearest best = visitors.nearest(v);
    float limit = (float) (visitors.radii[v] * visitors.radii[v]);
    if (Kernel.ACTIVE.countUnder(squares, at, rows, limit) > best.k + best.k / 2) {
      limit = Math.min(limit, Threshold.find(squares, at, rows, best.k, squares[at + rows / 2]));
    }
    int found = Kernel.ACTIVE.placesUnder(squares, at, rows, limit, places);
    if (found > 0) {
      synchronized (best) {
        for (int i = 0; i < found; i++) {
          int place = places[i];
          visitors.offer(v, best, cell, blocks[place / WIDTH], place % WIDTH, squares[at + place]);
        }
        visitors.shrink(v, best);
      }
    }
    return found;
  }
}
