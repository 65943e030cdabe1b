package aloof.timeline;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Running totals of each {@link Activity}. Old ones thin out, so it stays under a megabyte. */
final class UsageLog {
  private static final int MOST_SAMPLES = 6000;

  private final NavigableMap<Long, long[]> totals = new TreeMap<>();

  UsageLog(long nanos) {
    totals.put(nanos, new long[Usage.CPU + 1]);
  }

  /** Adds the time since the last call. */
  void add(long nanos, long[] spent) {
    long[] sum = totals.lastEntry().getValue().clone();
    Arrays.setAll(sum, kind -> sum[kind] + spent[kind]);
    totals.put(nanos, sum);
    if (totals.size() > MOST_SAMPLES) {
      thinOut();
    }
  }

  /** Drops every second sample of the older half. */
  private void thinOut() {
    var samples = totals.values().iterator();
    for (int pair = 0; pair < MOST_SAMPLES / 4; pair++) {
      samples.next();
      samples.next();
      samples.remove();
    }
  }

  /** Between two samples, time is taken to have been spent evenly. */
  long[] upTo(long nanos) {
    long at = Math.clamp(nanos, totals.firstKey(), totals.lastKey());
    Map.Entry<Long, long[]> before = totals.floorEntry(at);
    Map.Entry<Long, long[]> after = totals.ceilingEntry(at);
    double part = (double) (at - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
    long[] sum = before.getValue().clone();
    Arrays.setAll(sum, kind -> sum[kind] + Math.round(part * (after.getValue()[kind] - sum[kind])));
    return sum;
  }
}
