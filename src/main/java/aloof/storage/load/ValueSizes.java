package aloof.storage.load;

import aloof.proto.SizesReply;
import aloof.proto.SizesReply.Exponents;
import com.google.common.collect.Range;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How large each feature's values are, and how far apart. Both are geometric means, which a change
 * of unit moves and a few huge values don't.
 */
public final class ValueSizes {
  /** How many records a node samples. */
  public static final int SAMPLE = 1000;

  /** The same for a few chosen features. */
  private static final int LARGE_SAMPLE = 100_000;

  private static final int MOST_VALUES = 1_000_000;

  /** An even sample of a feature's values so far. Neighbors won't do, as a value may rise by id. */
  private static final class Earlier {
    private final double[] kept = new double[256];
    private final SplittableRandom dice = new SplittableRandom(0);
    private int seen;

    /** Returns the gap to one of them, or 0 for the first. */
    double add(double value) {
      double gap = seen == 0 ? 0 : value - kept[dice.nextInt(Math.min(seen, kept.length))];
      int place = seen < kept.length ? seen : dice.nextInt(seen + 1);
      seen++;
      if (place < kept.length) {
        kept[place] = value;
      }
      return gap;
    }
  }

  private final Map<String, Exponents> values = new TreeMap<>();
  private final Map<String, Exponents> gaps = new TreeMap<>();
  private final Map<String, Earlier> earlier = new HashMap<>();
  private final Table<String, Integer, Integer> byExponent = TreeBasedTable.create();
  private long records;

  /** How many records a node samples when it is asked for so many features, or 0 for all. */
  public static int sample(int features) {
    return features == 0 ? SAMPLE : Math.clamp(MOST_VALUES / features, SAMPLE, LARGE_SAMPLE);
  }

  /** A NaN is left out. */
  public void add(List<String> names, double[] row) {
    records++;
    for (int f = 0; f < row.length; f++) {
      if (!Double.isNaN(row[f])) {
        String name = names.get(f);
        count(values, name, row[f]);
        count(gaps, name, earlier.computeIfAbsent(name, _ -> new Earlier()).add(row[f]));
        if (row[f] != 0) {
          count(name, Math.getExponent(row[f]), 1);
        }
      }
    }
  }

  void add(SizesReply part) {
    records += part.getRecords();
    part.getValuesMap().forEach((name, more) -> values.merge(name, more, ValueSizes::sum));
    part.getValuesMap()
        .forEach(
            (name, more) ->
                more.getCountsMap().forEach((exponent, count) -> count(name, exponent, count)));
    part.getGapsMap().forEach((name, more) -> gaps.merge(name, more, ValueSizes::sum));
  }

  private void count(String name, int exponent, int count) {
    byExponent.row(name).merge(exponent, count, Integer::sum);
  }

  private static void count(Map<String, Exponents> into, String name, double number) {
    if (number != 0) {
      var one = Exponents.newBuilder().setCount(1).setSum(Math.getExponent(number)).build();
      into.merge(name, one, ValueSizes::sum);
    }
  }

  private static Exponents sum(Exponents a, Exponents b) {
    return Exponents.newBuilder()
        .setCount(a.getCount() + b.getCount())
        .setSum(a.getSum() + b.getSum())
        .build();
  }

  public SizesReply toMessage() {
    var reply = SizesReply.newBuilder().putAllGaps(gaps).setRecords(records);
    values.forEach(
        (name, sums) ->
            reply.putValues(name, sums.toBuilder().putAllCounts(byExponent.row(name)).build()));
    return reply.build();
  }

  public long records() {
    return records;
  }

  public long nonzeros(String feature) {
    return values.getOrDefault(feature, Exponents.getDefaultInstance()).getCount();
  }

  /** Those with such a binary exponent. */
  public long nonzeros(String feature, Range<Integer> exponents) {
    return byExponent.row(feature).entrySet().stream()
        .filter(count -> exponents.contains(count.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Of the values other than zero. */
  public double size(String feature) {
    return mean(values.get(feature));
  }

  /** Zero for a constant. */
  public double spread(String feature) {
    return mean(gaps.get(feature));
  }

  private static double mean(@Nullable Exponents exponents) {
    return exponents == null ? 0 : Math.pow(2, exponents.getSum() / (double) exponents.getCount());
  }
}
