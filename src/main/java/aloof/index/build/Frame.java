package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.model.Rows;
import java.util.Arrays;
import java.util.List;

/**
 * Maps stored values to float32 rows near zero and near unit size, so that large offsets, tiny
 * values and huge values all keep their precision. Distances shrink or grow by the power of two
 * {@code unit}.
 *
 * <p>The defining distance rounds each feature's square, and under 2^-1022 that rounding is no
 * longer relative: it is up to 2^-1075, and a gap under 2^-538 leaves a square of 0. The methods
 * that turn lengths in the frame into defining distances allow for both.
 */
public final class Frame {
  static final int SAMPLE = 255;

  /** Records may spread, shrink or move by this many times their spread, and keep a frame. */
  private static final double LEEWAY = 0x1p16;

  /** Records within this distance of each other are at a defining distance of 0. */
  private static final double VANISHING = 0x1p-538;

  /** Covers the roundings of a conversion. */
  private static final double UP = 1 + 0x1p-40;

  final BlockLayout layout;
  public final double unit;

  /** What each stored feature is divided by. */
  public final double[] scales;

  /** In the frame: how far underflow may move a defining distance, either way. */
  public final double underflow;

  private final double[] origin;
  private final float[] narrowOrigin;
  private final float[] narrowUnit;
  private final boolean narrow;

  private Frame(double[] scales, double[] origin, double unit) {
    this.scales = scales;
    this.origin = origin;
    this.unit = unit;
    layout = new BlockLayout(scales.length);
    underflow = Math.sqrt(scales.length / 2.0) * 0x1p-537 * unit * UP;
    narrowOrigin = layout.newRows(1);
    narrowUnit = layout.newRows(1);
    for (int f = 0; f < origin.length; f++) {
      narrowOrigin[f] = (float) origin[f];
      narrowUnit[f] = (float) unit;
    }
    narrow =
        unit <= 0x1p100
            && Arrays.stream(scales).allMatch(scale -> scale == 1)
            && Arrays.stream(origin).allMatch(value -> value == (float) value);
  }

  /** Centers on the medians of a sample of the live records. */
  static Frame around(double[] scales, RowRefs pieces) {
    int[] refs = RowRefs.spaced(pieces.live(), Math.min(SAMPLE, pieces.records()), 1);
    Arrays.stream(refs).forEach(pieces::expect);
    List<double[]> sample = Arrays.stream(refs).mapToObj(ref -> pieces.point(ref, scales)).toList();
    double[] origin = new double[scales.length];
    Arrays.setAll(
        origin, f -> quantile(sample.stream().mapToDouble(row -> row[f]).toArray(), 0.5, 0));
    double[] gaps =
        sample.stream()
            .mapToDouble(row -> largestGap(row, origin))
            .filter(gap -> gap > 0)
            .toArray();
    double near = quantile(gaps, 0.25, 1);
    double far = quantile(gaps, 0.75, 1);
    // Where many records share a huge code, they are left wild so that the others stay apart.
    double spread = far > near * Margins.WILD ? near : far;
    return new Frame(
        scales, origin, Math.scalb(1.0, Math.clamp(-Math.getExponent(spread), -100, 540)));
  }

  /** Whether it still serves the live records about as well as a new frame would. */
  boolean suits(RowRefs pieces) {
    Frame best = around(scales, pieces);
    return Math.max(unit / best.unit, best.unit / unit) <= LEEWAY
        && largestGap(origin, best.origin) * best.unit <= LEEWAY;
  }

  private static double quantile(double[] values, double share, double ifNone) {
    Arrays.sort(values);
    return values.length == 0 ? ifNone : values[(int) (values.length * share)];
  }

  private static double largestGap(double[] row, double[] origin) {
    double largest = 0;
    for (int f = 0; f < row.length; f++) {
      largest = Math.max(largest, Math.abs(row[f] - origin[f]));
    }
    return largest;
  }

  /** At least the defining distance of two records within this length in the frame. */
  public double distance(double length) {
    return length < VANISHING * unit
        ? 0
        : Math.sqrt(length * length + underflow * underflow) / unit * UP;
  }

  /**
   * At least the sum of k defining distances, whose lengths in the frame have at most this mean.
   */
  public double score(int k, double meanLength) {
    return k * meanLength < VANISHING * unit ? 0 : k * (meanLength + underflow) / unit;
  }

  /**
   * At least the length in the frame of a defining squared distance, but for {@link #underflow}.
   */
  public double length(double square) {
    return Math.sqrt(square) * unit * UP;
  }

  void write(ArrayWriter out) {
    out.doubles(scales).doubles(origin).number(Math.getExponent(unit));
  }

  static Frame read(ArrayReader in) {
    return new Frame(in.doubles(), in.doubles(), Math.scalb(1.0, in.number()));
  }

  /** A scaled point in the frame, before it is rounded to float32. */
  public double[] precise(double[] point) {
    double[] moved = new double[point.length];
    Arrays.setAll(moved, f -> shift(point[f], f));
    return moved;
  }

  /** A scaled point's largest feature in the frame, since its norm's square may overflow. */
  public double leastNorm(double[] point) {
    return Arrays.stream(precise(point)).map(Math::abs).max().orElseThrow();
  }

  private double shift(double scaled, int feature) {
    return (scaled - origin[feature]) * unit;
  }

  /** Writes the difference of two such points as a row. */
  public static void offset(double[] point, double[] anchor, float[] row) {
    for (int f = 0; f < point.length; f++) {
      row[f] = (float) (point[f] - anchor[f]);
    }
  }

  /** Writes one scaled point as a row. */
  void place(double[] point, float[] rows, int at) {
    for (int f = 0; f < point.length; f++) {
      rows[at + f] = (float) shift(point[f], f);
    }
  }

  /** Reads stored rows into the frame. For one thread. */
  final class Reader {
    private final float[] floats = layout.newRows(Rows.CHUNK);
    private final double[] doubles = new double[Rows.CHUNK * scales.length];

    /** Reads at most a chunk, into the rows from number {@code at} on. */
    void read(Rows source, int from, int count, float[] rows, int at) {
      if (narrow && !source.wide()) {
        source.read(from, count, floats);
        Kernel.ACTIVE.shift(layout, floats, count, narrowOrigin, narrowUnit, rows, at);
        return;
      }
      source.read(from, count, doubles);
      int features = scales.length;
      for (int r = 0; r < count; r++) {
        int to = (at + r) * layout.stride();
        for (int f = 0; f < features; f++) {
          rows[to + f] = (float) shift(doubles[r * features + f] / scales[f], f);
        }
      }
    }
  }
}
