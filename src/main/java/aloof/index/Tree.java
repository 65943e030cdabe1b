package aloof.index;

import static aloof.kernel.Layout.LANES;

import aloof.kernel.Kernel;
import aloof.kernel.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sends each row to a leaf through a few levels of nearest centers. It only decides which records
 * share a cell, so nothing here can make an answer wrong.
 */
final class Tree {
  /** A fork has a child for each lane. A leaf has none. */
  static final class Node {
    float[] table = {};
    Node[] children = {};
    float[] center = {};
    int leaf;

    /** The reference of a typical member, and the members' median distance from the center. */
    int member;

    double spread;
  }

  /** Receives the rows of one leaf, as offsets into the routed array. */
  interface Sink {
    void accept(int leaf, int[] offsets, int from, int to);
  }

  final int leaves;

  /** A row for each leaf, then a row of zeros for the cell of wild records. */
  final float[] centers;

  /** The leaves' centers, column-major. */
  final float[] columns;

  final Branches branches;
  final List<Node> leafNodes = new ArrayList<>();
  private final Node root;

  Tree(Layout layout, Node root) {
    this.root = root;
    collect(root, leafNodes);
    leaves = leafNodes.size();
    centers = layout.newRows(leaves + 1);
    for (int leaf = 0; leaf < leaves; leaf++) {
      leafNodes.get(leaf).leaf = leaf;
      System.arraycopy(
          leafNodes.get(leaf).center, 0, centers, leaf * layout.stride(), layout.stride());
    }
    columns = layout.columns(centers, leaves);
    branches = new Branches(layout, root, centers, leaves);
  }

  private static void collect(Node node, List<Node> found) {
    if (node.children.length == 0) {
      found.add(node);
    }
    for (Node child : node.children) {
      collect(child, found);
    }
  }

  /** Routes the first {@code count} rows. */
  void route(Sorter sorter, float[] rows, int count, Sink sink) {
    Arrays.setAll(sorter.offsets, i -> i < count ? i * sorter.stride : 0);
    route(root, sorter, rows, 0, count, sink);
  }

  private static void route(Node node, Sorter sorter, float[] rows, int from, int to, Sink sink) {
    if (node.children.length == 0) {
      sink.accept(node.leaf, sorter.offsets, from, to);
      return;
    }
    int[] edges = sorter.split(node.table, node.children.length, rows, from, to);
    for (int child = 0; child < node.children.length; child++) {
      if (edges[child] < edges[child + 1]) {
        route(node.children[child], sorter, rows, edges[child], edges[child + 1], sink);
      }
    }
  }

  /** Reorders row offsets by their nearest center. For one thread. */
  static final class Sorter {
    final int stride;
    final int[] offsets;
    final int[] picks;
    private final int[] moved;
    private final int[] next = new int[LANES];

    Sorter(int stride, int capacity) {
      this.stride = stride;
      offsets = new int[capacity + Kernel.ROUTED];
      picks = new int[capacity + Kernel.ROUTED * (LANES + 1)];
      moved = new int[capacity];
    }

    void pick(float[] table, float[] rows, int from, int to) {
      for (int at = from; at < to; at += Kernel.ROUTED) {
        Kernel.ACTIVE.route(stride, table, rows, offsets, at, picks);
      }
    }

    /**
     * Groups a range by child, and returns where each child's part starts and the last one ends.
     */
    int[] split(float[] table, int fan, float[] rows, int from, int to) {
      pick(table, rows, from, to);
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
}
