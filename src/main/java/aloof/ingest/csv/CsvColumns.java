package aloof.ingest.csv;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Expected;
import aloof.ingest.table.NumberText;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A CSV file's columns, and what they show a line to be: a title, a row or another header. */
final class CsvColumns {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher OTHER_LINE_END = CharMatcher.anyOf("\u0085\u2028\u2029");
  private static final Pattern PHRASE = Pattern.compile("\\S\\h+\\p{L}|\\p{L}\\h+\\S");

  final List<String> header;

  /** The columns up to the last that has a name. */
  final int named;

  /** -1 if there is none, which is refused later. */
  final int id;

  /** The id and the features, but for those whose name begins as a number does. */
  final int[] telling;

  private final Expected expected;
  private final List<String> keys;
  private final int[] features;
  private final Set<String> headerNames;
  private final Set<String> expectedNames;

  CsvColumns(List<String> header, Expected expected) {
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
    telling =
        IntStream.concat(IntStream.of(id), IntStream.of(features))
            .filter(at -> at >= 0 && DIGIT.indexIn(keys.get(at)) != 0)
            .toArray();
    headerNames = words(header);
    expectedNames = words(expected.names());
  }

  private int column(String name) {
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

  /** Those of the wanted columns that hold the features. */
  List<Integer> numeric(Set<Integer> wanted) {
    List<Integer> others = expected.others().stream().map(this::column).toList();
    return wanted.stream().filter(at -> at != id && !others.contains(at)).toList();
  }

  /** Whether a line that has no number for an id or a feature names columns. */
  boolean isHeader(List<String> cells) {
    if (count(cells, expectedNames) > 1
        || 2 * count(cells, headerNames) > Math.max(2, headerNames.size())
        || cell(cells, id).equalsIgnoreCase(expected.id())) {
      return true;
    }
    // Beside a text id, a lone ID may be Indonesia. But a deletion has no other name to go by.
    return (!textIds() || (expected.features().isEmpty() && DIGIT.matchesNoneOf(cell(cells, id))))
        && cells.stream().anyMatch(expected.id()::equalsIgnoreCase)
        && cells.stream().noneMatch(NumberText::isNumber);
  }

  /** Whether a line above the header names the id and another expected column. */
  boolean isEarlierHeader(List<String> cells) {
    return cells.stream().anyMatch(expected.id()::equalsIgnoreCase)
        && count(cells, expectedNames) > 1;
  }

  private static long count(List<String> cells, Set<String> names) {
    return cells.stream().filter(names::contains).distinct().count();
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
   * Whether a line that is as wide as a row has several words for its id and for each feature. One
   * word, such as n/k, may be a bad row's, and any text may be the id of a deletion.
   */
  boolean isSentence(List<String> cells) {
    // Separators in an earlier cell's text move a cell to the right.
    int extra = cells.size() - named;
    return id >= 0
        && (!textIds() || features.length > 0)
        && IntStream.concat(IntStream.of(id), IntStream.of(features))
            .flatMap(at -> IntStream.rangeClosed(at, at == 0 ? 0 : at + extra))
            .allMatch(at -> PHRASE.matcher(cell(cells, at)).find());
  }

  /**
   * Whether a header with no row under it has the rows in it, since their line ends are lost,
   * quoted or of an unknown kind.
   */
  boolean mayHoldRows(char separator, boolean endsItsLine) {
    List<String> wanted = expected.names().stream().map(ColumnMap::key).toList();
    return header.stream()
        .filter(name -> !wanted.contains(ColumnMap.key(name)))
        .anyMatch(
            name ->
                NumberText.isNumber(name)
                    || OTHER_LINE_END.matchesAnyOf(name)
                    || name.lines().skip(1).anyMatch(line -> line.indexOf(separator) >= 0)
                    || (!endsItsLine && DIGIT.matchesAnyOf(name)));
  }

  private long numbers(List<String> cells) {
    return IntStream.of(features).filter(at -> NumberText.isNumber(cell(cells, at))).count();
  }

  static String cell(List<String> cells, int column) {
    return column >= 0 && column < cells.size() ? cells.get(column) : "";
  }
}
