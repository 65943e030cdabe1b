package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import aloof.ingest.table.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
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

  /** Fewer small integers may well differ by chance. */
  private static final int ENOUGH_IDS = 10;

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

  /**
   * R writes a row's name first, with no cell in the header. If the last column is empty, that
   * looks like a trailing separator, unless the rows make no records when read from their second
   * field.
   */
  CsvRows.@Nullable Break rowNames(CsvRows rows) {
    if (width != columns.header.size() + 1) {
      return null;
    }
    int[] held =
        IntStream.range(0, rows.rows())
            .filter(row -> holds(rows, row))
            .limit(ENOUGH_PROOFS)
            .toArray();
    IntFunction<List<String>> shifted =
        column -> IntStream.of(held).mapToObj(row -> rows.text(row, column + 1)).toList();
    boolean records =
        shifted.apply(columns.id).stream().allMatch(this::couldBeId)
            && columns.ofFeatures().mapToObj(shifted).allMatch(CsvShape::couldBeFeature);
    // Without features, any word could be one, so the first field must be a row's number.
    boolean numbered = IntStream.of(held).allMatch(row -> rows.text(row, 0).matches("[1-9]\\d*"));
    // No other tool quotes one integer and not the next. The empty column may then be a feature.
    boolean asR = numbered && !columns.textIds() && columns.id == 0 && rows.quotesOnlyFirst();
    boolean beforeEmpty = numbered && hidesEmptyFeatures(shifted);
    return asR
            || beforeEmpty
            || (records && (columns.ofFeatures().findAny().isPresent() || numbered))
        ? new CsvRows.Break(
            rows.line(held[0]),
            "the rows have one field more than the header, which may be the first or the last; export them without row names or trailing separators")
        : null;
  }

  /**
   * Whether the shifted columns make records but for features that are all empty. The schema must
   * allow that, or else the first field must count the rows as R does.
   */
  private boolean hidesEmptyFeatures(IntFunction<List<String>> shifted) {
    List<String> ids = shifted.apply(columns.id);
    List<String> counted = IntStream.rangeClosed(1, ids.size()).mapToObj(String::valueOf).toList();
    boolean namedByR = ids.size() >= ENOUGH_IDS && shifted.apply(-1).equals(counted);
    IntPredicate fits =
        feature ->
            shifted.apply(feature).stream().allMatch(Values::isEmpty)
                ? namedByR || columns.mayBeEmpty(feature)
                : couldBeFeature(shifted.apply(feature));
    return Set.copyOf(ids).size() == ids.size()
        && ids.stream().allMatch(id -> couldBeId(id) && !id.matches("-?\\d*[.,]\\d+"))
        && columns.ofFeatures().allMatch(fits);
  }

  private boolean couldBeId(String cell) {
    return columns.textIds() ? !cell.isEmpty() : cell.matches("-?\\d+(e\\+\\d+)?");
  }

  private static boolean couldBeFeature(List<String> cells) {
    List<String> filled = cells.stream().filter(cell -> !Values.isEmpty(cell)).toList();
    return !filled.isEmpty()
        && filled.stream()
            .allMatch(cell -> NumberText.isNumber(cell) || cell.matches("TRUE|FALSE"));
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
