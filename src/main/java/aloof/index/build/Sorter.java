package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import aloof.kernel.Kernel;
import java.util.Arrays;

/** Reorders row offsets by their nearest center. For one thread. */
final class Sorter {
  final int[] offsets;
  private final int stride;
  private final int[] picks;
  private final int[] moved;
  private final int[] next = new int[LANES];

  Sorter(int stride, int capacity) {
    this.stride = stride;
    offsets = new int[capacity + Kernel.ROUTED];
    picks = new int[capacity + Kernel.ROUTED * (LANES + 1)];
    moved = new int[capacity];
  }

  /** Starts again with the first rows, in order. */
  void reset(int count) {
    for (int r = 0; r < count; r++) {
      offsets[r] = r * stride;
    }
    // The kernel reads a whole group, and old offsets may belong to a longer array.
    Arrays.fill(offsets, count, count + Kernel.ROUTED, 0);
  }

  /** Groups a range by child, and returns where each child's part starts and the last one ends. */
  int[] split(float[] tables, int table, int fan, float[] rows, int from, int to) {
    for (int at = from; at < to; at += Kernel.ROUTED) {
      Kernel.ACTIVE.route(stride, tables, table, fan, rows, offsets, at, picks);
    }
    int[] edges = new int[fan + 1];
    for (int i = from; i < to; i++) {
      picks[i] = Math.min(picks[i], fan - 1);
      edges[picks[i] + 1]++;
    }
    edges[0] = from;
    for (int child = 0; child < fan; child++) {
      next[child] = edges[child];
      edges[child + 1] += edges[child];
    }
    for (int i = from; i < to; i++) {
      moved[next[picks[i]]++] = offsets[i];
    }
    System.arraycopy(moved, from, offsets, from, to - from);
    return edges;
  }
}
