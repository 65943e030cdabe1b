package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.Kernel;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Picks out the least of some values, time after time. Each search for the limit starts from the
 * last, so one instance should see like values. For one thread.
 */
public final class Shortlist {
  private float limit = 1;
  private int[] places = {};

  /**
   * Picks about the wanted number of the finite values, at most twice that, and returns how many.
   * It overwrites the values from {@code count} to the end of the block.
   */
  public int pick(float[] values, int count, long wanted) {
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
    int picked = Kernel.ACTIVE.placesUnder(values, 0, padded, found, places);
    return picked > 2 * wanted ? keepLeast(values, picked, wanted) : picked;
  }

  /**
   * No limit parts equal values, and in float32 all cells are equally far from a very distant
   * query. Its probe would otherwise list and scan the whole index.
   */
  private int keepLeast(float[] values, int picked, long wanted) {
    int[] least =
        Arrays.stream(places, 0, picked)
            .boxed()
            .sorted(Comparator.comparingDouble(place -> values[place]))
            .limit(wanted)
            .mapToInt(Integer::intValue)
            .sorted()
            .toArray();
    System.arraycopy(least, 0, places, 0, least.length);
    return least.length;
  }

  /** Where a picked value is. The places rise. */
  public int place(int picked) {
    return places[picked];
  }
}
