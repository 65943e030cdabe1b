package aloof.solve.protocol;

import aloof.model.Squares;
import com.google.common.primitives.Doubles;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A growing k-d tree that finds the member of a tight group nearest a point, in a few microseconds
 * among a million. It may miss one, which costs a disclosure and never a wrong bound. Only one
 * thread may add, and none may search meanwhile.
 */
public final class NearPoints {
  /** A point's place in the order of adding, and its defining squared distance. */
  public record Found(int place, double square) {}

  private static final int LEAF = 24;

  private static final class Node {
    double[][] points = new double[LEAF][];
    int[] places = new int[LEAF];
    int size;

    // Once it is split, the points over the threshold in this feature are on the high side.
    int feature;
    double threshold;
    @Nullable Node low;
    @Nullable Node high;

    Node side(double[] point) {
      return Objects.requireNonNull(point[feature] > threshold ? high : low);
    }

    void add(double[] point, int place) {
      if (size == places.length) {
        points = Arrays.copyOf(points, 2 * size);
        places = Arrays.copyOf(places, 2 * size);
      }
      points[size] = point;
      places[size++] = place;
    }
  }

  /**
   * A group's spread, from a member's nearest squares: three times as far as those in its reach.
   */
  public static double spread(double[] squares, double reach) {
    double[] inside = Squares.within(squares, reach * reach, squares.length);
    return inside.length == 0 ? reach : 3 * Math.sqrt(inside[inside.length - 1]);
  }

  private final Node root = new Node();
  private int size;

  public int size() {
    return size;
  }

  /** The point is kept, not copied. */
  public void add(double[] point) {
    Node node = root;
    while (node.low != null) {
      node = node.side(point);
    }
    node.add(point, size++);
    if (node.size == node.places.length) {
      split(node);
    }
  }

  /** At the mean of the widest feature. A leaf of equal points only grows. */
  private static void split(Node node) {
    int features = node.points[0].length;
    double[] sums = new double[features];
    double[] squares = new double[features];
    for (double[] point : node.points) {
      for (int f = 0; f < features; f++) {
        double offset = point[f] - node.points[0][f];
        sums[f] += offset;
        squares[f] += offset * offset;
      }
    }
    Arrays.setAll(squares, f -> squares[f] - sums[f] * sums[f] / node.size);
    node.feature = Doubles.indexOf(squares, Doubles.max(squares));
    node.threshold = node.points[0][node.feature] + sums[node.feature] / node.size;
    Node low = new Node();
    Node high = new Node();
    for (int i = 0; i < node.size; i++) {
      (node.points[i][node.feature] > node.threshold ? high : low)
          .add(node.points[i], node.places[i]);
    }
    if (low.size > 0 && high.size > 0) {
      node.low = low;
      node.high = high;
      node.points = new double[0][];
      node.size = 0;
    }
  }

  /**
   * About the nearest point at under this distance. It crosses a plane only where the offset in
   * that one feature is no larger than is usual for the distance, or for the {@code spread} of the
   * point's group if that is less. A miss then takes a tenth as long.
   */
  public @Nullable Found nearest(double[] point, double reach, double spread) {
    Found best = null;
    double limit = reach * reach;
    Deque<Node> crossings = new ArrayDeque<>();
    for (Node node = root; node != null && limit > 0; ) {
      while (node.low != null) {
        crossings.push(node);
        node = node.side(point);
      }
      for (int i = 0; i < node.size; i++) {
        double square = squareUnder(point, node.points[i], limit);
        if (square < limit) {
          limit = square;
          best = new Found(node.places[i], square);
        }
      }
      node = null;
      while (node == null && !crossings.isEmpty()) {
        Node plane = crossings.pop();
        double gap = point[plane.feature] - plane.threshold;
        if (gap * gap * point.length <= Math.min(limit, spread * spread)) {
          node = gap > 0 ? plane.low : plane.high;
        }
      }
    }
    return best;
  }

  /** The defining squared distance, or a part of it that has reached the limit. */
  private static double squareUnder(double[] p, double[] q, double limit) {
    double sum = 0;
    for (int f = 0; f < p.length && sum < limit; f++) {
      sum += (p[f] - q[f]) * (p[f] - q[f]);
    }
    return sum;
  }
}
