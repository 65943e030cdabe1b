package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.CellBoxes;
import aloof.index.build.Grid;
import aloof.kernel.Kernel;
import aloof.task.Scheduler;
import java.util.Arrays;

/**
 * Finds each cell's box around the rows that a fringe leaves there. As with the fringe's own rows,
 * each record is within the fringe's error of a position in the box. For one thread.
 */
final class CoreSurvey {
  /** The cells between two chances to be cancelled. */
  private static final int PORTION = 256;

  private final Index index;
  private final Grid grid;
  private final float radius;
  private final double coarsest;
  private final BlockQueue queue;
  private final float[] tile;
  private final float[] least;
  private final float[] most;
  private final CellBoxes boxes;

  /** For a fringe of this grid, radius and error. */
  CoreSurvey(Index index, Grid grid, float radius, float error) {
    this.index = index;
    this.grid = grid;
    this.radius = radius;
    coarsest = Slots.coarsest(radius, error);
    queue = new BlockQueue(index);
    tile = new float[index.layout.tileFloats()];
    least = new float[index.layout.features()];
    most = new float[least.length];
    boxes = new CellBoxes(index.shape.leaves(), least.length);
  }

  /** Takes a bit for each of each block's rows that count. */
  CellBoxes run(int[] rows, Scheduler scheduler) {
    int leaves = index.shape.leaves();
    for (int first = 0; first < leaves; first += PORTION) {
      int from = first;
      scheduler.parallel(1, _ -> survey(from, Math.min(leaves, from + PORTION), rows));
    }
    return boxes;
  }

  private void survey(int from, int to, int[] rows) {
    for (int b = index.cells.first(from); b < index.cells.first(to); b++) {
      queue.add(b, rows[b] == 0 ? 0 : 1);
    }
    for (int cell = from; cell < to; cell++) {
      survey(cell, rows);
    }
  }

  private void survey(int cell, int[] rows) {
    Arrays.fill(least, Float.POSITIVE_INFINITY);
    Arrays.fill(most, Float.NEGATIVE_INFINITY);
    float reach = -1;
    float margin = 0;
    for (int b = index.cells.first(cell); b < index.cells.end(cell); b++) {
      if (rows[b] != 0) {
        Block block = queue.next();
        widen(block, rows[b]);
        reach = Math.max(reach, block.reach);
        // With this margin the box holds the records themselves.
        margin = Math.max(margin, block.error > coarsest ? block.error : 0);
      }
    }
    if (reach < 0) {
      return;
    }
    if (!Outskirts.isPrecise(index.shape, cell, reach, radius)) {
      boxes.open(cell);
      return;
    }
    for (int f = 0; f < least.length; f++) {
      float center = index.shape.centers()[cell * index.layout.stride() + f];
      least[f] = Math.nextDown(center + least[f] - margin);
      most[f] = Math.nextUp(center + most[f] + margin);
    }
    boxes.set(cell, grid, least, most);
  }

  /** The outermost blocks come first, so few later rows lie outside. */
  private void widen(Block block, int rows) {
    Kernel.ACTIVE.decode(index.layout, block.data, -1, tile, 0);
    for (int f = 0; f < least.length; f++) {
      int at = f * WIDTH;
      int outside = Kernel.ACTIVE.under(tile, at, least[f]) | ~Kernel.ACTIVE.under(tile, at, Math.nextUp(most[f]));
      for (int bits = outside & rows; bits != 0; bits &= bits - 1) {
        float value = tile[at + Integer.numberOfTrailingZeros(bits)];
        least[f] = Math.min(least[f], value);
        most[f] = Math.max(most[f], value);
      }
    }
  }
}
