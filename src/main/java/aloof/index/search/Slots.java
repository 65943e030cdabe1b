package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Boxes;
import aloof.index.build.Shape;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import java.util.function.ObjIntConsumer;

/**
 * Some single records of an index, in the order of their slots, for a fringe to copy.
 *
 * @param coarsest a row with a larger error takes its position from the stored values
 */
record Slots(Index index, int[] slots, double coarsest) implements Boxes.Source {
  /**
   * For a fringe of this radius and error. A position is a decoded offset plus its center, or the
   * stored values. Either is rounded once, by no more than the {@link Outskirts} allow.
   */
  static Slots of(Index index, int[] slots, float radius, float error) {
    return new Slots(index, slots, error - rounding(radius));
  }

  /** How far that rounding moves a position at most. */
  static double rounding(float radius) {
    return 1.5 * Outskirts.ROUNDING * radius;
  }

  @Override
  public int count() {
    return slots.length;
  }

  private void forEach(int from, int to, ObjIntConsumer<Block> each) {
    BlockQueue queue = new BlockQueue(index);
    for (int i = from; i < to; i++) {
      if (startsBlock(i, from)) {
        queue.add(slots[i] / WIDTH, 1);
      }
    }
    Block block = new Block(index.layout);
    for (int i = from; i < to; i++) {
      if (startsBlock(i, from)) {
        queue.next(block);
      }
      each.accept(block, i);
    }
  }

  private boolean startsBlock(int i, int from) {
    return i == from || slots[i] / WIDTH != slots[i - 1] / WIDTH;
  }

  @Override
  public void blocks(int from, int to, Boxes.InBlock each) {
    forEach(
        from,
        to,
        (block, i) -> each.accept(i, index.cellOf(slots[i]), block.data, slots[i] % WIDTH));
  }

  @Override
  public void positions(int from, int to, Boxes.Position each) {
    Shape shape = index.shape;
    BlockLayout layout = index.layout;
    float[] tile = new float[layout.tileFloats()];
    float[] values = new float[layout.features()];
    int[] coarse = new int[2 * (to - from)];
    int[] count = {0};
    forEach(
        from,
        to,
        (block, i) -> {
          int cell = index.cellOf(slots[i]);
          int row = slots[i] % WIDTH;
          if (startsBlock(i, from)) {
            Kernel.ACTIVE.decode(layout, block.data, -1, tile, 0);
          }
          if (shape.error(cell, block.data, row) > coarsest) {
            index.expect(block.ref(row, 0));
            coarse[count[0]++] = i;
            coarse[count[0]++] = block.ref(row, 0);
            return;
          }
          float[] centers = shape.centers();
          for (int f = 0, center = cell * layout.stride(); f < values.length; f++) {
            values[f] = centers[center + f] + tile[f * WIDTH + row];
          }
          each.accept(i, values, false);
        });
    for (int at = 0; at < count[0]; at += 2) {
      double[] point = shape.frame().precise(index.point(coarse[at + 1]));
      for (int f = 0; f < values.length; f++) {
        values[f] = (float) point[f];
      }
      each.accept(coarse[at], values, true);
    }
  }
}
