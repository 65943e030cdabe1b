package aloof.index.build;

import static aloof.kernel.Tables.BINS;
import static aloof.kernel.Tables.ROWS;

import aloof.kernel.Tables;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders rows of bins in place as a k-d tree, so that each tile and each group of a {@link Boxes}
 * is small. A range is cut in the middle of its widest feature, which parts a tail from the bulk
 * where a median would not. No order can make an answer wrong. For one thread.
 */
final class BoxSorter {
  /** The rows that show which feature is the widest. */
  private static final int SAMPLE = 96;

  /** Smaller ranges are one task. */
  private static final int PORTION = 16 * Boxes.GROUP_ROWS;

  private record Range(int from, int to) {}

  private final int features;
  private final byte[] bins;
  private final Grid.Ranges ranges;
  private final byte[] lows;
  private final byte[] highs;
  private final byte[] spare;
  private final int[] counts = new int[BINS];

  /** The bins of the feature that is being cut, by row. */
  private final byte[] keys;

  /** Each row's old place. */
  final int[] numbers;

  final Forks forks;

  BoxSorter(int features, byte[] bins, int rows, Grid.Ranges ranges) {
    this(
        features,
        bins,
        IntStream.range(0, rows).toArray(),
        new byte[rows],
        new Forks(rows),
        ranges);
  }

  private BoxSorter(
      int features, byte[] bins, int[] numbers, byte[] keys, Forks forks, Grid.Ranges ranges) {
    this.features = features;
    this.bins = bins;
    this.numbers = numbers;
    this.keys = keys;
    this.forks = forks;
    this.ranges = ranges;
    lows = new byte[features];
    highs = new byte[features];
    spare = new byte[features];
  }

  void sort(Scheduler scheduler) {
    for (List<Range> open = List.of(new Range(0, numbers.length)); !open.isEmpty(); ) {
      List<Range> level = open;
      int[] cuts = new int[level.size()];
      scheduler.parallel(
          cuts.length,
          i ->
              cuts[i] =
                  new BoxSorter(features, bins, numbers, keys, forks, ranges).step(level.get(i)));
      open = new ArrayList<>();
      for (int i = 0; i < cuts.length; i++) {
        if (cuts[i] > 0) {
          open.add(new Range(level.get(i).from, cuts[i]));
          open.add(new Range(cuts[i], level.get(i).to));
        }
      }
    }
  }

  /** Returns where it has cut the range, or 0 if it has finished it. */
  private int step(Range range) {
    if (range.to - range.from > PORTION) {
      return cut(range.from, range.to);
    }
    finish(range.from, range.to);
    return 0;
  }

  private void finish(int from, int to) {
    if (to - from > ROWS) {
      int cut = cut(from, to);
      finish(from, cut);
      finish(cut, to);
    }
  }

  private int cut(int from, int to) {
    int feature = widest(from, to);
    float middle = (low(feature) + high(feature)) / 2;
    Arrays.fill(counts, 0);
    for (int row = from; row < to; row++) {
      keys[row] = bins[row * features + feature];
      counts[keys[row]]++;
    }
    int below = 0;
    for (int bin = 0; bin < BINS; bin++) {
      int place = Tables.place(feature, bin);
      below += ranges.lows()[place] + ranges.highs()[place] < 2 * middle ? counts[bin] : 0;
    }
    // Whole tiles and groups, and enough of them to bound the depth.
    int unit = to - from > Boxes.GROUP_ROWS ? Boxes.GROUP_ROWS : ROWS;
    int units = Math.ceilDiv(to - from, unit);
    int least = Math.max(1, units / 16);
    int cut = from + unit * Math.clamp((below + unit / 2) / unit, least, units - least);
    forks.add(from, cut, to, feature, part(from, cut, to));
    return cut;
  }

  private int widest(int from, int to) {
    Arrays.fill(lows, (byte) BINS);
    Arrays.fill(highs, (byte) 0);
    for (int row = from, step = Math.max(1, (to - from) / SAMPLE); row < to; row += step) {
      Boxes.widen(bins, row * features, lows, highs);
    }
    int widest = 0;
    for (int f = 1; f < features; f++) {
      widest = high(f) - low(f) > high(widest) - low(widest) ? f : widest;
    }
    return widest;
  }

  private float low(int feature) {
    return ranges.highs()[Tables.place(feature, lows[feature])];
  }

  private float high(int feature) {
    return ranges.lows()[Tables.place(feature, highs[feature])];
  }

  /** Leaves no key before the cut that is above one after it, and returns the border. */
  private int part(int from, int cut, int to) {
    int border = 0;
    int under = 0;
    while (under + counts[border] < cut - from) {
      under += counts[border++];
    }
    // So many of the border's rows belong before the cut. Each side marks those that must cross.
    int wanted = cut - from - under;
    for (int row = from; row < cut; row++) {
      if (keys[row] == border && wanted-- <= 0) {
        keys[row]++;
      }
    }
    for (int row = cut; row < to && wanted > 0; row++) {
      if (keys[row] == border) {
        keys[row]--;
        wanted--;
      }
    }
    for (int left = from, right = cut; left < cut; left++) {
      if (keys[left] > border) {
        while (keys[right] >= border) {
          right++;
        }
        swap(left, right++);
      }
    }
    return border;
  }

  private void swap(int a, int b) {
    System.arraycopy(bins, a * features, spare, 0, features);
    System.arraycopy(bins, b * features, bins, a * features, features);
    System.arraycopy(spare, 0, bins, b * features, features);
    int number = numbers[a];
    numbers[a] = numbers[b];
    numbers[b] = number;
  }
}
