package aloof.ingest.parquet;

import aloof.ingest.table.ColumnCells;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spark's vectors, as lists. It stores each row whole or as its nonzero items, whichever is less.
 */
record SparkVectors(ColumnCells kinds, ColumnCells sizes, ColumnCells indices, ColumnCells values)
    implements ColumnCells {
  static final List<String> FIELDS = List.of("type", "size", "indices", "values");
  private static final Long DENSE = 1L;
  private static final int MAX_SIZE = 100_000;

  @Override
  public @Nullable Object get(int row) {
    if (DENSE.equals(kinds.get(row))) {
      return values.get(row);
    }
    if (!(sizes.get(row) instanceof Long size
        && indices.get(row) instanceof List<?> places
        && values.get(row) instanceof List<?> nonzeros)) {
      return null;
    }
    if (size < 0 || size > MAX_SIZE || places.size() != nonzeros.size()) {
      return List.of();
    }
    List<@Nullable Object> items = new ArrayList<>(Collections.nCopies(size.intValue(), 0.0));
    for (int i = 0; i < places.size(); i++) {
      if (!(places.get(i) instanceof Long place && place >= 0 && place < size)) {
        return List.of();
      }
      items.set(place.intValue(), nonzeros.get(i));
    }
    return items;
  }

  @Override
  public void items(int row, int count, double[] out, int at) {
    if (DENSE.equals(kinds.get(row))) {
      values.items(row, count, out, at);
    } else {
      ColumnCells.super.items(row, count, out, at);
    }
  }
}
