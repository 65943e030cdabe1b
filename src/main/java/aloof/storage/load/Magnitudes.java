package aloof.storage.load;

import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Each feature's largest magnitude among some rows. The catalog judges them at the commit, since
 * the schema may change until then. Its log outlasts the rows, so it gets only rough bounds.
 */
public final class Magnitudes {
  /** In scales. A new scale must be 1e20 times smaller to put this past the limit of 1e30. */
  private static final double LEAST_BOUND = 0x1p32;

  /** All but two bits of a mantissa, so that a bound is at most a quarter too large. */
  private static final long DROPPED_BITS = (1L << 50) - 1;

  private final Schema columns;
  private final double[] largest;

  public Magnitudes(Schema columns) {
    this.columns = columns;
    this.largest = new double[columns.size()];
  }

  public Schema columns() {
    return columns;
  }

  void add(Batch batch) {
    float[] floats = batch.floats();
    double[] doubles = batch.doubles();
    int width = largest.length;
    for (int at = 0; at < batch.rows() * width; at += width) {
      if (floats != null) {
        for (int feature = 0; feature < width; feature++) {
          add(feature, floats[at + feature]);
        }
      } else if (doubles != null) {
        for (int feature = 0; feature < width; feature++) {
          add(feature, doubles[at + feature]);
        }
      }
    }
  }

  /** An empty value, NaN, has no magnitude. */
  public void add(int feature, double value) {
    if (Math.abs(value) > largest[feature]) {
      largest[feature] = Math.abs(value);
    }
  }

  /** No magnitude is above its feature's bound. */
  public Map<String, Double> byName() {
    Map<String, Double> named = new LinkedHashMap<>();
    for (int feature = 0; feature < largest.length; feature++) {
      Schema.Feature column = columns.features().get(feature);
      named.put(column.name(), roundUp(Math.max(largest[feature], LEAST_BOUND * column.scale())));
    }
    return named;
  }

  private static double roundUp(double size) {
    long bits = Double.doubleToLongBits(Math.min(size, Double.MAX_VALUE));
    return Math.min(Double.MAX_VALUE, Double.longBitsToDouble((bits | DROPPED_BITS) + 1));
  }
}
