package aloof.index.build;

import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.model.RowsView;
import aloof.model.Schema;
import aloof.model.Transform;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Applies a schema's transforms to rows as they are read, so nothing stored depends on them. */
public final class Transformer {
  /** Fewer logarithms than this are taken one by one. */
  private static final int BULK_ROWS = 16;

  private final int width;
  private final int[] places;
  private final Transform[] transforms;

  public Transformer(Schema schema) {
    List<Schema.Feature> features = schema.features();
    width = features.size();
    places = IntStream.range(0, width).filter(f -> features.get(f).isTransformed()).toArray();
    transforms =
        Arrays.stream(places).mapToObj(f -> features.get(f).transform()).toArray(Transform[]::new);
  }

  /** Of rows that have the schema's features. */
  public Rows view(Rows given) {
    return places.length == 0 ? given : new View(given);
  }

  /** Changes the first {@code rows} rows in place, exactly as {@link Transform#apply} would. */
  private void apply(double[] values, int rows) {
    if (rows < BULK_ROWS) {
      for (int at = 0; at < rows * width; at += width) {
        for (int t = 0; t < places.length; t++) {
          values[at + places[t]] = transforms[t].apply(values[at + places[t]]);
        }
      }
      return;
    }
    double[] column = new double[rows];
    for (int t = 0; t < places.length; t++) {
      applyToColumn(transforms[t], values, places[t], column);
    }
  }

  private void applyToColumn(Transform transform, double[] values, int place, double[] column) {
    for (int row = 0; row < column.length; row++) {
      column[row] = values[row * width + place];
    }
    Kernel.ACTIVE.transform(transform, column);
    for (int row = 0; row < column.length; row++) {
      values[row * width + place] = column[row];
    }
  }

  private final class View extends RowsView {
    View(Rows given) {
      super(given);
    }

    @Override
    public Rows given() {
      return piece;
    }

    @Override
    public boolean wide() {
      return true;
    }

    @Override
    public void read(int from, int rows, float[] into) {
      throw new IllegalStateException("Transformed values are float64.");
    }

    @Override
    public void read(int from, int rows, double[] into) {
      piece.read(from, rows, into);
      apply(into, rows);
    }
  }
}
