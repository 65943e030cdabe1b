package aloof.index.build;

import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.model.Score;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Maps stored values to float32 rows near zero and near unit size, so that large offsets, tiny
 * values and huge values all keep their precision. Distances shrink or grow by the power of two
 * {@code unit}.
 */
public final class Frame {
  final BlockLayout layout;
  public final double unit;
  private final double[] scales;
  private final boolean scaled;
  private final double[] origin;
  private final float[] narrowOrigin;
  private final float[] narrowUnit;
  private final boolean narrow;

  /** Centers on the medians of some scaled records. */
  Frame(double[] scales, List<double[]> sample) {
    this.scales = scales;
    layout = new BlockLayout(scales.length);
    scaled = Arrays.stream(scales).anyMatch(scale -> scale != 1);
    origin = new double[scales.length];
    for (int f = 0; f < origin.length; f++) {
      int feature = f;
      origin[f] = quantile(sample.stream().mapToDouble(row -> row[feature]), 0.5, 0);
    }
    double spread =
        quantile(
            sample.stream()
                .mapToDouble(row -> Score.squaredDistance(row, origin))
                .filter(square -> square > 0),
            0.75,
            1);
    unit = Math.scalb(1.0, Math.clamp(-Math.getExponent(spread) / 2, -100, 100));
    narrowOrigin = layout.newRows(1);
    narrowUnit = layout.newRows(1);
    for (int f = 0; f < origin.length; f++) {
      narrowOrigin[f] = (float) origin[f];
      narrowUnit[f] = (float) unit;
    }
    narrow = !scaled && Arrays.stream(origin).allMatch(value -> value == (float) value);
  }

  private static double quantile(DoubleStream values, double share, double ifNone) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? ifNone : sorted[(int) (sorted.length * share)];
  }

  /** A scaled point in the frame, before it is rounded to float32. */
  public double[] precise(double[] point) {
    double[] moved = new double[point.length];
    Arrays.setAll(moved, f -> shift(point[f], f));
    return moved;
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

    /** Reads at most a chunk. */
    void read(Rows source, int from, int count, float[] rows) {
      if (narrow && !source.wide()) {
        source.read(from, count, floats);
        Kernel.ACTIVE.shift(layout, floats, count, narrowOrigin, narrowUnit, rows, 0);
        return;
      }
      source.read(from, count, doubles);
      int features = scales.length;
      for (int r = 0; r < count; r++) {
        int to = r * layout.stride();
        for (int f = 0; f < features; f++) {
          rows[to + f] = (float) shift(doubles[r * features + f] / scales[f], f);
        }
      }
    }
  }
}
