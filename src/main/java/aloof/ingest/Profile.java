package aloof.ingest;

import aloof.model.Schema;
import aloof.proto.FeatureProfile;
import aloof.storage.piece.Batch;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Statistics of each feature over some rows, and the warnings that follow from them. */
final class Profile {
  private static final int ENOUGH_ROWS = 20;
  private static final int SAMPLED_STEP = 61;
  private static final double RULING_SHARE = 0.9;
  private static final double FAR_RATIO = 8;
  private static final double FAR_DEVIATIONS = 6;

  private long rows;
  private final double[] means;
  private final double[] squares;
  private final long[] nonzeros;
  private final long[] exponents;
  private final long[] empties;

  /** Of a bank's history: the extremes of a single load's mean exponent. */
  private final float[] lowest;

  private final float[] highest;

  Profile(int features) {
    means = new double[features];
    squares = new double[features];
    nonzeros = new long[features];
    exponents = new long[features];
    empties = new long[features];
    lowest = new float[features];
    highest = new float[features];
  }

  Profile(FeatureProfile stored) {
    rows = stored.getRows();
    means = Doubles.toArray(stored.getMeansList());
    squares = Doubles.toArray(stored.getSquaresList());
    nonzeros = Longs.toArray(stored.getNonzerosList());
    exponents = Longs.toArray(stored.getExponentsList());
    empties = Arrays.copyOf(Longs.toArray(stored.getEmptiesList()), means.length);
    lowest = new float[means.length];
    highest = new float[means.length];
    for (int f = 0; f < means.length; f++) {
      boolean known = f < stored.getLowestCount();
      lowest[f] = known ? stored.getLowest(f) : (float) meanExponent(f);
      highest[f] = known ? stored.getHighest(f) : (float) meanExponent(f);
    }
  }

  FeatureProfile toMessage() {
    return FeatureProfile.newBuilder()
        .setRows(rows)
        .addAllMeans(Doubles.asList(means))
        .addAllSquares(Doubles.asList(squares))
        .addAllNonzeros(Longs.asList(nonzeros))
        .addAllExponents(Longs.asList(exponents))
        .addAllEmpties(Longs.asList(empties))
        .addAllLowest(Floats.asList(lowest))
        .addAllHighest(Floats.asList(highest))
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

  /** Adds a few rows from all over a batch of float32 values, if it has any. */
  void addSample(Batch batch) {
    float[] values = batch.floats();
    if (values != null) {
      int count = Math.ceilDiv(batch.rows(), SAMPLED_STEP);
      double[] sample = new double[count * means.length];
      Arrays.setAll(
          sample,
          at -> values[at / means.length * SAMPLED_STEP * means.length + at % means.length]);
      add(sample, count);
    }
  }

  /** Sums are taken from the first value, so that a large mean doesn't drown the variance. */
  private void addColumn(double[] values, int count, int f) {
    int empty = 0;
    while (empty < count && Double.isNaN(values[empty * means.length + f])) {
      empty++;
    }
    double origin = empty < count ? values[empty * means.length + f] : 0;
    double sum = 0;
    double squared = 0;
    int nonzero = 0;
    long exponent = 0;
    for (int row = empty; row < count; row++) {
      double value = values[row * means.length + f];
      if (Double.isNaN(value)) {
        empty++;
        continue;
      }
      sum += value - origin;
      squared += (value - origin) * (value - origin);
      // 1 or 0, without a branch that a column of flags would mispredict.
      int counts = (int) (-(Double.doubleToRawLongBits(value) & Long.MAX_VALUE) >>> 63);
      nonzero += counts;
      exponent += counts * (long) Math.getExponent(value);
    }
    int present = count - empty;
    if (present > 0) {
      merge(f, present, origin + sum / present, Math.max(0, squared - sum * sum / present));
    }
    empties[f] += empty;
    nonzeros[f] += nonzero;
    exponents[f] += exponent;
  }

  void add(Profile other) {
    for (int f = 0; f < means.length; f++) {
      merge(f, other.present(f), other.means[f], other.squares[f]);
      empties[f] += other.empties[f];
      nonzeros[f] += other.nonzeros[f];
      exponents[f] += other.exponents[f];
    }
    rows += other.rows;
  }

  void addLoad(Profile load) {
    for (int f = 0; f < means.length; f++) {
      if (load.nonzeros[f] > 0) {
        float exponent = (float) load.meanExponent(f);
        lowest[f] = nonzeros[f] == 0 ? exponent : Math.min(lowest[f], exponent);
        highest[f] = nonzeros[f] == 0 ? exponent : Math.max(highest[f], exponent);
      }
    }
    add(load);
  }

  /** The largest factor between this size and that of any one load. */
  double farthestLoad(int f, double size) {
    return Math.max(size / Math.pow(2, lowest[f]), Math.pow(2, highest[f]) / size);
  }

  private void merge(int f, long count, double mean, double squared) {
    double share = count / (double) Math.max(1, present(f) + count);
    double gap = mean - means[f];
    means[f] += gap * share;
    squares[f] += squared + gap * gap * present(f) * share;
  }

  private long present(int f) {
    return rows - empties[f];
  }

  long nonzeros(int f) {
    return nonzeros[f];
  }

  /** About the geometric mean of the values other than zero. */
  double size(int f) {
    return Math.pow(2, meanExponent(f));
  }

  /** The deviation, counted for each value other than zero, so that rare values keep theirs. */
  double spread(int f) {
    return Math.sqrt(squares[f] / Math.max(1, nonzeros[f]));
  }

  double deviation(int f) {
    return Math.sqrt(squares[f] / Math.max(1, present(f)));
  }

  /**
   * Compares these rows with each other and with the bank's {@code earlier} ones.
   *
   * @param transformed the same rows after the schema's transforms
   */
  List<String> warnings(Schema schema, Profile transformed, Profile earlier) {
    List<String> warnings = new ArrayList<>();
    if (rows < ENOUGH_ROWS) {
      return warnings;
    }
    double[] variances = new double[means.length];
    Arrays.setAll(
        variances, f -> Math.pow(transformed.deviation(f) / schema.features().get(f).scale(), 2));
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
      if (Math.min(present(f), earlier.present(f)) >= ENOUGH_ROWS) {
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
      double ratio = size(f) / earlier.size(f);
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
