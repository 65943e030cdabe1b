package aloof.ingest;

import aloof.model.Refusal;
import com.google.common.base.Strings;
import com.google.common.io.CountingInputStream;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, plain or gzipped. */
final class CsvTable implements Table {
  private static final int ENOUGH_PROOFS = 100;

  private final Path file;
  private final char separator;
  private final CountingInputStream bytes;
  private final CsvReader<Boolean> reader;
  private final Iterator<Boolean> records;
  private final Splitter splitter = new Splitter();
  private final List<String> header;

  private @Nullable NumberText spelling;
  private int usualWidth;
  private long rowsRead;
  private long bytesReported;

  CsvTable(Path file, boolean gzipped, List<String> expectedNames, ReadOptions options)
      throws IOException {
    this.file = file;
    CsvHeader found = CsvHeader.find(firstLines(file, gzipped, options), expectedNames);
    if (found == null) {
      throw new Refusal(
          "%s is not Parquet, nor CSV with a header that names %s between commas, semicolons, tabs or bars."
              .formatted(file, Layout.names(expectedNames)));
    }
    separator = found.separator();
    Boolean comma = options.decimalComma();
    spelling = comma == null ? null : comma ? NumberText.COMMA : NumberText.POINT;
    bytes = new CountingInputStream(Files.newInputStream(file));
    reader =
        CsvHeader.dialect(separator).build(splitter, unzip(bytes, gzipped), options.encoding());
    reader.skipLines(found.linesAbove());
    records = reader.iterator();
    header = nextRecord() ? splitter.rows.texts(0) : List.of();
  }

  private static InputStream unzip(InputStream in, boolean gzipped) throws IOException {
    return gzipped ? new GZIPInputStream(in, 1 << 16) : in;
  }

  private static List<String> firstLines(Path file, boolean gzipped, ReadOptions options)
      throws IOException {
    // Separated by a character that no text has, and with no quoting, a record is a line.
    var lines = CsvHeader.dialect('\uffff').quoteCharacter('\ufffe').skipEmptyLines(false);
    try (InputStream in = Files.newInputStream(file);
        var reader = lines.ofCsvRecord(unzip(in, gzipped), options.encoding())) {
      return reader.stream().limit(CsvHeader.MAX_LINES).map(line -> line.getField(0)).toList();
    }
  }

  @Override
  public String name() {
    return file.toString();
  }

  @Override
  public List<Column> columns() {
    return header.stream().map(name -> new Column(name, false)).toList();
  }

  @Override
  public Stream<Block> read(SortedSet<Integer> wanted) {
    return Stream.generate(() -> nextBlock(wanted)).takeWhile(block -> block.rows() > 0);
  }

  private Block nextBlock(SortedSet<Integer> wanted) {
    var rows = new CsvRows(Table.blockRows(header.size()), header.size());
    splitter.rows = rows;
    while (!rows.full() && nextRecord()) {
      int row = rows.rows() - 1;
      if (rows.emptyFrom(row, 0) || repeatsHeader(rows, row)) {
        rows.dropLastRow();
      } else if (usualWidth == 0) {
        usualWidth = rows.width(row);
      }
    }
    if (spelling == null) {
      spelling = spellingOf(rows, wanted);
    }
    Block block = new CsvBlock(rows, rowsRead, bytes.getCount() - bytesReported, spelling);
    rowsRead += rows.rows();
    bytesReported = bytes.getCount();
    return block;
  }

  private boolean nextRecord() {
    try {
      return records.hasNext() && records.next();
    } catch (CsvParseException _) {
      throw new Refusal(
          "%s, line %s: a quoted field is not closed properly."
              .formatted(file, splitter.getLine()));
    } catch (UncheckedIOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** Files joined end to end repeat their header. In a lone column, it might be a text id. */
  private boolean repeatsHeader(CsvRows rows, int row) {
    return header.size() > 1
        && rows.text(row, 1).equals(header.get(1))
        && rows.texts(row).equals(header);
  }

  /** The mark that most of the first telling cells prove. */
  private NumberText spellingOf(CsvRows rows, SortedSet<Integer> wanted) {
    List<NumberText> proofs = new ArrayList<>();
    for (int row = 0; row < rows.rows() && proofs.size() < ENOUGH_PROOFS; row++) {
      for (int column : wanted) {
        String text = rows.text(row, column);
        boolean marked = text.indexOf('.') >= 0 || text.indexOf(',') >= 0;
        NumberText proof = marked ? NumberText.provenBy(text) : null;
        if (proof != null) {
          proofs.add(proof);
        }
      }
    }
    if (proofs.isEmpty()) {
      return separator == ',' ? NumberText.POINT_LIKELY : NumberText.UNKNOWN;
    }
    int commas = Collections.frequency(proofs, NumberText.COMMA);
    return 2 * commas > proofs.size() ? NumberText.COMMA : NumberText.POINT;
  }

  @Override
  public void close() {
    try {
      reader.close();
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  private static final class Splitter extends AbstractBaseCsvCallbackHandler<Boolean> {
    CsvRows rows = new CsvRows(1, 1);

    @Override
    protected void handleField(int index, char[] chars, int offset, int length, boolean quoted) {
      int from = offset;
      int to = offset + length;
      while (!quoted && from < to && isSpace(chars[from])) {
        from++;
      }
      while (!quoted && from < to && isSpace(chars[to - 1])) {
        to--;
      }
      rows.addField(chars, from, to - from);
    }

    private static boolean isSpace(char c) {
      return c == ' ' || c == '\t' || c == '\u00a0' || c == '\ufeff';
    }

    @Override
    protected Boolean buildRecord() {
      if (getRecordType() != RecordType.EMPTY) {
        rows.endRow(getStartingLineNumber());
      }
      return true;
    }

    long getLine() {
      return getStartingLineNumber();
    }
  }

  private final class CsvBlock implements Block {
    private final CsvRows rows;
    private final long rowsBefore;
    private final long work;
    private final NumberText numberText;

    CsvBlock(CsvRows rows, long rowsBefore, long work, NumberText numberText) {
      this.rows = rows;
      this.rowsBefore = rowsBefore;
      this.work = work;
      this.numberText = numberText;
    }

    @Override
    public int rows() {
      return rows.rows();
    }

    @Override
    public Cells cells(int column) {
      return new Cells() {
        @Override
        public @Nullable Object get(int row) {
          return Strings.emptyToNull(rows.text(row, column));
        }

        @Override
        public double quick(int row) {
          return rows.quickNumber(row, column, numberText);
        }
      };
    }

    @Override
    public String place(int row) {
      return "row " + (rowsBefore + row + 1) + " (line " + rows.line(row) + ")";
    }

    @Override
    public long work() {
      return work;
    }

    @Override
    public NumberText numberText() {
      return numberText;
    }

    /**
     * A row of another width may have its cells shifted, so it is refused even if all the wanted
     * ones are there. Only a separator at the end of every row, or of the header alone, is let by.
     */
    @Override
    public @Nullable Flaw flaw(int row) {
      int width = rows.width(row);
      int named = header.size();
      while (named > width && header.get(named - 1).isEmpty()) {
        named--;
      }
      if (width == named || (width > named && width == usualWidth && rows.emptyFrom(row, named))) {
        return null;
      }
      return new Flaw(
          header.get(Math.min(width, named - 1)),
          "the row has " + width + " fields where the header has " + named,
          String.join(String.valueOf(separator), rows.texts(row)));
    }
  }
}
