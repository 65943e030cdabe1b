package aloof.ingest;

import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives each column of a table one decimal mark for the numbers that it holds as text. Unless the
 * source or the user says which, the column's first telling cells do.
 */
final class DecimalMarks {
  private final Table table;
  private final Collection<Integer> columns;
  private final @Nullable NumberText given;
  private final Map<Integer, NumberText> proven = new HashMap<>();

  /** Columns of numbers or other typed values, which need no mark. */
  private final Set<Integer> typed = new HashSet<>();

  /** Columns in which 1.234 has been read as a fraction, for want of any comma. */
  private final Set<Integer> assumed = new HashSet<>();

  DecimalMarks(Table table, Collection<Integer> columns, @Nullable NumberText given) {
    this.table = table;
    this.columns = columns;
    this.given = given;
  }

  /** The spelling of each column. Called for each block in turn. */
  Map<Integer, NumberText> of(RowBlock block) {
    Set<Integer> unclear = new HashSet<>();
    for (int column : columns) {
      if (known(block, column) == null && !typed.contains(column) && examine(block, column)) {
        unclear.add(column);
      }
    }
    boolean commas = proven.containsValue(NumberText.COMMA);
    assumed.removeIf(column -> proven.get(column) == NumberText.POINT);
    if (commas && !assumed.isEmpty()) {
      throw unclear("later rows have decimal commas");
    }
    if (!commas) {
      assumed.addAll(unclear);
    }
    NumberText otherwise = commas ? NumberText.UNKNOWN : NumberText.POINT_LIKELY;
    Map<Integer, NumberText> spellings = new HashMap<>();
    for (int column : columns) {
      spellings.put(column, Objects.requireNonNullElse(known(block, column), otherwise));
    }
    return spellings;
  }

  /** After the last block. A point in any column shows how the table's writer spells a fraction. */
  void requireProven() {
    if (!assumed.isEmpty() && !proven.containsValue(NumberText.POINT)) {
      throw unclear("each has three digits after it");
    }
  }

  private Refusal unclear(String why) {
    return new Refusal(
        "%s, column '%s': a point may be a thousands mark, since %s; set --decimal to point or comma."
            .formatted(table.name(), table.columns().get(Collections.min(assumed)).name(), why));
  }

  private @Nullable NumberText known(RowBlock block, int column) {
    NumberText own = block.cells(column).spelling();
    return own != null ? own : given != null ? given : proven.get(column);
  }

  /** Notes the mark that the cells prove. If none, says whether some are like 1.234. */
  private boolean examine(RowBlock block, int column) {
    ColumnCells cells = block.cells(column);
    List<NumberText> proofs = new ArrayList<>();
    boolean unclear = false;
    for (int row = 0; row < block.rows() && !typed.contains(column); row++) {
      Object cell = cells.get(row);
      for (Object item : cell instanceof List<?> list ? list : Collections.singleton(cell)) {
        if (item instanceof String text) {
          NumberText proof = NumberText.provenBy(text);
          if (proof != null) {
            proofs.add(proof);
          }
          unclear = unclear || (proof == null && text.contains(".") && NumberText.isNumber(text));
        } else if (item instanceof Number || item instanceof Boolean) {
          typed.add(column);
        }
      }
    }
    NumberText mark = NumberText.commonest(proofs);
    if (mark != null) {
      proven.put(column, mark);
    }
    return mark == null && unclear;
  }
}
