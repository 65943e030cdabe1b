package aloof.index.build;

import java.util.ArrayList;
import java.util.List;

/**
 * A part of a {@link Tree} while it is grown. A fork has a child for each lane. A leaf has none.
 */
final class Node {
  float[] table = {};
  Node[] children = {};
  float[] center = {};

  /** The reference of a typical member, and the members' median distance from the center. */
  int member;

  double spread;

  int leaves() {
    int leaves = 0;
    for (Node child : children) {
      leaves += child.leaves();
    }
    return Math.max(1, leaves);
  }

  /** The largest subtrees that have at most this many leaves, in order. */
  List<Node> subtrees(int mostLeaves) {
    List<Node> found = new ArrayList<>();
    collect(mostLeaves, found);
    return found;
  }

  private void collect(int mostLeaves, List<Node> found) {
    if (leaves() <= mostLeaves) {
      found.add(this);
      return;
    }
    for (Node child : children) {
      child.collect(mostLeaves, found);
    }
  }

  /** How many leaves come before each of some subtrees, then the number of all. */
  static int[] firstLeaves(List<Node> subtrees) {
    int[] firsts = new int[subtrees.size() + 1];
    for (int i = 0; i < subtrees.size(); i++) {
      firsts[i + 1] = firsts[i] + subtrees.get(i).leaves();
    }
    return firsts;
  }
}
