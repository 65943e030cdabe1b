package aloof.index.search;

import static aloof.index.search.Ranked.bound;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** {@link Ranked} items, from which the highest can be taken in bulk. Bounds are rounded up. */
public final class Ranking {
  private long[] items = new long[16];

  private int size;

  /** Above any possible score, which is at most 6.4e34. */
  public static final double NO_BOUND = 0x1p118;

  /** A bound from {@link #NO_BOUND} up, in an order that looks random. */
  public static double unbounded(double[] point) {
    // Eight powers of two, in the steps that an item can hold.
    return Ranked.bound(Ranked.item(NO_BOUND, 0) + ((long) (shuffled(point, 0) >>> 9) << 32));
  }

  /**
   * A record's place in a random order that is the same in every run. It ignores the id, of which
   * the order of disclosures would otherwise tell.
   */
  public static int shuffled(double[] point, int seed) {
    Hasher hasher = Hashing.murmur3_32_fixed(seed).newHasher();
    for (double value : point) {
      hasher.putDouble(value);
    }
    return hasher.hash().asInt();
  }

  void add(double bound, int number) {
    add(Ranked.item(bound, number));
  }

  private void add(long item) {
    if (size == items.length) {
      items = Arrays.copyOf(items, size + size / 2);
    }
    items[size++] = item;
  }

  void addAll(Ranking other) {
    for (int i = 0; i < other.size; i++) {
      add(other.items[i]);
    }
  }

  LongStream stream() {
    return Arrays.stream(items, 0, size);
  }

  public int size() {
    return size;
  }

  long bytes() {
    return (long) Long.BYTES * items.length;
  }

  /** The highest bound, or -1 if there is none. */
  public double best() {
    long best = -1;
    for (int i = 0; i < size; i++) {
      best = Math.max(best, items[i]);
    }
    return best < 0 ? -1 : bound(best);
  }

  /** The bound in this place from the top, counted from 1, or -1 if there are too few. */
  double boundAt(int place) {
    if (size < place) {
      return -1;
    }
    long[] sorted = Arrays.copyOf(items, size);
    Arrays.sort(sorted);
    return bound(sorted[size - place]);
  }

  /** About the bound in this place from the top, or -1 if there are too few. */
  double roughly(long place) {
    return size <= place ? -1 : bound(quantile(0, place));
  }

  /** A sample's quantile will do, since the order of work is only a matter of speed. */
  private long quantile(int first, long place) {
    int step = (int) Math.max(1, place / 64);
    long[] sample =
        IntStream.range(0, (size - first) / step).mapToLong(i -> items[first + i * step]).toArray();
    Arrays.sort(sample);
    return sample[(int) Math.max(0, sample.length - Math.max(1, place / step))];
  }

  /**
   * Removes and returns the highest items at or over the floor: all, or roughly {@code most} of
   * them.
   */
  public long[] take(double floor, long most) {
    int start = moveToEnd(0, item -> bound(item) >= floor);
    if (size - start > most) {
      long least = quantile(start, most);
      start = moveToEnd(start, item -> item >= least);
    }
    long[] taken = Arrays.copyOfRange(items, start, size);
    cut(start);
    return taken;
  }

  /** Removes the items under the cut-off, and shows them to the caller. */
  void drop(double cutoff, LongConsumer dropped) {
    int start = moveToEnd(0, item -> bound(item) < cutoff);
    for (int i = start; i < size; i++) {
      dropped.accept(items[i]);
    }
    cut(start);
  }

  private void cut(int kept) {
    size = kept;
    if (items.length > 4 * size + 4096) {
      items = Arrays.copyOf(items, 2 * size + 16);
    }
  }

  private int moveToEnd(int from, LongPredicate chosen) {
    int start = size;
    for (int i = size - 1; i >= from; i--) {
      long item = items[i];
      if (chosen.test(item)) {
        items[i] = items[--start];
        items[start] = item;
      }
    }
    return start;
  }
}
