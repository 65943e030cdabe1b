package aloof.web.http;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes exports. A spreadsheet runs a cell that looks like a formula, rounds long numbers and
 * turns "007" and "1-2" into a number and a date, quoted or not. An apostrophe in front prevents
 * all that.
 */
public final class Csv {
  public static final Route.Parameter FORMAT =
      Route.Parameter.optional(
          "format",
          "string",
          "csv (the default) puts an apostrophe before text that a spreadsheet would change or run;"
              + " plain-csv is for programs and doesn't; or json.");

  /** Spreadsheets show longer numbers as 1.2E+11, and save them that way. */
  private static final Pattern SHORT_INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,10}");

  private static final Pattern CONVERTED =
      Pattern.compile(
          "(?is)\\P{L}.*|(true|false)\\s*"
              + "|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[\\s./,-]*[0-9][0-9\\s./,:-]*");

  /** A cell that is a String is a user's text. Other cells are written as they print. */
  public record Column<T>(String name, Function<T, @Nullable Object> cell) {}

  private Csv() {}

  /** The download that the call asks for: these rows as CSV, or {@code json}. */
  public static <T> Reply export(
      Call call, String fileName, List<Column<T>> columns, List<T> rows, Object json) {
    String format = call.choice(FORMAT, List.of("csv", "plain-csv", "json")).orElse("csv");
    return format.equals("json")
        ? Reply.json(json).savedAs(fileName + ".json")
        : Reply.of(Reply.CSV, write(columns, rows, format.equals("csv")))
            .savedAs(fileName + ".csv");
  }

  public static <T> byte[] write(List<Column<T>> columns, List<T> rows, boolean forSpreadsheet) {
    var text = new StringWriter();
    if (forSpreadsheet) {
      // Without a byte-order mark, Excel reads UTF-8 in a local code page.
      text.write('\uFEFF');
    }
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      csv.writeRecord(columns.stream().map(Column::name).toList());
      for (T row : rows) {
        csv.writeRecord(
            columns.stream()
                .map(column -> cell(column.cell().apply(row), forSpreadsheet))
                .toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String cell(@Nullable Object value, boolean forSpreadsheet) {
    if (forSpreadsheet
        && value instanceof String text
        && CONVERTED.matcher(text).matches()
        && !SHORT_INTEGER.matcher(text).matches()) {
      return "'" + text;
    }
    return value == null ? "" : value.toString();
  }
}
