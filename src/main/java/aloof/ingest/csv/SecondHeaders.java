package aloof.ingest.csv;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.Declared;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.Values;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lines that may head other columns. Set aside as a bad row, such a line would leave the
 * rows under it to be read by the wrong names.
 */
record SecondHeaders(CsvColumns columns, Declared declared) {
  static final String CERTAIN =
      "a second header has other columns than the first; load each part by itself";

  private static final String POSSIBLE =
      "a second header may begin here, since %s. Load each part by itself or, if the line is a row, give --single-header";

  /** Beside a number a word is more likely a typo, which the user must hear of first. */
  private static final String TYPO =
      "%s. Mend it, or give --single-header to make it a bad row. If the line is a second header, load each part by itself";

  /** Why this line refuses its file, or null if it is a row, good or bad. */
  @Nullable String objection(List<String> cells, boolean lastLine) {
    String id = CsvColumns.cell(cells, columns.id);
    boolean hasNumber = columns.textIds() ? hasValue(cells) : NumberText.isNumber(id);
    if (!hasNumber && columns.namesSeveral(cells)) {
      return CERTAIN;
    }
    if (declared.singleHeader()) {
      return null;
    }
    if (columns.namesId(id)) {
      return POSSIBLE.formatted("the id is its column's name");
    }
    // A feature may be named 2024, so its number shows a row only where there is nothing to head.
    if (hasNumber && (lastLine || !columns.textIds())) {
      return null;
    }
    String sign = columns.values.length > 0 ? wordForValue(cells) : movedId(id, cells);
    return sign == null ? null : (hasNumber ? TYPO : POSSIBLE).formatted(sign);
  }

  private boolean hasValue(List<String> cells) {
    return IntStream.of(columns.values)
        .mapToObj(at -> CsvColumns.cell(cells, at))
        .anyMatch(
            cell -> cell.startsWith("[") || cell.startsWith("{") || NumberText.isNumber(cell));
  }

  private @Nullable String wordForValue(List<String> cells) {
    for (int at : columns.values) {
      String cell = CsvColumns.cell(cells, at);
      if (cell.chars().anyMatch(Character::isLetter) && !Values.isEmpty(cell)) {
        try {
          Values.number(cell, NumberText.UNKNOWN);
        } catch (BadCell bad) {
          return "the value of '" + columns.header.get(at) + "' " + bad.reason;
        }
      }
    }
    return null;
  }

  /** A list of ids has only its id to go by. */
  private @Nullable String movedId(String id, List<String> cells) {
    if (cells.stream().allMatch(cell -> cell.isEmpty() || cell.equals(id))) {
      return null;
    }
    if (!columns.textIds()) {
      return "the id is not a number";
    }
    Pattern ids = declared.idPattern();
    if (ids != null && !ids.matcher(id).matches()) {
      return "the id does not match --id-pattern";
    }
    // Beside an id such as A1, ID may be Indonesia.
    return id.chars().noneMatch(Character::isDigit) && cells.stream().anyMatch(columns::namesId)
        ? "another field has the id column's name"
        : null;
  }
}
