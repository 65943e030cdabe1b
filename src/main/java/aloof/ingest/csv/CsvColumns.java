package aloof.ingest.csv;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Expected;
import aloof.ingest.table.NumberText;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV file's columns, and what they show a line to be: a title or a row. */
final class CsvColumns {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher OTHER_LINE_END = CharMatcher.anyOf("\u0085\u2028\u2029");

  final List<String> header;

  /** The columns up to the last that has a name. */
  final int named;

  /** -1 if there is none, which is refused later. */
  final int id;

  /** The features, or the list that holds them. */
  final int[] values;

  private final Expected expected;
  private final List<String> keys;
  private final int[] features;
  private final Set<String> expectedNames;

  CsvColumns(List<String> header, Expected expected, @Nullable String listColumn) {
    this.header = header;
    this.expected = expected;
    int last = header.size();
    while (last > 1 && header.get(last - 1).isBlank()) {
      last--;
    }
    named = last;
    keys = header.stream().map(ColumnMap::key).toList();
    id = column(expected.id());
    features = expected.features().stream().mapToInt(this::column).filter(at -> at >= 0).toArray();
    values = listColumn == null ? features : new int[] {column(listColumn)};
    expectedNames = words(expected.names());
  }

  int column(String name) {
    return keys.indexOf(ColumnMap.key(name));
  }

  private static Set<String> words(List<String> names) {
    Set<String> words = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.stream().filter(name -> name.chars().anyMatch(Character::isLetter)).forEach(words::add);
    return words;
  }

  boolean textIds() {
    return expected.textIds();
  }

  /** The features' columns. A draft has yet to choose them among the wanted ones. */
  List<Integer> numeric(Set<Integer> wanted) {
    if (!expected.features().isEmpty()) {
      return IntStream.of(features).filter(wanted::contains).boxed().toList();
    }
    List<Integer> others = expected.others().stream().map(this::column).toList();
    return wanted.stream().filter(at -> at != id && !others.contains(at)).toList();
  }

  /** Those that hold numbers, also if the load doesn't read them. */
  IntStream ofFeatures() {
    return IntStream.concat(IntStream.of(values), expected.unread().stream().mapToInt(this::column))
        .filter(at -> at >= 0);
  }

  boolean mayBeEmpty(int feature) {
    return expected.mayBeEmpty().stream().anyMatch(name -> column(name) == feature);
  }

  boolean namesId(String cell) {
    return cell.equalsIgnoreCase(expected.id());
  }

  /** Whether a line names more than one of the expected columns. */
  boolean namesSeveral(List<String> cells) {
    return cells.stream().filter(expectedNames::contains).distinct().count() > 1;
  }

  /** Whether a line above the header names the id and another expected column. */
  boolean isEarlierHeader(List<String> cells) {
    return cells.stream().anyMatch(this::namesId) && namesSeveral(cells);
  }

  /** Whether a line above the header could be a record, and so may not be skipped as a title. */
  boolean couldBeRow(List<String> cells) {
    if (cells.size() == header.size()
        && 2 * cells.stream().filter(NumberText::isNumber).count() > cells.size()) {
      return true;
    }
    String own = cell(cells, id);
    if (!textIds()) {
      return NumberText.isNumber(own) && cells.size() >= Math.min(2, named);
    }
    if (own.isEmpty() || cells.size() < named || own.matches("sep=.?|#.*")) {
      return false;
    }
    if (features.length > 0) {
      long numbers = numbers(cells);
      return 2 * numbers > features.length || (numbers > 0 && DIGIT.matchesAnyOf(own));
    }
    // Any text may be an id. A title has several words, or a spreadsheet's empty cells after it.
    boolean word = CharMatcher.whitespace().matchesNoneOf(own);
    return named == 1
        ? word
        : !cells.subList(0, named).contains("") || (word && DIGIT.matchesAnyOf(own));
  }

  /**
   * Whether a header with no row under it has the rows in it, since their line ends are lost or of
   * an unknown kind.
   */
  boolean mayHoldRows(boolean endsItsLine) {
    List<String> wanted = expected.names().stream().map(ColumnMap::key).toList();
    return header.stream()
        .filter(name -> !wanted.contains(ColumnMap.key(name)))
        .anyMatch(
            name ->
                NumberText.isNumber(name)
                    || OTHER_LINE_END.matchesAnyOf(name)
                    || (!endsItsLine && DIGIT.matchesAnyOf(name)));
  }

  private long numbers(List<String> cells) {
    return IntStream.of(features).filter(at -> NumberText.isNumber(cell(cells, at))).count();
  }

  static String cell(List<String> cells, int column) {
    return column >= 0 && column < cells.size() ? cells.get(column) : "";
  }
}
