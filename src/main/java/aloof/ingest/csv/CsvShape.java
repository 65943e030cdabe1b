package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the header and the first rows show of a whole file.
 *
 * @param width the fields of every good row
 */
record CsvShape(
    CsvColumns columns, char separator, int width, NumberText spelling, NumberText idSpelling) {
  private static final int ENOUGH_PROOFS = 100;

  static CsvShape of(
      CsvColumns columns,
      char separator,
      CsvRows rows,
      Set<Integer> wanted,
      @Nullable NumberText given) {
    int width = commonestWidth(columns, rows);
    if (given != null) {
      return new CsvShape(columns, separator, width, given, given);
    }
    boolean readsIds = !columns.textIds() && wanted.contains(columns.id);
    NumberText ofIds = readsIds ? proven(rows, List.of(columns.id)) : null;
    NumberText spelling = proven(rows, columns.numeric(wanted));
    if (spelling == null && separator == ',' && columns.header.size() > 1) {
      spelling = NumberText.POINT_LIKELY;
    } else if (spelling == null) {
      spelling = ofIds == null ? NumberText.UNKNOWN : ofIds;
    }
    return new CsvShape(columns, separator, width, spelling, ofIds == null ? spelling : ofIds);
  }

  /** Among the rows that fit the header. A tie goes to the width nearest to the header's. */
  private static int commonestWidth(CsvColumns columns, CsvRows rows) {
    int own = columns.header.size();
    Map<Integer, Long> counts =
        IntStream.range(0, rows.rows())
            .filter(row -> fits(columns, rows, row))
            .boxed()
            .collect(Collectors.groupingBy(rows::width, Collectors.counting()));
    return counts.entrySet().stream()
        .max(
            Map.Entry.<Integer, Long>comparingByValue()
                .thenComparing(Comparator.comparingInt(count -> -Math.abs(count.getKey() - own))))
        .map(Map.Entry::getKey)
        .orElse(own);
  }

  /** Whether the row differs from the header in its width by separators at the end at most. */
  private static boolean fits(CsvColumns columns, CsvRows rows, int row) {
    int width = rows.width(row);
    return width >= columns.named
        && (width <= columns.header.size() || rows.emptyFrom(row, columns.header.size()));
  }

  /** A row of another width may have its cells shifted, even if all the wanted ones are there. */
  boolean holds(CsvRows rows, int row) {
    return rows.width(row) == width && fits(columns, rows, row);
  }

  /**
   * Rows that are wider than the header are good only if all are. Beside one as wide as the header,
   * they may be the shifted ones.
   */
  CsvRows.@Nullable Break contradiction(CsvRows rows) {
    int own = columns.header.size();
    for (int row = 0; width > own && row < rows.rows(); row++) {
      if (rows.width(row) == own) {
        return new CsvRows.Break(
            rows.line(row),
            ("the row has the header's %s fields where most have %s, so it is not known which rows"
                    + " have their cells shifted")
                .formatted(own, width));
      }
    }
    return null;
  }

  /** The mark that most of the first telling cells prove. */
  private static @Nullable NumberText proven(CsvRows rows, List<Integer> columns) {
    List<NumberText> proofs = new ArrayList<>();
    for (int row = 0; row < rows.rows() && proofs.size() < ENOUGH_PROOFS; row++) {
      for (int column : columns) {
        NumberText proof = NumberText.provenBy(rows.text(row, column));
        if (proof != null) {
          proofs.add(proof);
        }
      }
    }
    return NumberText.commonest(proofs);
  }
}
