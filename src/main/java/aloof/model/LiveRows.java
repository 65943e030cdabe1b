package aloof.model;

import java.util.BitSet;

/**
 * A piece as one snapshot sees it: {@code dead} marks rows since replaced, deleted or expired, and
 * is never changed.
 */
public record LiveRows(Rows rows, BitSet dead) {
  public int count() {
    return rows.count() - dead.cardinality();
  }
}
