package aloof.index;

import static aloof.kernel.Kernel.GROUP;
import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import aloof.kernel.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A tree's small subtrees and their centers. In a large index, ranking every cell would cost a
 * probe more than its scan, so it ranks only the cells of the nearest branches. Immutable.
 */
final class Branches {
  private static final int MAX_LEAVES = 32;

  /** With fewer cells than this, ranking them all is cheap and finds better ones. */
  private static final int MIN_CELLS = 8192;

  /** A probe takes this many branches, and one more for each cell that it wants. */
  private static final int LEAST_TAKEN = 32;

  private final int stride;

  /** Each branch's first leaf, then the number of leaves. */
  private final int[] starts;

  private final int count;
  private final float[] columns;
  private final int[] ownBlocks;
  private final int[] leafBlocks;

  /** The leaves must have been numbered. */
  Branches(Layout layout, Tree.Node root, float[] leafCenters, int leaves) {
    stride = layout.stride();
    List<Integer> found = new ArrayList<>();
    collect(root, leaves, found);
    found.add(leaves);
    starts = found.stream().mapToInt(Integer::intValue).toArray();
    count = starts.length - 1;
    float[] centers = layout.newRows(count);
    for (int branch = 0; branch < count; branch++) {
      int size = starts[branch + 1] - starts[branch];
      for (int at = starts[branch] * stride; at < starts[branch + 1] * stride; at++) {
        centers[branch * stride + at % stride] += leafCenters[at] / size;
      }
    }
    columns = layout.columns(centers, count);
    ownBlocks = IntStream.range(0, Math.ceilDiv(count, WIDTH)).toArray();
    leafBlocks = IntStream.range(0, Math.ceilDiv(leaves, WIDTH)).toArray();
  }

  private static void collect(Tree.Node node, int end, List<Integer> starts) {
    if (end - firstLeaf(node) <= MAX_LEAVES) {
      starts.add(firstLeaf(node));
      return;
    }
    for (int child = 0; child < node.children.length; child++) {
      boolean last = child + 1 == node.children.length;
      collect(node.children[child], last ? end : firstLeaf(node.children[child + 1]), starts);
    }
  }

  private static int firstLeaf(Tree.Node node) {
    return node.children.length == 0 ? node.leaf : firstLeaf(node.children[0]);
  }

  /**
   * The blocks of {@link Tree#columns} in which a group of queries should look for their nearest
   * cells, in rising order.
   *
   * @param scratch has room for a group's squares to all leaves
   */
  int[] near(Queries queries, int first, long cells, float[] scratch) {
    long wanted = LEAST_TAKEN + cells;
    if (starts[count] < MIN_CELLS || wanted * GROUP >= count) {
      return leafBlocks;
    }
    Kernel.ACTIVE.groupSquares(stride, columns, ownBlocks, queries.rows, first, scratch);
    int padded = ownBlocks.length * WIDTH;
    BitSet blocks = new BitSet();
    float limit = 1;
    for (int at = 0; at < Math.min(GROUP, queries.count - first) * padded; at += padded) {
      Arrays.fill(scratch, at + count, at + padded, Float.POSITIVE_INFINITY);
      limit = Stretches.limit(scratch, at, count, wanted, limit);
      for (int base = 0; base < padded; base += WIDTH) {
        for (int bits = Kernel.ACTIVE.under(scratch, at + base, limit);
            bits != 0;
            bits &= bits - 1) {
          int branch = base + Integer.numberOfTrailingZeros(bits);
          blocks.set(starts[branch] / WIDTH, Math.ceilDiv(starts[branch + 1], WIDTH));
        }
      }
    }
    return blocks.stream().toArray();
  }
}
