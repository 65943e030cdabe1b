package aloof.ingest.csv;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.Values;
import aloof.storage.piece.Batch;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R writes a row's name first, with no cell in the header. If the last column is empty, that looks
 * like a trailing separator, unless the rows make no records when read from their second field.
 */
final class RowNames {
  private static final String UNCLEAR =
      "the rows have one field more than the header, which may be the first or the last; export them without row names or, if each row ends in a separator, give --trailing-separator";

  private static final int SAMPLE_ROWS = 100;

  /** Fewer small integers may well differ by chance. */
  private static final int ENOUGH_IDS = 10;

  private final CsvColumns columns;
  private final CsvRows rows;
  private final ReadOptions options;

  /** The rows of the usual width. */
  private final int[] held;

  private RowNames(CsvShape shape, CsvRows rows, ReadOptions options) {
    columns = shape.columns();
    this.rows = rows;
    this.options = options;
    held = IntStream.range(0, rows.rows()).filter(row -> shape.holds(rows, row)).toArray();
  }

  /** Null unless a file's first rows may begin with names. */
  static CsvRows.@Nullable Break doubt(CsvShape shape, CsvRows rows, ReadOptions options) {
    if (shape.width() != shape.columns().header.size() + 1
        || options.declared().trailingSeparator()) {
      return null;
    }
    var names = new RowNames(shape, rows, options);
    return names.mayBeFirst() ? new CsvRows.Break(rows.line(names.held[0]), UNCLEAR) : null;
  }

  private boolean mayBeFirst() {
    // Without features, any word could be one, so the first field must be a row's number.
    boolean numbered = sample(0).stream().allMatch(name -> name.matches("0|[1-9]\\d{0,17}"));
    // No other tool quotes one integer and not the next. The empty column may then be a feature.
    if (numbered && !columns.textIds() && columns.id == 0 && rows.quotesOnlyFirst()) {
      return true;
    }
    if (!shifted(columns.id).stream().allMatch(this::couldBeId)) {
      return false;
    }
    boolean records =
        columns.ofFeatures().mapToObj(this::shifted).allMatch(RowNames::couldBeFeature);
    return (records && (columns.ofFeatures().findAny().isPresent() || numbered))
        || (numbered && hidesEmptyFeatures() && !shiftedIdsAreTheTimes());
  }

  /** Times differ as ids do. Elsewhere a time column shows nothing, since it may follow a date. */
  private boolean shiftedIdsAreTheTimes() {
    int column = options.timeColumn() == null ? -1 : columns.column(options.timeColumn());
    if (column != columns.id + 1) {
      return false;
    }
    var times = new EventTimes(options.timeFormat(), options.zone());
    return sample(column).stream().anyMatch(cell -> isTime(times, cell))
        && shifted(column).stream().noneMatch(cell -> isTime(times, cell))
        && !shifted(column).stream().allMatch(Values::isEmpty);
  }

  private static boolean isTime(EventTimes times, String cell) {
    try {
      return times.millis(cell) != Batch.NO_TIME;
    } catch (BadCell _) {
      return false;
    }
  }

  /**
   * Whether the shifted columns make records but for features that are all empty. The schema must
   * allow that, or else the first two fields must look like R's.
   */
  private boolean hidesEmptyFeatures() {
    List<String> ids = shifted(columns.id);
    boolean namedByR = countsRowsWhoseIdsDiffer() || followsSerialIds();
    IntPredicate fits =
        feature ->
            shifted(feature).stream().allMatch(Values::isEmpty)
                ? namedByR || columns.mayBeEmpty(feature)
                : couldBeFeature(shifted(feature));
    return allDiffer(ids)
        && ids.stream().noneMatch(id -> id.matches("-?\\d*[.,]\\d+"))
        && columns.ofFeatures().allMatch(fits);
  }

  /** A hundred amounts often differ, so this looks at all the rows at hand. */
  private boolean countsRowsWhoseIdsDiffer() {
    List<String> names = sample(0);
    return names.size() >= ENOUGH_IDS
        && names.equals(IntStream.rangeClosed(1, names.size()).mapToObj(String::valueOf).toList())
        && allDiffer(fields(columns.id + 1, held.length));
  }

  /**
   * Serial ids keep their distance from the row names through a filter or a sort. Small numbers may
   * by chance.
   */
  private boolean followsSerialIds() {
    List<String> names = sample(0);
    List<String> ids = shifted(columns.id);
    return ids.size() > 1
        && ids.stream().allMatch(id -> id.matches("\\d{4,18}"))
        && IntStream.range(0, ids.size())
                .mapToLong(at -> Long.parseLong(ids.get(at)) - Long.parseLong(names.get(at)))
                .distinct()
                .count()
            == 1;
  }

  private static boolean allDiffer(List<String> cells) {
    return Set.copyOf(cells).size() == cells.size();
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

  /** A column's first cells, if the rows begin with names. */
  private List<String> shifted(int column) {
    return sample(column + 1);
  }

  private List<String> sample(int field) {
    return fields(field, SAMPLE_ROWS);
  }

  private List<String> fields(int field, int mostRows) {
    return IntStream.of(held).limit(mostRows).mapToObj(row -> rows.text(row, field)).toList();
  }
}
