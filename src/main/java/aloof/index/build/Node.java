package aloof.index.build;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link Tree}. A fork sends a row to the child with the nearest center, and has at
 * most one for each lane. A leaf has none, and is a cell. Immutable.
 *
 * @param anchor see {@link Shape#anchors}
 */
record Node(float[] center, double @Nullable [] anchor, List<Node> children, int leaves) {
  static Node leaf(float[] center, double @Nullable [] anchor) {
    return new Node(center, anchor, List.of(), 1);
  }

  /** An only child takes the fork's place. */
  static Node fork(float[] center, List<Node> children) {
    return children.size() == 1
        ? children.getFirst()
        : new Node(center, null, children, children.stream().mapToInt(Node::leaves).sum());
  }

  int depth() {
    return leaves == 1 ? 0 : 1 + children.stream().mapToInt(Node::depth).max().orElseThrow();
  }

  /**
   * The same with other nodes, or none, in place of some leaves.
   *
   * @param first the number of this node's first leaf
   */
  Optional<Node> replacing(NavigableMap<Integer, Optional<Node>> byLeaf, int first) {
    if (byLeaf.subMap(first, first + leaves).isEmpty()) {
      return Optional.of(this);
    }
    if (leaves == 1) {
      return Objects.requireNonNull(byLeaf.get(first));
    }
    List<Node> kept = new ArrayList<>();
    int next = first;
    for (Node child : children) {
      child.replacing(byLeaf, next).ifPresent(kept::add);
      next += child.leaves;
    }
    return kept.isEmpty() ? Optional.empty() : Optional.of(fork(centerFor(kept), kept));
  }

  /**
   * A fork follows its cells, or it would come to cut through the groups that arrive. But only in
   * long steps, so that few rows' ways through the tree change.
   */
  private float[] centerFor(List<Node> nodes) {
    float[] mean = mean(nodes);
    double spread = nodes.stream().mapToDouble(node -> square(node.center, center)).sum();
    return square(mean, center) > 0.1 * spread / nodes.size() ? mean : center;
  }

  private static double square(float[] a, float[] b) {
    return IntStream.range(0, a.length).mapToDouble(f -> Math.pow(a[f] - b[f], 2)).sum();
  }

  /** Of their centers, weighted by their leaves. */
  private static float[] mean(List<Node> nodes) {
    double[] sums = new double[nodes.getFirst().center.length];
    int leaves = 0;
    for (Node node : nodes) {
      leaves += node.leaves;
      for (int f = 0; f < sums.length; f++) {
        sums[f] += (double) node.leaves * node.center[f];
      }
    }
    float[] mean = new float[sums.length];
    for (int f = 0; f < sums.length; f++) {
      mean[f] = (float) (sums[f] / leaves);
    }
    return mean;
  }

  /** The largest subtrees that have at most this many leaves, in order. */
  List<Node> subtrees(int mostLeaves) {
    List<Node> found = new ArrayList<>();
    collect(mostLeaves, found);
    return found;
  }

  private void collect(int mostLeaves, List<Node> found) {
    if (leaves <= mostLeaves) {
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
      firsts[i + 1] = firsts[i] + subtrees.get(i).leaves;
    }
    return firsts;
  }

  void write(ArrayWriter out) {
    out.floats(center).doubles(anchor == null ? new double[0] : anchor).number(children.size());
    children.forEach(child -> child.write(out));
  }

  static Node read(ArrayReader in) {
    float[] center = in.floats();
    double[] anchor = in.doubles();
    List<Node> children = new ArrayList<>();
    for (int left = in.number(); left > 0; left--) {
      children.add(read(in));
    }
    return children.isEmpty()
        ? leaf(center, anchor.length == 0 ? null : anchor)
        : fork(center, children);
  }
}
