package aloof.ingest;

import aloof.model.Schema;
import aloof.proto.FeatureProfile;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Statistics of each feature over some rows, and the warnings that follow from them. */
final class Profile {
  private static final int ENOUGH_ROWS = 20;
  private static final double RULING_SHARE = 0.9;
  private static final double FAR_RATIO = 8;
  private static final double FAR_DEVIATIONS = 6;

  private long rows;
  private final double[] means;
  private final double[] squares;
  private final long[] nonzeros;
  private final long[] exponents;

  Profile(int features) {
    means = new double[features];
    squares = new double[features];
    nonzeros = new long[features];
    exponents = new long[features];
  }

  Profile(FeatureProfile stored) {
    rows = stored.getRows();
    means = Doubles.toArray(stored.getMeansList());
    squares = Doubles.toArray(stored.getSquaresList());
    nonzeros = Longs.toArray(stored.getNonzerosList());
    exponents = Longs.toArray(stored.getExponentsList());
  }

  FeatureProfile toMessage() {
    return FeatureProfile.newBuilder()
        .setRows(rows)
        .addAllMeans(Doubles.asList(means))
        .addAllSquares(Doubles.asList(squares))
        .addAllNonzeros(Longs.asList(nonzeros))
        .addAllExponents(Longs.asList(exponents))
        .build();
  }

  /** Adds the first {@code count} rows of these values. */
  void add(double[] values, int count) {
    if (count == 0) {
      return;
    }
    for (int f = 0; f < means.length; f++) {
      addColumn(values, count, f);
    }
    rows += count;
  }

  /** Sums are taken from the first value, so that a large mean doesn't drown the variance. */
  private void addColumn(double[] values, int count, int f) {
    double origin = values[f];
    double sum = 0;
    double squared = 0;
    int nonzero = 0;
    long exponent = 0;
    for (int row = 0; row < count; row++) {
      double value = values[row * means.length + f];
      sum += value - origin;
      squared += (value - origin) * (value - origin);
      if (value != 0) {
        nonzero++;
        exponent += Math.getExponent(value);
      }
    }
    merge(f, count, origin + sum / count, Math.max(0, squared - sum * sum / count));
    nonzeros[f] += nonzero;
    exponents[f] += exponent;
  }

  void add(Profile other) {
    for (int f = 0; f < means.length; f++) {
      merge(f, other.rows, other.means[f], other.squares[f]);
      nonzeros[f] += other.nonzeros[f];
      exponents[f] += other.exponents[f];
    }
    rows += other.rows;
  }

  private void merge(int f, long count, double mean, double squared) {
    double share = count / (double) Math.max(1, rows + count);
    double gap = mean - means[f];
    means[f] += gap * share;
    squares[f] += squared + gap * gap * rows * share;
  }

  private double deviation(int f) {
    return Math.sqrt(squares[f] / rows);
  }

  /** Compares these rows with each other and with the bank's {@code earlier} ones. */
  List<String> warnings(Schema schema, Profile earlier) {
    List<String> warnings = new ArrayList<>();
    if (rows < ENOUGH_ROWS) {
      return warnings;
    }
    double[] variances = new double[means.length];
    Arrays.setAll(variances, f -> Math.pow(deviation(f) / schema.features().get(f).scale(), 2));
    double total = Arrays.stream(variances).sum();
    for (int f = 0; f < means.length; f++) {
      String name = schema.features().get(f).name();
      if (means.length > 1 && variances[f] > RULING_SHARE * total) {
        warnings.add(
            String.format(
                Locale.ROOT,
                "'%s' makes %.0f%% of the variance and would rule the distance; check its unit,"
                    + " or agree on a larger scale for it in the schema.",
                name,
                100 * variances[f] / total));
      }
      if (earlier.rows >= ENOUGH_ROWS) {
        compare(f, earlier)
            .ifPresent(
                how ->
                    warnings.add(
                        "'" + name + "' is far from the bank's earlier data: " + how + "."));
      }
    }
    return warnings;
  }

  private Optional<String> compare(int f, Profile earlier) {
    if (Math.min(nonzeros[f], earlier.nonzeros[f]) >= ENOUGH_ROWS) {
      // A ratio of geometric means, which a change of unit moves and a few huge values don't.
      double ratio = Math.pow(2, meanExponent(f) - earlier.meanExponent(f));
      if (ratio > FAR_RATIO || ratio < 1 / FAR_RATIO) {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "its values are about %,.0f times %s",
                Math.max(ratio, 1 / ratio),
                ratio > 1 ? "larger" : "smaller"));
      }
    }
    double shift = Math.abs(means[f] - earlier.means[f]);
    return shift > FAR_DEVIATIONS * Math.max(deviation(f), earlier.deviation(f))
        ? Optional.of("its mean has moved by more than 6 standard deviations")
        : Optional.empty();
  }

  private double meanExponent(int f) {
    return exponents[f] / (double) nonzeros[f];
  }
}
