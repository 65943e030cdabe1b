package aloof.index.build;

import static aloof.kernel.BlockLayout.LANES;

import aloof.kernel.BlockLayout;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends each row to a leaf through a few levels of nearest centers. It only decides which records
 * share a cell, so nothing here can make an answer wrong.
 */
public final class Tree {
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

  /** A bough's tables, centers and waiting rows should fit a core's own cache together. */
  private static final int BOUGH_FLOATS = 512 * 40;

  public final int leaves;

  /** A row for each leaf, then a row of zeros for the cell of wild records. */
  public final float[] centers;

  /** The leaves' centers, column-major. */
  public final float[] columns;

  public final Branches branches;
  final List<Node> leafNodes = new ArrayList<>();

  /** Leads to the boughs, the largest subtrees that are small enough. */
  final Router trunk;

  /** Each leads on to its leaves. */
  final List<Router> boughs;

  Tree(BlockLayout layout, Node root) {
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
    int most = Math.max(LANES, BOUGH_FLOATS / layout.stride());
    trunk = new Router(root, node -> leaves(node) <= most);
    boughs =
        trunk.ends.stream().map(top -> new Router(top, node -> node.children.length == 0)).toList();
  }

  private static int leaves(Node node) {
    int leaves = 0;
    for (Node child : node.children) {
      leaves += leaves(child);
    }
    return Math.max(1, leaves);
  }

  private static void collect(Node node, List<Node> found) {
    if (node.children.length == 0) {
      found.add(node);
    }
    for (Node child : node.children) {
      collect(child, found);
    }
  }
}
