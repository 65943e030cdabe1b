package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A record of several lines. In an export that never quotes, two stray quotes make one of the rows
 * between them. That is valid CSV too, and those rows may hold anything, so it goes by their shape.
 *
 * @param lines as they are in the file
 * @param fields as they were parsed
 */
record LongRecord(List<String> lines, List<String> fields, char separator) {
  static final String MAY_BE_ROWS =
      "a quote opens a field that may run over whole rows. If it is a stray one, export the file with quoted fields. If the field is right, put its row's id in quotes too, or leave its column out";

  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");
  private static final Pattern LETTERS_OF_VALUES =
      Pattern.compile("(?i)null|true|false|nan|inf(inity)?|(?<=[\\d.])e");

  boolean mayBeRows(CsvColumns columns) {
    return IntStream.range(0, lines.size()).filter(line -> mayBeRow(line, columns)).count() > 1
        && !meansItsQuotes(columns)
        && !fields.stream().filter(LINE_END::matchesAnyOf).allMatch(LongRecord::isList)
        && !isProse(columns);
  }

  /** The first line may be the header, whose names are often several words. */
  private boolean mayBeRow(int line, CsvColumns columns) {
    List<String> cells = cells(lines.get(line));
    int padding = line == lines.size() - 1 ? trailingSeparators(columns) : 0;
    return cells.size() >= columns.named
        && (line == 0
            || !columns.isSentence(
                cells.subList(0, Math.max(columns.named, cells.size() - padding))));
  }

  /** Those after the last named column, which move no cell to the right. */
  private int trailingSeparators(CsvColumns columns) {
    return (int)
        fields.stream().skip(columns.named).toList().reversed().stream()
            .takeWhile(String::isEmpty)
            .count();
  }

  /** As a list or JSON is: one pair of brackets, and words only if it has doubled quotes too. */
  private static boolean isList(String field) {
    int depth = 0;
    int end = 0;
    do {
      char c = field.charAt(end++);
      depth += c == '[' || c == '{' ? 1 : c == ']' || c == '}' ? -1 : 0;
    } while (depth > 0 && end < field.length());
    return depth == 0
        && end > 1
        && end == field.length()
        && (field.contains("\"")
            || LETTERS_OF_VALUES
                .matcher(field)
                .replaceAll("")
                .chars()
                .noneMatch(Character::isLetter));
  }

  /** No export without quoting puts an id in quotes, or has a row that is only a quote. */
  private boolean meansItsQuotes(CsvColumns columns) {
    String quotedId = '"' + CsvColumns.cell(fields, columns.id) + '"';
    return lines.stream()
            .flatMap(line -> cells(line).stream())
            .map(String::strip)
            .anyMatch(quotedId::equals)
        || CharMatcher.is('"').matchesAllOf(lines.getLast().strip());
  }

  /**
   * Swallowed rows put at least one row's separators inside the quotes, spelled as those outside
   * are. Half will do, since some of their cells may begin with a space or be empty.
   */
  private boolean isProse(CsvColumns columns) {
    List<String> quoted = fields.stream().flatMap(String::lines).toList();
    long cells = quoted.stream().mapToLong(this::cellsAfterSeparators).sum();
    // A closing quote right after a separator may be a cell, such as a ditto mark.
    cells += fields.stream().filter(field -> field.endsWith(String.valueOf(separator))).count();
    return 2 * cells < columns.named - 1 && spacedSeparators(quoted) == spacedSeparators(lines);
  }

  /** In prose, a space and words follow a comma, or the line ends with it. */
  private long cellsAfterSeparators(String line) {
    boolean ends = line.endsWith(String.valueOf(separator));
    return cells(ends ? line.substring(0, line.length() - 1) : line).stream()
        .skip(1)
        .filter(cell -> !cell.startsWith(" ") || NumberText.isNumber(cell))
        .count();
  }

  private long spacedSeparators(List<String> texts) {
    return texts.stream()
        .flatMap(text -> cells(text).stream().skip(1))
        .filter(cell -> cell.startsWith(" "))
        .count();
  }

  private List<String> cells(String line) {
    return Splitter.on(separator).splitToList(line);
  }
}
