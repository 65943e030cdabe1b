package aloof.storage.piece;

import aloof.model.Attributes;
import aloof.model.Rows;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows for a load, in arrays that may be longer than needed. It has either {@code ids} or {@code
 * textIds} (UTF-8), and either {@code floats} or {@code doubles}: row after row, as given. A batch
 * of ids to delete has no values.
 *
 * @param times event times in milliseconds since 1970, or {@link #NO_TIME}
 * @param versions only in a versioned load, where a batch without values tells just of these
 * @param operations with versions: what each row does
 * @param attributes each row's, as {@link aloof.model.Attributes} encodes them. They are not copied
 */
public record Batch(
    int rows,
    long @Nullable [] ids,
    byte @Nullable [][] textIds,
    float @Nullable [] floats,
    double @Nullable [] doubles,
    long @Nullable [] times,
    Version @Nullable [] versions,
    Operation @Nullable [] operations,
    byte @Nullable [][] attributes) {
  /** The time of a row that never expires. */
  public static final long NO_TIME = Rows.NO_TIME;

  /** Without versions and attributes. */
  public Batch(
      int rows,
      long @Nullable [] ids,
      byte @Nullable [][] textIds,
      float @Nullable [] floats,
      double @Nullable [] doubles,
      long @Nullable [] times) {
    this(rows, ids, textIds, floats, doubles, times, null, null, null);
  }

  public byte[] attributes(int row) {
    return attributes == null ? Attributes.NONE : attributes[row];
  }

  public boolean isGood(int row) {
    return operations == null || operations[row].isGood();
  }

  public int goodRows() {
    return operations == null ? rows : (int) IntStream.range(0, rows).filter(this::isGood).count();
  }

  public static Batch of(long[] ids, float[] values) {
    return new Batch(ids.length, ids, null, values, null, null);
  }

  public static Batch of(long[] ids, double[] values) {
    return new Batch(ids.length, ids, null, null, values, null);
  }

  public static Batch ofIds(long[] ids) {
    return new Batch(ids.length, ids, null, null, null, null);
  }
}
