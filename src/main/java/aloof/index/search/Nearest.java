package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.Frame;
import aloof.index.build.Threshold;
import aloof.kernel.Kernel;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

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
  private int[] refs = {};
  private int size;

  Nearest(int k, double radius) {
    this.k = k;
    this.radius = radius;
  }

  /** About the heap that a full one takes. */
  static long bytes(int k) {
    return 16L * k + 256;
  }

  /** Takes a row whose computed square may be within the radius. */
  void offer(Block block, int row, float square, float doubt, float error) {
    add(block, row, upper(square, doubt, error));
  }

  /** The same for a single record. */
  void offer(int ref, float square, float doubt, float error) {
    add(ref, upper(square, doubt, error));
  }

  /** The factor covers these three roundings and up to four in {@code error}. */
  static float upper(float square, float doubt, float error) {
    return ((float) Math.sqrt(Math.abs(square + doubt)) + error) * (1 + 0x1p-21f);
  }

  /** Takes the records of a row that is at most this far away. */
  final void add(Block block, int row, float upper) {
    add(block.ref(row, 0), upper);
    if (block.copies(row) > 1) {
      addTwins(block, row, upper);
    }
  }

  private void addTwins(Block block, int row, float upper) {
    for (int copy = 1; copy < Math.min(k, block.copies(row)) && upper < radius; copy++) {
      add(block.ref(row, copy), upper);
    }
  }

  private void add(int ref, float upper) {
    if (upper < radius) {
      if (size == uppers.length) {
        makeRoom();
      }
      refs[size] = ref;
      uppers[size++] = upper;
    }
  }

  private void makeRoom() {
    int capacity = Math.ceilDiv(2 * k + 16, WIDTH) * WIDTH;
    if (uppers.length < capacity) {
      // Most queries come with a tight radius and find next to nothing.
      uppers = Arrays.copyOf(uppers, size == 0 ? 8 : capacity);
      refs = Arrays.copyOf(refs, uppers.length);
      return;
    }
    thin();
    if (size > k + k / 2) {
      sort();
    }
  }

  /** Keeps the k smallest and few more, ties aside. */
  void thin() {
    if (uppers.length % WIDTH != 0 || size <= k) {
      return;
    }
    Arrays.fill(uppers, size, uppers.length, Float.POSITIVE_INFINITY);
    float limit = Threshold.find(uppers, 0, uppers.length, k, uppers[size - 1]);
    int kept = 0;
    for (int at = 0; at < uppers.length; at += WIDTH) {
      for (int bits = Kernel.ACTIVE.under(uppers, at, limit); bits != 0; bits &= bits - 1) {
        int i = at + Integer.numberOfTrailingZeros(bits);
        refs[kept] = refs[i];
        uppers[kept++] = uppers[i];
      }
    }
    size = kept;
    radius = Math.min(radius, limit);
  }

  /** The k nearest of its finds and another's, each record once. It sorts all three. */
  Nearest with(Nearest other) {
    sort();
    other.sort();
    long[] items = new long[size + other.size];
    Arrays.setAll(items, i -> i < size ? item(i) : other.item(i - size));
    Ranked.sortByNumber(items);
    Nearest both = new Nearest(k, Double.POSITIVE_INFINITY);
    for (int i = 0; i < items.length; i++) {
      if (i == 0 || Ranked.number(items[i]) != Ranked.number(items[i - 1])) {
        both.add(Ranked.number(items[i]), (float) Ranked.bound(items[i]));
      }
    }
    both.radius = Math.min(radius, other.radius);
    both.sort();
    return both;
  }

  private long item(int i) {
    return Ranked.item(uppers[i], refs[i]);
  }

  /** Once it is sorted: its radius, or else a little beyond its last find. */
  double farthest() {
    return radius < Double.POSITIVE_INFINITY ? radius : size == 0 ? 0 : 2.0 * uppers[size - 1];
  }

  /** How much its finds take off a sum of k such distances, in those. */
  double worth(double distance) {
    double sum = 0;
    for (int i = 0; i < size; i++) {
      sum += Math.max(0, 1 - uppers[i] / distance);
    }
    return sum;
  }

  /** Keeps exactly the k smallest, in order. */
  void sort() {
    long[] items = thinned(upper -> upper);
    Arrays.sort(items);
    size = Math.min(size, k);
    for (int i = 0; i < size; i++) {
      uppers[i] = (float) Ranked.bound(items[i]);
      refs[i] = Ranked.number(items[i]);
    }
    if (size == k) {
      radius = Math.min(radius, uppers[k - 1]);
    }
  }

  private long[] thinned(DoubleUnaryOperator bound) {
    thin();
    long[] items = new long[size];
    Arrays.setAll(items, i -> Ranked.item(bound.applyAsDouble(uppers[i]), refs[i]));
    return items;
  }

  /** The k nearest and few more. */
  Witnesses witnesses(Frame frame) {
    return size == 0 ? Witnesses.NONE : new Witnesses(thinned(frame::distance));
  }
}
