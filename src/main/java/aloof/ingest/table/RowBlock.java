package aloof.ingest.table;

import org.jspecify.annotations.Nullable;

/** Consecutive rows of a table, not yet converted. Another thread than its maker may read it. */
public interface RowBlock {
  /** What is wrong with a row as a whole, and its text. */
  record Flaw(String column, String reason, String text) {}

  int rows();

  ColumnCells cells(int column);

  /** Where the row is, such as "row 12 (line 13)". */
  String place(int row);

  /** The progress that this block stands for: bytes of a file, or rows of a query. */
  long work();

  /** Whether a column's cells lie together in memory, rather than a row's. */
  default boolean columnar() {
    return false;
  }

  default @Nullable Flaw flaw(int row) {
    return null;
  }
}
