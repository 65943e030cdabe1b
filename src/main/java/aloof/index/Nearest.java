package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import java.util.Arrays;

/**
 * What one query has found so far: upper bounds on the distances of different records, in the
 * frame's units. They pile up unordered and are thinned by counting, which costs a tenth of a
 * heap's branches.
 */
class Nearest {
  final int k;

  /** No record beyond this can matter. */
  double radius;

  private float[] uppers = {};
  private int size;

  Nearest(int k, double radius) {
    this.k = k;
    this.radius = radius;
  }

  /**
   * Takes a row whose distance is at most {@code upper}, and whose computed square may be within
   * the radius.
   */
  void offer(Block block, int row, float square, float doubt, float error) {
    // The factor covers these three roundings and the one in `error`.
    float upper = ((float) Math.sqrt(Math.abs(square + doubt)) + error) * (1 + 0x1p-21f);
    for (int copies = Math.min(k, block.copies(row)); copies > 0 && upper < radius; copies--) {
      if (size == uppers.length) {
        makeRoom();
      }
      uppers[size++] = upper;
    }
  }

  private void makeRoom() {
    int capacity = Math.ceilDiv(2 * k + 16, WIDTH) * WIDTH;
    if (uppers.length < capacity) {
      // Most queries come with a tight radius and find next to nothing.
      uppers = Arrays.copyOf(uppers, size == 0 ? 8 : capacity);
      return;
    }
    thin();
    if (size > k + k / 2) {
      sort();
    }
  }

  /** Keeps the k smallest and few more, ties aside. */
  private void thin() {
    if (uppers.length % WIDTH != 0 || size <= k) {
      return;
    }
    Arrays.fill(uppers, size, uppers.length, Float.POSITIVE_INFINITY);
    float limit = Threshold.find(uppers, 0, uppers.length, k, uppers[size - 1]);
    int kept = 0;
    for (int at = 0; at < uppers.length; at += WIDTH) {
      for (int bits = Kernel.ACTIVE.under(uppers, at, limit); bits != 0; bits &= bits - 1) {
        uppers[kept++] = uppers[at + Integer.numberOfTrailingZeros(bits)];
      }
    }
    size = kept;
    radius = Math.min(radius, limit);
  }

  /** Keeps exactly the k smallest, in order. */
  void sort() {
    thin();
    Arrays.sort(uppers, 0, size);
    size = Math.min(size, k);
    if (size == k) {
      radius = Math.min(radius, uppers[k - 1]);
    }
  }

  /** A bound on the sum of the k smallest without the first, which may be the query itself. */
  double sumOfOthers() {
    thin();
    double sum = 0;
    float least = Float.POSITIVE_INFINITY;
    for (int i = 0; i < size; i++) {
      sum += uppers[i];
      least = uppers[i] < least ? uppers[i] : least;
    }
    return size < k ? Double.POSITIVE_INFINITY : (sum - least) / (size - 1) * (k - 1);
  }

  /** The bounds as rising squares in the records' own units. */
  double[] squares(double unit) {
    sort();
    double[] squares = new double[size];
    for (int i = 0; i < size; i++) {
      squares[i] = uppers[i] / unit * (uppers[i] / unit);
    }
    return squares;
  }
}
