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
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, plain or gzipped. */
public final class CsvTable implements Table {
  private static final int CHUNK_CHARS = 1 << 20;
  private static final int HEAD_CHARS = 256 << 10;
  private static final int ENOUGH_PROOFS = 100;

  private final Path file;
  private final @Nullable Boolean decimalComma;
  private final CountingInputStream bytes;
  private final char separator;
  private final CsvChunks chunks;
  private final List<String> header;

  private CsvBlock.@Nullable Shape shape;
  private long rowsRead;
  private long linesRead;
  private long bytesReported;

  public CsvTable(Path file, boolean gzipped, List<String> expectedNames, ReadOptions options)
      throws IOException {
    this.file = file;
    decimalComma = options.decimalComma();
    bytes = new CountingInputStream(Files.newInputStream(file));
    try {
      BufferedReader text =
          decode(gzipped ? new GZIPInputStream(bytes, 1 << 16) : bytes, options.encoding());
      CsvHeader found = skipToHeader(text, expectedNames);
      separator = found.separator();
      chunks = new CsvChunks(text, separator);
      linesRead = found.linesAbove();
      var names = new CsvRows(chunks.next(0), separator, List.of());
      checkQuotes(names);
      header = names.texts(0);
      linesRead += names.lineCount();
    } catch (IOException | Refusal e) {
      bytes.close();
      throw e;
    }
  }

  /** A byte-order mark overrules the given encoding. */
  private static BufferedReader decode(InputStream raw, Charset given) throws IOException {
    var in = new BufferedInputStream(raw, 1 << 16);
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
    CsvHeader found = CsvHeader.find(new String(head, 0, length), expectedNames);
    if (found == null) {
      throw new Refusal(
          "%s is not Parquet, nor CSV with a header that names %s between commas, semicolons, tabs or bars."
              .formatted(file, ColumnMap.names(expectedNames)));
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
    return header.stream().map(name -> new Column(name, false)).toList();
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
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }

  /** Called for each chunk in turn, since only here do its rows get their numbers. */
  private List<RowBlock> blocks(CsvRows chunk, SortedSet<Integer> wanted) {
    checkQuotes(chunk);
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

  private void checkQuotes(CsvRows chunk) {
    if (chunk.brokenLine() > 0) {
      throw new Refusal(
          "%s, line %s: a quoted field is not closed properly."
              .formatted(file, linesRead + chunk.brokenLine()));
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
