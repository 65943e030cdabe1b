package aloof.ingest.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whether rows that a note from before 0.4.0 doesn't know may be old ones, which a wider type
 * spells anew. Such a type respells all of its column's cells of one form. So a known row vouches
 * for those that have its form, and a row with any other is in doubt while an old one is missing.
 */
final class OldSpellings {
  private enum Form {
    /** A float32 that takes more digits as a float64, as 0.1 does. */
    LONG_FLOAT,
    OTHER
  }

  private record Cell(int column, Form form) {}

  private final Set<Cell> ofKnown = new HashSet<>();
  private final Set<Cell> ofUnknown = new HashSet<>();
  private long knownRows;

  void add(Map<Integer, @Nullable Object> row, boolean known) {
    knownRows += known ? 1 : 0;
    row.forEach((column, cell) -> add(column, cell, known ? ofKnown : ofUnknown));
  }

  private static void add(int column, @Nullable Object cell, Set<Cell> to) {
    switch (cell) {
      case null -> {}
      case List<?> items -> items.forEach(item -> add(column, item, to));
      case Double real when isLongFloat(real) -> to.add(new Cell(column, Form.LONG_FLOAT));
      default -> to.add(new Cell(column, Form.OTHER));
    }
  }

  private static boolean isLongFloat(double real) {
    return (float) real == real && !Float.toString((float) real).equals(Double.toString(real));
  }

  boolean inDoubt(long rowsTaken) {
    return knownRows < rowsTaken && !ofKnown.containsAll(ofUnknown);
  }
}
