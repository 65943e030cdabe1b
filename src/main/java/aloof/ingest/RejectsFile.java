package aloof.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.csv.CsvTable;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Listener;
import aloof.ingest.table.Table;
import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/** Bad rows as CSV, each with its place and reason. Once mended, the file itself can be loaded. */
final class RejectsFile implements AutoCloseable {
  private static final List<String> OWN_COLUMNS =
      List.of(CsvTable.REJECTS_MARK, "reject_row", "reject_column", "reject_reason", "reject_text");
  private static final Pattern FORMULA =
      Pattern.compile("(?s)(?![+-]([\\d.,]+([eE][+-]?\\d+)?|Infinity)$)[=+\\-@\\t\\r'].*");

  /** The reader trims a field that has no quotes. */
  private static final QuoteStrategy KEEP_SPACES =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int field, String value) {
          return !CharMatcher.whitespace().trimFrom(value).equals(value);
        }
      };

  private final Path file;
  private final DraftFile draft;
  private final FileChannel channel;
  private final Listener listener;
  private final CsvWriter writer;
  private final int width;

  RejectsFile(Path file, List<String> columns, Charset sourceEncoding, Listener listener) {
    this.file = file;
    this.listener = listener;
    width = columns.size();
    try {
      draft = DraftFile.of(file);
      channel = draft.open();
      Writer text = new OutputStreamWriter(Channels.newOutputStream(channel), UTF_8);
      if (!sourceEncoding.equals(UTF_8)) {
        // The mark overrules --encoding when the mended file is loaded with the same options.
        text.write('\ufeff');
      }
      writer =
          CsvWriter.builder()
              .lineDelimiter(LineDelimiter.LF)
              .quoteStrategy(KEEP_SPACES)
              .build(text);
    } catch (IOException e) {
      throw FileErrors.unwritable(file, e);
    }
    write(OWN_COLUMNS, columns);
  }

  static boolean is(Table table) {
    return table.columns().stream()
        .anyMatch(column -> column.name().equals(OWN_COLUMNS.getFirst()));
  }

  /** A spreadsheet would run some cells as formulas. */
  static String escape(String cell) {
    return FORMULA.matcher(cell).matches() ? "'" + cell : cell;
  }

  /** The cell as it was before {@link #escape} guarded it. */
  static String unescape(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell.substring(1)).matches()
        ? cell.substring(1)
        : cell;
  }

  void add(String source, Decoder.Reject reject) {
    write(
        List.of(source, reject.place(), reject.column(), reject.reason(), reject.text()),
        reject.cells().isEmpty() ? Collections.nCopies(width, "") : reject.cells());
  }

  private void write(List<String> own, List<String> cells) {
    List<String> fields = new ArrayList<>(own);
    fields.addAll(cells);
    fields.replaceAll(RejectsFile::escape);
    try {
      writer.writeRecord(fields);
    } catch (UncheckedIOException e) {
      throw FileErrors.unwritable(file, e);
    }
  }

  @Override
  public void close() {
    try (writer) {
      writer.flush();
      // The earlier rows may be in no source any more.
      draft
          .publish(channel)
          .ifPresent(
              kept -> listener.note("Note: the rows rejected earlier are now in " + kept + "."));
    } catch (IOException e) {
      throw FileErrors.unwritable(file, e);
    }
  }
}
