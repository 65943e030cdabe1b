package aloof.ingest;

import java.util.Arrays;

/**
 * The values of the rows with the lowest hashes (a bottom-k sample). It is even, and the same in
 * whatever order the rows come.
 */
final class ValueSample {
  private long[] hashes = new long[16];
  private double[] values = new double[16];
  private int size;

  /** No value with a higher hash can be among the lowest. */
  private long highest = Long.MAX_VALUE;

  /** It keeps at least the lowest {@code room}, which may shrink from call to call. */
  void add(long hash, double value, int room) {
    if (hash > highest) {
      return;
    }
    if (size == hashes.length) {
      keepLowest(room);
      int length = Math.min(2 * size, room + room / 2 + 1);
      hashes = Arrays.copyOf(hashes, length);
      values = Arrays.copyOf(values, length);
    }
    hashes[size] = hash;
    values[size++] = value;
  }

  /** At most {@code room}, which is no more than at any {@link #add}. */
  double[] sorted(int room) {
    keepLowest(room);
    return Arrays.stream(values, 0, size).sorted().toArray();
  }

  private void keepLowest(int room) {
    if (size <= room) {
      return;
    }
    long[] order = Arrays.stream(hashes, 0, size).sorted().toArray();
    highest = order[room - 1];
    // Only equal rows tie, so it doesn't matter which of them stay.
    long ties = Arrays.stream(order, 0, room).filter(hash -> hash == highest).count();
    int kept = 0;
    for (int at = 0; at < size; at++) {
      if (hashes[at] < highest || (hashes[at] == highest && ties-- > 0)) {
        hashes[kept] = hashes[at];
        values[kept++] = values[at];
      }
    }
    size = kept;
  }
}
