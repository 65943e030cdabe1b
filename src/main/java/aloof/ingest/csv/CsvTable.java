package aloof.ingest.csv;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Declared;
import aloof.ingest.table.Expected;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.Parallel;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file. */
public final class CsvTable implements Table {
  /** The first column of a rejects file, which is always quoted by RFC 4180. */
  public static final String REJECTS_MARK = "reject_source";

  private static final int CHUNK_CHARS = 1 << 20;
  private static final int HEAD_CHARS = 256 << 10;

  /** Room for a spreadsheet's million empty rows, but not for hours of unpacking nothing. */
  private static final int MAX_BLANK_CHUNKS = 64;

  private static final String NO_LINE_ENDS =
      "no row is under the header, which seems to hold the rows itself; end each line with LF or CR, and give curl --data-binary, not -d. If the file has no rows, give --expect-rows 0";

  private final Path file;
  private final ReadOptions options;
  private final CountingInputStream bytes;
  private final BufferedInputStream in;
  private final CsvDialect dialect;
  private final CsvChunks chunks;
  private final CsvColumns columns;
  private final SecondHeaders headers;

  private @Nullable CsvShape shape;
  private int blankChunks;
  private long rowsRead;
  private long linesRead;
  private long bytesReported;

  /** Reads {@code in}, which is the file's {@code bytes} after any decompression. */
  public CsvTable(
      Path file,
      BufferedInputStream in,
      CountingInputStream bytes,
      Expected expected,
      ReadOptions options)
      throws IOException {
    this.file = file;
    this.bytes = bytes;
    this.in = in;
    this.options = options;
    BufferedReader text = decode(in, options.encoding());
    CsvHeader found = skipToHeader(text, expected.names(), options.declared());
    dialect = found.dialect();
    chunks = new CsvChunks(text, dialect);
    String header = chunks.next(0);
    var names = new CsvRows(header, dialect, null, false);
    linesRead = found.linesAbove().size();
    refuse(names.broken(), linesRead);
    columns =
        new CsvColumns(
            CsvHeader.uncommented(names.texts(0), expected.names()),
            expected,
            options.listColumn());
    headers = new SecondHeaders(columns, options.declared());
    refuse(found.flawAbove(columns), 0);
    if (options.declared().rows() == null
        && columns.mayHoldRows(header.endsWith("\n") || header.endsWith("\r"))
        && noRowInSight()) {
      refuse(new CsvRows.Break(1, NO_LINE_ENDS), linesRead);
    }
    linesRead += names.lineCount();
  }

  private boolean noRowInSight() throws IOException {
    var next = new CsvRows(chunks.peek(), dialect, headers, false);
    return next.rows() == 0 && next.broken() == null;
  }

  /** A byte-order mark overrules the given encoding. */
  private static BufferedReader decode(BufferedInputStream in, Charset given) throws IOException {
    in.mark(3);
    String start = HexFormat.of().formatHex(in.readNBytes(3));
    in.reset();
    Charset charset = given;
    if (start.equals("efbbbf")) {
      in.skipNBytes(3);
      charset = StandardCharsets.UTF_8;
    } else if (start.startsWith("fffe") || start.startsWith("feff")) {
      charset = StandardCharsets.UTF_16;
    }
    return new BufferedReader(new InputStreamReader(in, charset));
  }

  private CsvHeader skipToHeader(BufferedReader text, List<String> expectedNames, Declared declared)
      throws IOException {
    char[] head = new char[HEAD_CHARS];
    text.mark(HEAD_CHARS + 1);
    int length = CsvChunks.fill(text, head, HEAD_CHARS);
    text.reset();
    String start = new String(head, 0, length);
    CsvHeader found = CsvHeader.find(start, expectedNames, declared);
    if (found == null) {
      throw new Refusal(
          "%s is not Parquet, nor CSV with a header that names %s between commas, semicolons, tabs or bars. If the ids are in another column, name it with --id-column."
              .formatted(file, ColumnMap.names(expectedNames)));
    }
    for (int line = 0; line < found.linesAbove().size(); line++) {
      text.readLine();
    }
    return found;
  }

  @Override
  public String name() {
    return file.toString();
  }

  @Override
  public List<Column> columns() {
    return columns.header.stream()
        .map(name -> new Column(name, name.isBlank() ? Column.Kind.IMPLIED : Column.Kind.PLAIN))
        .toList();
  }

  @Override
  public boolean isText() {
    return true;
  }

  @Override
  public Stream<RowBlock> read(SortedSet<Integer> wanted) {
    Stream<String> texts = Stream.generate(this::nextChunk).takeWhile(text -> !text.isEmpty());
    return Parallel.map(
            texts, text -> new CsvRows(text, dialect, headers, text.length() < CHUNK_CHARS))
        .flatMap(chunk -> blocks(chunk, wanted).stream());
  }

  private String nextChunk() {
    try {
      return chunks.next(CHUNK_CHARS);
    } catch (IOException | RuntimeException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** Called for each chunk in turn, since only here do its rows get their numbers. */
  private List<RowBlock> blocks(CsvRows chunk, SortedSet<Integer> wanted) {
    refuse(chunk.broken(), linesRead);
    if (chunk.rows() == 0 && ++blankChunks > MAX_BLANK_CHUNKS) {
      throw new Refusal(file + " has more than 64 million characters of blank lines.");
    }
    boolean isFirst = shape == null;
    if (isFirst && chunk.rows() > 0) {
      shape = CsvShape.of(columns, dialect.separator(), chunk, wanted, options.spelling());
    }
    if (shape != null) {
      refuse(shape.contradiction(chunk), linesRead);
      refuse(isFirst ? RowNames.doubt(shape, chunk, options) : null, linesRead);
    }
    List<RowBlock> blocks = new ArrayList<>();
    int step = Table.blockRows(columns.header.size());
    for (int first = 0; shape != null && first < chunk.rows(); first += step) {
      int rows = Math.min(step, chunk.rows() - first);
      long work = bytes.getCount() - bytesReported;
      blocks.add(new CsvBlock(shape, chunk, first, rows, rowsRead, linesRead, work));
      bytesReported += work;
    }
    rowsRead += chunk.rows();
    linesRead += chunk.lineCount();
    return blocks;
  }

  private void refuse(CsvRows.@Nullable Break broken, long linesBefore) {
    if (broken != null) {
      throw new Refusal(
          "%s, line %s: %s.".formatted(file, linesBefore + broken.line(), broken.reason()));
    }
  }

  @Override
  public void close() {
    try (bytes) {
      in.close();
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }
}
