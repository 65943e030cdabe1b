package aloof.index.build;

import aloof.kernel.Kernel;

/** Finds a limit with a wanted number of values under it by counting, which needs no heap. */
public final class Threshold {
  private static final int STEPS = 24;

  private Threshold() {}

  /**
   * A limit with at least {@code wanted} values under it and, ties aside, few more. Infinite if
   * there aren't that many. The count is a multiple of the block width.
   */
  public static float find(float[] values, int at, int count, int wanted, float guess) {
    float low = 0;
    int underLow = 0;
    float high = Math.max(guess, Float.MIN_NORMAL);
    int underHigh = Kernel.ACTIVE.countUnder(values, at, count, high);
    for (float factor = 1.2f; underHigh < wanted; factor *= factor) {
      if (high == Float.POSITIVE_INFINITY) {
        return high;
      }
      low = high;
      underLow = underHigh;
      high *= factor;
      underHigh = Kernel.ACTIVE.countUnder(values, at, count, high);
    }
    for (int step = 0;
        step < STEPS && underHigh > wanted + wanted / 6 && high < Float.POSITIVE_INFINITY;
        step++) {
      // Distances bunch up in many dimensions, so the first steps down from a guess are short.
      float share =
          underLow == 0 && low == 0
              ? Math.max(0.125f, 0.92f - 0.15f * step)
              : share(underLow, wanted + wanted / 12, underHigh);
      float middle = low + (high - low) * share;
      int under = Kernel.ACTIVE.countUnder(values, at, count, middle);
      if (under >= wanted) {
        high = middle;
        underHigh = under;
      } else {
        low = middle;
        underLow = under;
      }
    }
    return high;
  }

  /** Counts grow about exponentially with the limit, and a float's bits are about its logarithm. */
  private static float share(int least, int wanted, int most) {
    int from = Float.floatToRawIntBits(least + 1);
    float share =
        (float) (Float.floatToRawIntBits(wanted + 1) - from)
            / (Float.floatToRawIntBits(most + 1) - from);
    return share < 0.15f ? 0.15f : share > 0.85f ? 0.85f : share;
  }
}
