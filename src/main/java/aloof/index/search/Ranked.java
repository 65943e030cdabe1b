package aloof.index.search;

import java.util.Arrays;

/**
 * A bound and a number in one long, the item. Neither is negative, so items order by their bounds,
 * then by their numbers.
 */
public final class Ranked {
  private Ranked() {}

  static long item(float bound, int number) {
    return (long) Float.floatToRawIntBits(bound) << 32 | number;
  }

  public static double bound(long item) {
    return Float.intBitsToFloat((int) (item >> 32));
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
