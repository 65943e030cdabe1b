package aloof.index.build;

import aloof.kernel.Kernel;
import aloof.model.Rows;
import aloof.model.RowsView;
import aloof.model.Schema;
import aloof.model.Transform;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Applies a schema's transforms to rows as they are read, so nothing stored depends on them. */
public final class Transformer {
  /** Fewer rows than this are filled and clipped one by one. */
  private static final int BULK_ROWS = 16;

  /** The values that are packed for logarithms at a time, so that they stay in the first cache. */
  private static final int PACKED_VALUES = 1024;

  /** Packed values are padded to a multiple of this, so that even one row's fill whole vectors. */
  private static final int WIDEST_VECTOR = 8;

  private static final Transform LOG = new Transform(null, null, true);

  private final int width;

  /** For each feature, its transform without the logarithm. */
  private final Transform[] limits;

  /** The features that have a stand-in or a clip. */
  private final int[] limited;

  private final int logsInRow;

  /** In a tile of whole rows, the places of the values that get a logarithm. */
  private final int[] logged;

  public Transformer(Schema schema) {
    List<Transform> transforms = Lists.transform(schema.features(), Schema.Feature::transform);
    width = transforms.size();
    limits =
        transforms.stream()
            .map(each -> new Transform(each.missing(), each.clip(), false))
            .toArray(Transform[]::new);
    limited = IntStream.range(0, width).filter(f -> !limits[f].equals(Transform.NONE)).toArray();
    logsInRow = (int) transforms.stream().filter(Transform::log).count();
    int tileRows = logsInRow == 0 ? 0 : Math.ceilDiv(PACKED_VALUES, logsInRow);
    logged =
        IntStream.range(0, tileRows * width)
            .filter(at -> transforms.get(at % width).log())
            .toArray();
  }

  /** Of rows that have the schema's features. */
  public Rows view(Rows given) {
    return limited.length + logsInRow == 0 ? given : new View(given);
  }

  /** Changes the first {@code rows} rows in place, exactly as {@link Transform#apply} would. */
  private void apply(double[] values, int rows) {
    if (limited.length > 0) {
      fillAndClip(values, rows);
    }
    if (logsInRow > 0) {
      takeLogs(values, rows);
    }
  }

  private void fillAndClip(double[] values, int rows) {
    if (rows < BULK_ROWS) {
      for (int at = 0; at < rows * width; at += width) {
        for (int place : limited) {
          values[at + place] = limits[place].apply(values[at + place]);
        }
      }
      return;
    }
    double[] column = new double[rows];
    for (int place : limited) {
      for (int row = 0; row < rows; row++) {
        column[row] = values[row * width + place];
      }
      Kernel.ACTIVE.transform(limits[place], column);
      for (int row = 0; row < rows; row++) {
        values[row * width + place] = column[row];
      }
    }
  }

  /** Row by row, since all columns get the same, and walking down each would miss the cache. */
  private void takeLogs(double[] values, int rows) {
    int all = rows * logsInRow;
    double[] packed =
        new double[Math.ceilDiv(Math.min(all, logged.length), WIDEST_VECTOR) * WIDEST_VECTOR];
    for (int done = 0; done < all; done += logged.length) {
      int from = done / logsInRow * width;
      int count = Math.min(logged.length, all - done);
      pack(values, from, packed, count);
      Kernel.ACTIVE.transform(LOG, packed);
      unpack(packed, count, values, from);
    }
  }

  private void pack(double[] values, int from, double[] packed, int count) {
    Arrays.fill(packed, count, packed.length, 0);
    if (logsInRow == width) {
      System.arraycopy(values, from, packed, 0, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      packed[i] = values[from + logged[i]];
    }
  }

  private void unpack(double[] packed, int count, double[] values, int from) {
    if (logsInRow == width) {
      System.arraycopy(packed, 0, values, from, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      values[from + logged[i]] = packed[i];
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
