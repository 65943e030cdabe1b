package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import java.util.Arrays;

/**
 * Picks out the least of some values, time after time. Each search for the limit starts from the
 * last, so one instance should see like values. For one thread.
 */
final class Shortlist {
  private float limit = 1;
  private int[] places = {};

  /**
   * Picks about the wanted number of the finite values, and returns how many. It overwrites the
   * values from {@code count} to the end of the block.
   */
  int pick(float[] values, int count, long wanted) {
    if (wanted <= 0) {
      return 0;
    }
    int padded = Math.ceilDiv(count, WIDTH) * WIDTH;
    Arrays.fill(values, count, padded, Float.POSITIVE_INFINITY);
    float found = Float.POSITIVE_INFINITY;
    if (wanted < count) {
      found = Threshold.find(values, 0, padded, (int) wanted, limit);
      limit = found < Float.POSITIVE_INFINITY ? found : limit;
    }
    if (places.length < padded) {
      places = new int[2 * padded];
    }
    return Kernel.ACTIVE.placesUnder(values, 0, padded, found, places);
  }

  /** Where a picked value is. The places rise. */
  int place(int picked) {
    return places[picked];
  }
}
