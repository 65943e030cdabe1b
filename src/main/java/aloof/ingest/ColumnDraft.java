package aloof.ingest;

import aloof.ingest.table.Operations;
import aloof.model.Schema;
import aloof.model.Transform;
import com.google.common.math.Stats;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one column holds, or one item of a list column, and the feature that it suggests. */
final class ColumnDraft {
  private static final MathContext SCALE_DIGITS = new MathContext(2);

  /** A schema goes to all banks, so a value in it must stand for at least this many records. */
  private static final int CROWD = 11;

  /** In a large sample, a crowd is this share of it. */
  private static final double CROWD_SHARE = 0.005;

  /** Scaled by its deviation, a flag this rare would be over four deviations wide. */
  private static final double RARE_SHARE = 0.05;

  /** A tail is heavy past this ratio. It is 2 for normal values, and 4 for exponential ones. */
  private static final double HEAVY_TAIL = 6;

  private static final int LEAST_FOR_A_TAIL = 100;

  /** What the row numbers of pandas and R are called once they have been saved and read again. */
  private static final Pattern ROW_NUMBERS =
      Pattern.compile("Unnamed: 0(\\.\\d+)?|index|level_0|_c0|\\.\\.\\.1");

  /** The last word of names such as card_no and accountId. */
  private static final Pattern ID_NAME =
      Pattern.compile(
          "(?:.*[-_ .])?(?i:id|no|nr|number|key|pan)|.*[a-z](?:I[dD]|No|Nr|Number|Key)");

  /** The last word of names such as mcc and responseCode. */
  private static final Pattern CODE_NAME =
      Pattern.compile(
          "(?:.*[-_ .])?(?i:mcc|category|zip|(?:zip|post)?code)|.*[a-z](?:MCC|Mcc|Category|Zip|Code)");

  /** Whole numbers of twelve digits and more are cards, accounts or times, and no measures. */
  private static final double LEAST_LONG_NUMBER = 1e11;

  /** A scale under this draws a note. */
  private static final double TINY_SCALE = 1e-9;

  final String name;
  private @Nullable String unknownType;
  private final ValueSample sample = new ValueSample();
  private long count;
  private long empties;
  private long others;
  private boolean whole = true;
  private double least = Double.POSITIVE_INFINITY;
  private double most = Double.NEGATIVE_INFINITY;

  ColumnDraft(String name) {
    this.name = name;
  }

  void markUnknown(String type) {
    unknownType = type;
  }

  /**
   * Takes a block's cells.
   *
   * @param hashes of their rows
   * @param room for the sample
   */
  void add(DraftBlock.Cells cells, long[] hashes, int room) {
    empties += cells.empties;
    others += cells.others;
    for (int row = 0; row < hashes.length; row++) {
      add(hashes[row], cells.numbers[row], room);
    }
  }

  void add(long hash, double value, int room) {
    if (Double.isFinite(value)) {
      sample.add(hash, value, room);
      count++;
      whole &= value == Math.rint(value);
      least = Math.min(least, value);
      most = Math.max(most, value);
    }
  }

  /** Why the column should be no feature, in words that follow its name. */
  Optional<String> objection() {
    if (unknownType != null) {
      return Optional.of(
          "of the type "
              + unknownType
              + ". Saved as plain numbers, such a column can be a feature.");
    }
    if (count + others == 0) {
      return Optional.of(
          "empty in every row. With a 'missing' value, such a column can be a feature.");
    }
    if (count <= others) {
      return Optional.of("not numeric in most rows.");
    }
    if (Operations.isWellKnown(name)) {
      return Optional.of("which marks deletions among changes. A load takes it as --op-column.");
    }
    if (ROW_NUMBERS.matcher(name).matches()) {
      return Optional.of("named like saved row numbers.");
    }
    // A flag such as has_id is no identifier, and risky_mcc is no code.
    boolean flag = most - least <= 1;
    if (whole && !flag && CODE_NAME.matcher(name).matches()) {
      return Optional.of(
          "named like a code, whose differences are no distances. --attributes keeps such a column.");
    }
    boolean named = !flag && ID_NAME.matcher(name).matches();
    return whole && (named || least >= LEAST_LONG_NUMBER)
        ? Optional.of(
            "more like an identifier or a timestamp than a measure. A feature's values can reach other banks.")
        : Optional.empty();
  }

  boolean isMostlyNumbers() {
    return count > others;
  }

  /** Tells {@code findings} what is odd about the column, and what is proposed. */
  Schema.Feature feature(int room, Consumer<String> findings) {
    double[] sampled = sample.sorted(room);
    // A flag may be too rare for the sample.
    if (sampled[0] == sampled[sampled.length - 1]) {
      sampled[0] = least;
      sampled[sampled.length - 1] = most;
    }
    double[] sorted = RoundingNoise.remove(sampled);
    double low = sorted[0];
    double high = sorted[sorted.length - 1];

    Double missing = null;
    if (empties > 0) {
      // One value or none is a flag that is only filled in when it is set.
      boolean zero = low == high || count < CROWD;
      missing = zero ? 0 : roundNear(sorted, 0.5);
      findings.accept(
          "is empty in %s of the rows, so %s stands in. Choose another 'missing' value if a gap should stand out."
              .formatted(
                  percent(empties / (double) (count + empties + others)),
                  zero ? "0" : "its median"));
    }
    Transform plain = Transform.NONE.withMissing(missing);
    if (low == high && (empties == 0 || low == 0)) {
      findings.accept(
          least < most
              ? "seems constant but for rounding, so it is not scaled. Remove it, or give it a 'scale' if such small differences are meant."
              : "is constant, so it sets no record apart. Remove it, unless it varies in other data.");
      return new Schema.Feature(name, 1, plain);
    }
    if (low == high) {
      return new Schema.Feature(name, step(Math.abs(low), count), plain);
    }
    long lows = Arrays.stream(sorted).filter(value -> value == low).count();
    long highs = Arrays.stream(sorted).filter(value -> value == high).count();
    double rarer = Math.min(lows, highs) / (double) sorted.length;
    if (lows + highs == sorted.length && rarer < RARE_SHARE) {
      findings.accept(
          "is a rare flag (%s), so its scale is its step. Scaled by its deviation, it could fill the list alone."
              .formatted(percent(rarer)));
      return new Schema.Feature(name, step(high - low, Math.min(lows, highs)), plain);
    }
    Transform transform = hasHeavyTail(sorted) ? tame(sorted, missing, findings) : plain;
    double deviation =
        Stats.of(Arrays.stream(sorted).map(transform::apply)).populationStandardDeviation();
    if (deviation < TINY_SCALE) {
      findings.accept(
          "varies by under a billionth. Remove it if that is rounding noise, which its scale would give full weight.");
    }
    return new Schema.Feature(name, scale(deviation), transform);
  }

  /** The logarithm keeps the order of large values, but does little for those under 1. */
  private static Transform tame(
      double[] sorted, @Nullable Double missing, Consumer<String> findings) {
    double low = roundNear(sorted, 0.01);
    double high = roundNear(sorted, 0.99);
    if (low < high && hasHeavyTail(Arrays.stream(sorted).map(Transform::signedLog).toArray())) {
      findings.accept(
          "has a heavy tail that a logarithm doesn't mend, so the outer 1% at each end are clipped. Widen the 'clip' if they are what you look for.");
      return new Transform(missing, List.of(low, high), false);
    }
    findings.accept(
        "has a heavy tail, so it gets a 'log'. Without it, its largest values could fill the list.");
    return new Transform(missing, null, true);
  }

  /** By how much farther from the median the last thousandth lies than the last tenth. */
  private static boolean hasHeavyTail(double[] sorted) {
    double median = quantile(sorted, 0.5);
    double[] gaps =
        Arrays.stream(sorted)
            .map(value -> Math.abs(value - median))
            .filter(gap -> gap > 0)
            .sorted()
            .toArray();
    return gaps.length >= LEAST_FOR_A_TAIL
        && quantile(gaps, 0.999) > HEAVY_TAIL * quantile(gaps, 0.9);
  }

  private static double quantile(double[] sorted, double share) {
    return sorted[(int) (sorted.length * share)];
  }

  /**
   * The roundest number within the crowd around a quantile. Its digits end where the crowd's values
   * begin to differ, so they single none of them out.
   */
  private static double roundNear(double[] sorted, double share) {
    int crowd = Math.max(CROWD, (int) (sorted.length * CROWD_SHARE));
    int first = Math.clamp((int) (sorted.length * share) - crowd / 2, 0, sorted.length - crowd);
    return roundest(sorted[first], sorted[first + crowd - 1]);
  }

  private static double roundest(double low, double high) {
    if (low <= 0) {
      return high < 0 ? -roundest(-high, -low) : 0;
    }
    for (int places = (int) -Math.ceil(Math.log10(high)); ; places++) {
      double round = BigDecimal.valueOf(low).setScale(places, RoundingMode.CEILING).doubleValue();
      if (round <= high) {
        return round;
      }
    }
  }

  /** A flag's step is its records' value, so of a few it tells only the power of ten. */
  private static double step(double size, long records) {
    return scale(records < CROWD ? Math.pow(10, Math.rint(Math.log10(size))) : size);
  }

  private static double scale(double size) {
    return size > 0 && Double.isFinite(size) ? new BigDecimal(size, SCALE_DIGITS).doubleValue() : 1;
  }

  private static String percent(double share) {
    return new BigDecimal(100 * share, SCALE_DIGITS).stripTrailingZeros().toPlainString() + "%";
  }
}
