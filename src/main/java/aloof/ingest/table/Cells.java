package aloof.ingest.table;

import org.jspecify.annotations.Nullable;

/** One column of a block. */
@FunctionalInterface
public interface Cells {
  /** Null if empty, else a number, boolean, string, java.time value, UUID, or a list of those. */
  @Nullable Object get(int row);

  /** The cell as a number without boxing, or NaN to send the caller to {@link #get}. */
  default double quick(int row) {
    return Double.NaN;
  }
}
