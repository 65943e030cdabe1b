package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.BlockLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoded rows of some cells, in row-major blocks that all workers fill together. */
final class Staging {
  /** A chain, because a list for each cell would have the collector scan them all at each pause. */
  private record Link(int[] block, @Nullable Link earlier) {}

  private static final int[] NONE = {};

  private final BlockLayout layout;
  private final int[] counts;
  private final int[][] open;
  private final @Nullable Link[] newest;

  /** Keeps the compiler from dropping the reads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  Staging(BlockLayout layout, int cells) {
    this.layout = layout;
    counts = new int[cells];
    open = new int[cells][0];
    newest = new Link[cells];
  }

  /** Adds each cell's number of rows, which follow one another. */
  synchronized void add(int[] rows, int[] added) {
    int fields = layout.fields();
    // A short loop has many cache misses in flight. The copying would wait for each in turn.
    int sum = 0;
    for (int cell = 0; cell < counts.length; cell++) {
      int[] block = open[cell];
      int at = counts[cell] % WIDTH * fields;
      sum += at == 0 ? 0 : block[at];
    }
    touched = sum;
    for (int cell = 0, from = 0; cell < counts.length; cell++) {
      for (int left = added[cell], step; left > 0; left -= step) {
        int row = counts[cell] % WIDTH;
        if (row == 0) {
          open[cell] = layout.newBlock();
          newest[cell] = new Link(open[cell], newest[cell]);
        }
        step = Math.min(left, WIDTH - row);
        System.arraycopy(rows, from, open[cell], row * fields, step * fields);
        from += step * fields;
        counts[cell] += step;
      }
    }
  }

  /** Gives up a cell's blocks, of which only the last may be part-filled, and empties it. */
  synchronized List<CellPacker.Staged> take(int cell) {
    List<CellPacker.Staged> blocks = new ArrayList<>();
    int size = (counts[cell] - 1) % WIDTH + 1;
    for (Link link = newest[cell]; link != null; link = link.earlier, size = WIDTH) {
      blocks.add(new CellPacker.Staged(link.block, size));
    }
    newest[cell] = null;
    open[cell] = NONE;
    counts[cell] = 0;
    return blocks.reversed();
  }
}
