package aloof.ingest.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvReader.CsvReaderBuilder;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.List;

/**
 * How a file's text is split into fields.
 *
 * @param ruled a rule stands under the header, as psql and sqlcmd print it
 */
record CsvDialect(char separator, char quote, boolean ruled) {
  /** Unicode keeps this code from ever being a character. */
  private static final char NO_QUOTE = '\uffff';

  CsvDialect(char separator) {
    this(separator, '"', false);
  }

  /** By the line under the header. psql crosses its rule with plus signs, and never quotes. */
  static CsvDialect of(char separator, String nextLine) {
    return nextLine.matches("--+(\\+-+)+")
        ? new CsvDialect(separator, NO_QUOTE, true)
        : new CsvDialect(separator, '"', nextLine.matches("--+\\h*"));
  }

  CsvReaderBuilder reader() {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(quote)
        // With tabs between fields, trimming would swallow a separator.
        .trimWhitespacesAroundQuotes(separator != '\t')
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
  }

  /** The fields of one line that may be anything, such as a title. */
  List<String> fields(String line) {
    try {
      return reader().allowUnclosedQuote(true).ofCsvRecord(line).stream()
          .flatMap(record -> record.getFields().stream())
          .map(String::strip)
          .toList();
    } catch (CsvParseException _) {
      return List.of();
    }
  }
}
