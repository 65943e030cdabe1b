package aloof.ingest.csv;

import aloof.ingest.table.ColumnMap;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvReader.CsvReaderBuilder;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a CSV file's header is, and its separator: the line and separator that yield the most of
 * the expected names. Guessing from the shape of the rows fails on titles and decimal commas.
 */
record CsvHeader(int linesAbove, char separator) {
  private static final int MAX_LINES = 100;
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?[\\d.,]+([eE][-+]?\\d+)?\\s*");

  static @Nullable CsvHeader find(String head, List<String> expectedNames) {
    List<String> lines = head.lines().limit(MAX_LINES).toList();
    Set<String> expected = expectedNames.stream().map(ColumnMap::key).collect(Collectors.toSet());
    CsvHeader best = null;
    long bestMatches = 0;
    for (int line = 0; line < lines.size() && bestMatches < expected.size(); line++) {
      for (char separator : SEPARATORS) {
        long matches =
            uncommented(fields(lines.get(line), separator), expectedNames).stream()
                .map(ColumnMap::key)
                .distinct()
                .filter(expected::contains)
                .count();
        if (matches > bestMatches) {
          best = new CsvHeader(line, separator);
          bestMatches = matches;
        }
      }
    }
    return best;
  }

  /** NumPy writes its header as a comment. */
  static List<String> uncommented(List<String> names, List<String> expectedNames) {
    return names.stream()
        .map(
            name ->
                name.startsWith("# ") && expectedNames.contains(name.substring(2))
                    ? name.substring(2)
                    : name)
        .toList();
  }

  /** The first line above the header, from 1, that is as wide and mostly numbers, or else 0. */
  int rowAbove(String head) {
    List<String> lines = head.lines().limit(linesAbove + 1L).toList();
    int width = fields(lines.getLast(), separator).size();
    for (int line = 0; line < linesAbove; line++) {
      List<String> fields = fields(lines.get(line), separator);
      if (fields.size() == width
          && 2 * fields.stream().filter(NUMBER.asMatchPredicate()).count() > width) {
        return line + 1;
      }
    }
    return 0;
  }

  private static List<String> fields(String line, char separator) {
    try {
      return dialect(separator).allowUnclosedQuote(true).ofCsvRecord(line).stream()
          .flatMap(record -> record.getFields().stream())
          .toList();
    } catch (CsvParseException _) {
      return List.of();
    }
  }

  static CsvReaderBuilder dialect(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        // With tabs between fields, trimming would swallow a separator.
        .trimWhitespacesAroundQuotes(separator != '\t')
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }
}
