package aloof.storage.piece;

import aloof.model.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Rows for a load, in arrays that may be longer than needed. It has either {@code ids} or {@code
 * textIds} (UTF-8), and either {@code floats} or {@code doubles}: row after row, as given. A batch
 * of ids to delete has no values.
 *
 * @param times event times in milliseconds since 1970, or {@link #NO_TIME}
 */
public record Batch(
    int rows,
    long @Nullable [] ids,
    byte @Nullable [][] textIds,
    float @Nullable [] floats,
    double @Nullable [] doubles,
    long @Nullable [] times) {
  /** The time of a row that never expires. */
  public static final long NO_TIME = Rows.NO_TIME;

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
