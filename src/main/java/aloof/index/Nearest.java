package aloof.index;

import java.util.Arrays;

/**
 * What one query has found so far: the k smallest upper bounds on distances, in the frame's units.
 */
class Nearest {
  final int k;

  /** No record beyond this can matter. */
  double radius;

  private final float[] uppers;
  private int size;

  Nearest(int k, double radius) {
    this.k = k;
    this.radius = radius;
    uppers = new float[k];
  }

  /** Takes a row whose distance lies between the two bounds, the lower one within the radius. */
  void offer(Block block, int row, double lower, double upper) {
    float value = Margins.up(upper);
    for (int copies = Math.min(k, block.copies(row)); copies > 0 && value < radius; copies--) {
      if (size < k) {
        Heaps.add(uppers, 0, size++, value);
      } else {
        Heaps.replaceTop(uppers, 0, k, value);
      }
      if (size == k) {
        radius = uppers[0];
      }
    }
  }

  /** The sum of the bounds but the smallest, which may be the query's own record. */
  double sumOfOthers() {
    double sum = 0;
    float least = Float.POSITIVE_INFINITY;
    for (int i = 0; i < size; i++) {
      sum += uppers[i];
      least = Math.min(least, uppers[i]);
    }
    return size < k ? Double.POSITIVE_INFINITY : sum - least;
  }

  /** The bounds as rising squares in the records' own units. */
  double[] squares(double unit) {
    double[] squares = new double[size];
    Arrays.setAll(squares, i -> uppers[i] / unit * (uppers[i] / unit));
    Arrays.sort(squares);
    return squares;
  }
}
