package aloof.index.search;

import java.util.Arrays;

/**
 * A bound and a number in one long, the item. The bound is the high half of a float64, which has
 * the range that scores need. Neither is negative, so items order by their bounds, then by their
 * numbers.
 */
public final class Ranked {
  private static final long LOW_HALF = 0xffffffffL;

  private Ranked() {}

  /** Rounds the bound up. */
  static long item(double bound, int number) {
    return ((Double.doubleToRawLongBits(bound) + LOW_HALF) & ~LOW_HALF) | number;
  }

  /** A bound as an item would hold it. Test this, if the item is to pass the same test later. */
  static double rounded(double bound) {
    return bound(item(bound, 0));
  }

  public static double bound(long item) {
    return Double.longBitsToDouble(item & ~LOW_HALF);
  }

  public static int number(long item) {
    return (int) item;
  }

  /** Sorts by number, then by bound. */
  static void sortByNumber(long[] items) {
    Arrays.setAll(items, i -> Long.rotateLeft(items[i], 32));
    Arrays.sort(items);
    Arrays.setAll(items, i -> Long.rotateLeft(items[i], 32));
  }
}
