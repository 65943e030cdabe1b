package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@code WIDTH} encoded records of one cell, in the {@link BlockLayout}. Immutable.
 *
 * @param live a bit for each row that holds a record
 * @param reach no record is farther than this from the cell's center
 * @param error no record is farther than this from its decoded position
 * @param twins for a row that stands for several equal records, all their references; null if the
 *     block has no such row
 */
public record Block(
    int[] data, int live, float reach, float error, int @Nullable [] @Nullable [] twins) {
  /** The first of a cell's innermost blocks that hold this many rows, or -1 if it has too few. */
  public static int inner(Block[] cell, int rows) {
    for (int b = cell.length - 1, found = 0; b >= 0; b--) {
      found += Integer.bitCount(cell[b].live);
      if (found >= rows) {
        return b;
      }
    }
    return -1;
  }

  /**
   * Sums a word of each cache line. Java has no prefetch, and this tight loop has many misses in
   * flight at once, where the kernel's long loops have few.
   */
  public static int touch(Block[] blocks, int from, int to) {
    int sum = 0;
    for (int b = from; b < to; b++) {
      int[] data = blocks[b].data;
      for (int at = 0; at < data.length; at += 16) {
        sum += data[at];
      }
    }
    return sum;
  }

  public int ref(BlockLayout layout, int row) {
    int[] group = twins == null ? null : twins[row];
    return group == null ? data[layout.refField() * WIDTH + row] : group[0];
  }

  /** The references of all records that a row stands for. */
  public int[] refs(BlockLayout layout, int row) {
    int[] group = twins == null ? null : twins[row];
    return group == null ? new int[] {ref(layout, row)} : group;
  }

  /** No row has a larger squared norm, since they are in falling order. */
  public float mostNorm(BlockLayout layout) {
    return layout.norm(data, 0);
  }

  /** No live row has a smaller squared norm. */
  public float leastNorm(BlockLayout layout) {
    return layout.norm(data, 31 - Integer.numberOfLeadingZeros(live));
  }

  public int copies(int row) {
    int[] group = twins == null ? null : twins[row];
    return group == null ? 1 : group.length;
  }

  public int records() {
    int records = 0;
    for (int bits = twins == null ? 0 : live; bits != 0; bits &= bits - 1) {
      records += copies(Integer.numberOfTrailingZeros(bits)) - 1;
    }
    return records + Integer.bitCount(live);
  }

  /** This block without some records. */
  public Block without(BlockLayout layout, BitSet dead) {
    int left = live;
    int @Nullable [] @Nullable [] groups = twins == null ? null : twins.clone();
    for (int bits = live; bits != 0; bits &= bits - 1) {
      int row = Integer.numberOfTrailingZeros(bits);
      int[] group = groups == null ? null : groups[row];
      if (groups != null && group != null) {
        int[] alive = Arrays.stream(group).filter(ref -> !dead.get(ref)).toArray();
        groups[row] = alive;
        left &= alive.length == 0 ? ~(1 << row) : -1;
      } else if (dead.get(data[layout.refField() * WIDTH + row])) {
        left &= ~(1 << row);
      }
    }
    return new Block(data, left, reach, error, groups);
  }
}
