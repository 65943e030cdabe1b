package aloof.index.build;

import static aloof.kernel.Tables.BINS;

import aloof.kernel.Tables;
import java.util.Arrays;

/**
 * Cuts each feature into {@link Tables#BINS} bins. A larger value never gets a lower bin, and
 * nothing else about them matters to an answer. Immutable.
 */
public final class Grid {
  /**
   * A value's step is a float's leading bits: even near the median, and logarithmic farther out.
   */
  private static final int STEP_SHIFT = 16;

  private static final int STEPS = 2048;
  private static final int ONE = Float.floatToRawIntBits(1);

  private final int features;
  private final float perUnit;
  private final float[] medians;
  private final float[] means;
  private final float[] variances;
  private final byte[] bins;

  /** The least and the greatest value in each bin, by {@link Tables#place}. For one thread. */
  public record Ranges(float[] lows, float[] highs) {
    /** Of no values. */
    static Ranges empty(int features) {
      Ranges ranges = new Ranges(new float[features * BINS], new float[features * BINS]);
      // Far beyond all values, yet finite.
      Arrays.fill(ranges.lows, 4 * Margins.WILD);
      Arrays.fill(ranges.highs, -4 * Margins.WILD);
      return ranges;
    }

    public Ranges with(Ranges other) {
      Ranges both = new Ranges(lows.clone(), highs.clone());
      for (int i = 0; i < lows.length; i++) {
        both.lows[i] = Math.min(lows[i], other.lows[i]);
        both.highs[i] = Math.max(highs[i], other.highs[i]);
      }
      return both;
    }
  }

  /**
   * @param columns for each feature, the values of a sample. It sorts them
   * @param unit about the distance between neighbors
   */
  public Grid(float[][] columns, float unit) {
    features = columns.length;
    perUnit = 1 / unit;
    medians = new float[features];
    means = new float[features];
    variances = new float[features];
    bins = new byte[features * STEPS];
    for (int f = 0; f < features; f++) {
      Arrays.sort(columns[f]);
      cut(f, columns[f]);
    }
  }

  private void cut(int feature, float[] sorted) {
    medians[feature] = sorted[sorted.length / 2];
    double[] weights = new double[STEPS];
    double sum = 0;
    double squares = 0;
    for (float value : sorted) {
      weights[step(feature, value)]++;
      sum += value;
      squares += (double) value * value;
    }
    means[feature] = (float) (sum / sorted.length);
    variances[feature] = (float) Math.max(0, (squares - sum * sum / sorted.length) / sorted.length);
    // A low power of the density leaves enough bins for the tails, where the queries are.
    Arrays.setAll(weights, step -> Math.sqrt(Math.sqrt(weights[step])));
    double total = Arrays.stream(weights).sum();
    double before = 0;
    for (int step = 0; step < STEPS; step++) {
      bins[feature * STEPS + step] = (byte) Math.min(BINS - 1, (int) (BINS * before / total));
      before += weights[step];
    }
  }

  /** Each operation keeps the order of values. */
  private int step(int feature, float value) {
    float units = (value - medians[feature]) * perUnit;
    int size = (Float.floatToRawIntBits(Math.abs(units) + 1) - ONE) >> STEP_SHIFT;
    return STEPS / 2
        + (Math.min(size, STEPS / 2 - 1) ^ (Float.floatToRawIntBits(units + 0f) >> 31));
  }

  public int bin(int feature, float value) {
    return bins[feature * STEPS + step(feature, value)];
  }

  /** The mean squared gap from a value to the sample's. */
  public float oddness(int feature, float value) {
    float gap = value - means[feature];
    return gap * gap + variances[feature];
  }

  /** Writes the bins of a row, and widens their ranges. */
  void encode(float[] values, byte[] into, int at, Ranges ranges) {
    float[] lows = ranges.lows;
    float[] highs = ranges.highs;
    for (int f = 0; f < features; f++) {
      float value = values[f];
      int bin = bin(f, value);
      into[at + f] = (byte) bin;
      int place = Tables.place(f, bin);
      if (value < lows[place]) {
        lows[place] = value;
      }
      if (value > highs[place]) {
        highs[place] = value;
      }
    }
  }
}
