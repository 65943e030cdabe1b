package aloof.ingest.csv;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.NumberText;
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
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file. */
public final class CsvTable implements Table {
  private static final int CHUNK_CHARS = 1 << 20;
  private static final int HEAD_CHARS = 256 << 10;

  /** Room for a spreadsheet's million empty rows, but not for hours of unpacking nothing. */
  private static final int MAX_BLANK_CHUNKS = 64;

  private static final int ENOUGH_PROOFS = 100;

  private final Path file;
  private final @Nullable Boolean decimalComma;
  private final CountingInputStream bytes;
  private final char separator;
  private final CsvChunks chunks;
  private final List<String> header;

  private CsvBlock.@Nullable Shape shape;
  private int blankChunks;
  private long rowsRead;
  private long linesRead;
  private long bytesReported;

  /** Reads {@code in}, which is the file's {@code bytes} after any decompression. */
  public CsvTable(
      Path file,
      BufferedInputStream in,
      CountingInputStream bytes,
      List<String> expectedNames,
      ReadOptions options)
      throws IOException {
    this.file = file;
    this.bytes = bytes;
    decimalComma = options.decimalComma();
    BufferedReader text = decode(in, options.encoding());
    CsvHeader found = skipToHeader(text, expectedNames);
    separator = found.separator();
    chunks = new CsvChunks(text, separator);
    linesRead = found.linesAbove();
    var names = new CsvRows(chunks.next(0), separator, List.of());
    checkWhole(names);
    header = CsvHeader.uncommented(names.texts(0), expectedNames);
    linesRead += names.lineCount();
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

  private CsvHeader skipToHeader(BufferedReader text, List<String> expectedNames)
      throws IOException {
    char[] head = new char[HEAD_CHARS];
    text.mark(HEAD_CHARS + 1);
    int length = CsvChunks.fill(text, head, HEAD_CHARS);
    text.reset();
    String start = new String(head, 0, length);
    CsvHeader found = CsvHeader.find(start, expectedNames);
    if (found == null) {
      throw new Refusal(
          "%s is not Parquet, nor CSV with a header that names %s between commas, semicolons, tabs or bars. If the ids are in another column, name it with --id-column."
              .formatted(file, ColumnMap.names(expectedNames)));
    }
    int row = found.rowAbove(start);
    if (row > 0) {
      throw new Refusal(
          "%s, line %s: a row stands above the header, which is in line %s."
              .formatted(file, row, found.linesAbove() + 1));
    }
    for (int line = 0; line < found.linesAbove(); line++) {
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
    return header.stream()
        .map(name -> new Column(name, name.isBlank() ? Column.Kind.IMPLIED : Column.Kind.PLAIN))
        .toList();
  }

  @Override
  public Stream<RowBlock> read(SortedSet<Integer> wanted) {
    Stream<String> texts = Stream.generate(this::nextChunk).takeWhile(text -> !text.isEmpty());
    return Parallel.map(texts, text -> new CsvRows(text, separator, header))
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
    checkWhole(chunk);
    if (chunk.rows() == 0 && ++blankChunks > MAX_BLANK_CHUNKS) {
      throw new Refusal(file + " has more than 64 million characters of blank lines.");
    }
    List<RowBlock> blocks = new ArrayList<>();
    int step = Table.blockRows(header.size());
    for (int first = 0; first < chunk.rows(); first += step) {
      if (shape == null) {
        shape = new CsvBlock.Shape(header, separator, chunk.width(0), spellingOf(chunk, wanted));
      }
      int rows = Math.min(step, chunk.rows() - first);
      long work = bytes.getCount() - bytesReported;
      blocks.add(new CsvBlock(shape, chunk, first, rows, rowsRead, linesRead, work));
      bytesReported += work;
    }
    rowsRead += chunk.rows();
    linesRead += chunk.lineCount();
    return blocks;
  }

  private void checkWhole(CsvRows chunk) {
    CsvRows.Break broken = chunk.broken();
    if (broken != null) {
      throw new Refusal(
          "%s, line %s: %s.".formatted(file, linesRead + broken.line(), broken.reason()));
    }
  }

  /** The mark that most of the first telling cells prove. */
  private NumberText spellingOf(CsvRows rows, SortedSet<Integer> wanted) {
    if (decimalComma != null) {
      return decimalComma ? NumberText.COMMA : NumberText.POINT;
    }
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
      bytes.close();
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }
}
