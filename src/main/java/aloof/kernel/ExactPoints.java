package aloof.kernel;

import static aloof.kernel.Kernel.EXACT_WIDTH;

import java.util.ArrayList;
import java.util.List;

/**
 * A growing list of float64 points, for measuring many defining distances at once. Only one thread
 * may add.
 */
public final class ExactPoints {
  /** Receives a point's place in the list and its squared distance. */
  public interface Visitor {
    void visit(int place, double square);
  }

  private final List<double[]> blocks = new ArrayList<>();
  private int size;

  public int size() {
    return size;
  }

  public void add(double[] point) {
    if (size % EXACT_WIDTH == 0) {
      blocks.add(new double[point.length * EXACT_WIDTH]);
    }
    for (int f = 0; f < point.length; f++) {
      blocks.getLast()[f * EXACT_WIDTH + size % EXACT_WIDTH] = point[f];
    }
    size++;
  }

  /**
   * Visits the points from place {@code from} on whose squared distance is at or under the limit.
   */
  public void within(double[] point, int from, double limit, Visitor visitor) {
    double[] squares = new double[EXACT_WIDTH];
    for (int first = from / EXACT_WIDTH * EXACT_WIDTH; first < size; first += EXACT_WIDTH) {
      Kernel.ACTIVE.exactSquares(blocks.get(first / EXACT_WIDTH), point, squares);
      for (int place = Math.max(from, first), end = Math.min(size, first + EXACT_WIDTH);
          place < end;
          place++) {
        if (squares[place - first] <= limit) {
          visitor.visit(place, squares[place - first]);
        }
      }
    }
  }
}
