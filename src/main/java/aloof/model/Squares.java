package aloof.model;

import java.util.Arrays;

/** Neighbor lists: squared distances in rising order, with repeats. */
public final class Squares {
  public static final double[] NONE = {};

  private Squares() {}

  /** The k smallest of two lists, which must be about different records. */
  public static double[] merge(double[] a, double[] b, int k) {
    if (b.length == 0 && a.length <= k) {
      return a;
    }
    double[] merged = new double[Math.min(k, a.length + b.length)];
    for (int i = 0, j = 0; i + j < merged.length; ) {
      int at = i + j;
      merged[at] = j == b.length || (i < a.length && a[i] <= b[j]) ? a[i++] : b[j++];
    }
    return merged;
  }

  /**
   * The better of two lists of upper bounds, place by place. They may be about the same records:
   * each bounds the j-th nearest distance on its own.
   */
  public static double[] least(double[] a, double[] b) {
    double[] shorter = a.length < b.length ? a : b;
    double[] least = (a.length < b.length ? b : a).clone();
    for (int i = 0; i < shorter.length; i++) {
      least[i] = Math.min(least[i], shorter[i]);
    }
    return least;
  }

  /** The square beyond which no neighbor matters: the k-th, if the list has that many. */
  public static double radius(double[] list, int k) {
    return list.length < k ? Double.POSITIVE_INFINITY : list[k - 1];
  }

  /**
   * The list without its first, for a search that included the record itself. An exhaustive list
   * starts with that zero. In a list of upper bounds, at most one is the record's own, and leaving
   * out the smallest can only raise the others.
   */
  public static double[] withoutSelf(double[] list) {
    return list.length == 0 ? list : Arrays.copyOfRange(list, 1, list.length);
  }

  /** The first values of a list that are at or under the radius. */
  public static double[] within(double[] list, double square, int most) {
    int count = 0;
    while (count < Math.min(most, list.length) && list[count] <= square) {
      count++;
    }
    return Arrays.copyOf(list, count);
  }

  /** Gathers the k smallest of squares that come in any order. */
  public static final class Smallest {
    private final double[] values;
    private int size;

    public Smallest(int k, double[] start) {
      values = Arrays.copyOf(start, k);
      size = start.length;
    }

    public void add(double square) {
      if (size == values.length && square >= values[size - 1]) {
        return;
      }
      size = Math.min(size + 1, values.length);
      int at = size - 1;
      for (; at > 0 && values[at - 1] > square; at--) {
        values[at] = values[at - 1];
      }
      values[at] = square;
    }

    public double radius() {
      return size < values.length ? Double.POSITIVE_INFINITY : values[size - 1];
    }

    public double[] list() {
      return Arrays.copyOf(values, size);
    }
  }
}
