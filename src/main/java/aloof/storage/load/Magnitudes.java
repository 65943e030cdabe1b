package aloof.storage.load;

import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Each feature's largest magnitude among some rows. The catalog judges them at the commit, since
 * the schema may change until then.
 */
public final class Magnitudes {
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

  public Map<String, Double> byName() {
    Map<String, Double> named = new LinkedHashMap<>();
    for (int feature = 0; feature < largest.length; feature++) {
      named.put(columns.features().get(feature).name(), largest[feature]);
    }
    return named;
  }
}
