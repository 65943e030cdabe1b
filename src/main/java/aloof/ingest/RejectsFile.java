package aloof.ingest;

import aloof.ingest.table.FileErrors;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Bad rows as CSV, each with its place and reason. Once mended, the file itself can be loaded. */
final class RejectsFile implements AutoCloseable {
  private static final List<String> OWN_COLUMNS =
      List.of("reject_source", "reject_row", "reject_column", "reject_reason", "reject_text");
  private static final Pattern FORMULA =
      Pattern.compile("(?s)(?![+-]([\\d.]+([eE][+-]?\\d+)?|Infinity)$)[=+\\-@\\t\\r].*");

  private final Path file;
  private final CsvWriter writer;
  private final int width;

  RejectsFile(Path file, List<String> columns) {
    this.file = file;
    width = columns.size();
    try {
      writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file);
    } catch (IOException e) {
      throw FileErrors.unwritable(file, e);
    }
    write(OWN_COLUMNS, columns);
  }

  void add(String source, Decoder.Reject reject) {
    write(
        List.of(source, reject.place(), reject.column(), reject.reason(), reject.text()),
        reject.cells().isEmpty() ? Collections.nCopies(width, "") : reject.cells());
  }

  private void write(List<String> own, List<String> cells) {
    List<String> fields = new ArrayList<>(own);
    fields.addAll(cells);
    // A spreadsheet would run such a cell as a formula.
    fields.replaceAll(field -> FORMULA.matcher(field).matches() ? "'" + field : field);
    try {
      writer.writeRecord(fields);
    } catch (UncheckedIOException e) {
      throw FileErrors.unwritable(file, e);
    }
  }

  @Override
  public void close() {
    try {
      writer.close();
    } catch (IOException e) {
      throw FileErrors.unwritable(file, e);
    }
  }
}
