package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A tree's small subtrees and their centers. In a large index, ranking every cell would cost a
 * probe more than its scan, so it ranks only the cells of the nearest branches. Immutable.
 */
public final class Branches {
  private static final int MAX_LEAVES = 32;

  /** A probe takes this many branches, and one more for each cell that it wants. */
  private static final int LEAST_TAKEN = 8;

  private final int stride;

  /** Each branch's first leaf, then the number of leaves. */
  private final int[] starts;

  private final int count;
  private final float[] columns;
  private final int[] ownBlocks;
  private final int[] leafBlocks;

  /** The leaves must have been numbered. */
  Branches(BlockLayout layout, Tree.Node root, float[] leafCenters, int leaves) {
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

  /** For one thread. */
  public final class Finder {
    private final Shortlist nearest = new Shortlist();
    private final float[] squares = new float[ownBlocks.length * WIDTH];
    private final int[] blocks = new int[leafBlocks.length];

    /**
     * The blocks of {@link Tree#columns} in which a row should look for its nearest cells, in
     * rising order. There is at least one.
     */
    public int[] near(float[] rows, int row, long cells) {
      long wanted = LEAST_TAKEN + cells;
      if (2 * wanted >= count) {
        return leafBlocks;
      }
      Kernel.ACTIVE.blockSquares(stride, columns, ownBlocks, rows, row, squares);
      int found = nearest.pick(squares, count, wanted);
      int size = 0;
      for (int i = 0, next = 0; i < found; i++) {
        int branch = nearest.place(i);
        next = Math.max(next, starts[branch] / WIDTH);
        while (next * WIDTH < starts[branch + 1]) {
          blocks[size++] = next++;
        }
      }
      return size == 0 ? leafBlocks : Arrays.copyOf(blocks, size);
    }
  }
}
