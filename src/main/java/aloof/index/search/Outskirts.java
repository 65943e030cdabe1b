package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Margins;
import aloof.kernel.BlockLayout;
import aloof.task.Scheduler;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Takes the rows that lie beyond a radius out of an index's blocks. Twins stay where they are, and
 * so do rows whose positions float32 can't hold. For one thread.
 */
final class Outskirts {
  /** A taken row's position is rounded by at most this share of the radius. */
  static final double ROUNDING = 0x1p-12;

  /** The cells between two chances to be cancelled. */
  private static final int PORTION = 2048;

  /** For each block, a bit for each row that has been taken. */
  final int[] taken;

  /** For each block that has lost any, the reach of its other live rows. */
  final float[] reaches;

  private final Index index;
  private final Cells cells;
  private final BlockLayout layout;
  private final float radius;
  private final IntStream.Builder slots = IntStream.builder();
  private int room;

  /** It takes at most so many rows. */
  Outskirts(Index index, float radius, int room) {
    this.index = index;
    this.radius = radius;
    this.room = room;
    cells = index.cells;
    layout = index.layout;
    taken = new int[cells.blockCount()];
    reaches = new float[taken.length];
  }

  /** Takes from some blocks, once, and returns the rows' slots in order. */
  int[] take(IntPredicate chosen, Scheduler scheduler) {
    int leaves = index.shape.leaves();
    for (int first = 0; first < leaves; first += PORTION) {
      int from = first;
      scheduler.parallel(1, _ -> take(from, Math.min(leaves, from + PORTION), chosen));
    }
    return slots.build().toArray();
  }

  private void take(int from, int to, IntPredicate chosen) {
    BlockQueue queue = new BlockQueue(index);
    IntStream.Builder outer = IntStream.builder();
    for (int cell = from; cell < to; cell++) {
      double length = layout.length(index.shape.centers(), cell);
      for (int b = cells.first(cell); b < cells.end(cell) && cells.reach(b) > radius; b++) {
        if (index.shape.anchors()[cell] == null
            && Margins.position(length + cells.reach(b)) <= ROUNDING * radius
            && chosen.test(b)) {
          outer.add(b);
          queue.add(b, 1);
        }
      }
    }
    for (int number : outer.build().toArray()) {
      take(number, queue.next());
    }
  }

  private void take(int number, Block block) {
    for (int bits = block.live & ~cells.twinRows(number); bits != 0 && room > 0; bits &= bits - 1) {
      int row = Integer.numberOfTrailingZeros(bits);
      if (layout.norm(block.data, row) > radius * radius) {
        taken[number] |= 1 << row;
        slots.add(number * WIDTH + row);
        room--;
      }
    }
    int staying = block.live & ~taken[number];
    float coarsest = 0;
    for (int bits = staying; bits != 0; bits &= bits - 1) {
      float own = layout.coarseness(block.data, Integer.numberOfTrailingZeros(bits));
      coarsest = own > coarsest ? own : coarsest;
    }
    // The rows' norms fall.
    float norm = staying == 0 ? 0 : layout.norm(block.data, Integer.numberOfTrailingZeros(staying));
    reaches[number] = index.shape.reach(cells.cellOf(number), norm, coarsest);
  }
}
