package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of one chunk of CSV, with their fields end to end in one array and not as strings. */
final class CsvRows {
  private static final int MAX_FIELDS = 100_000;

  /** Two stray quotes make the very same bytes of the rows between them. */
  private static final String LINE_BREAK =
      "a quote opens a field that holds a line break. Give --multiline if the file quotes its fields, as spreadsheets do, or --quote none if its quotes are plain text";

  /**
   * A disk's sector in UTF-16. Exports pad fields with shorter runs, and bcp marks empty text so.
   */
  static final String ZEROED_SECTOR = "\0".repeat(256);

  static final String ZEROED =
      "a run of NUL bytes may stand where rows were; copy or export the file again";

  /** The rule under the header and the count at the end, as psql and sqlcmd print them. */
  private static final Pattern DECORATION = Pattern.compile("--[-+]*|\\(\\d+ rows?( affected)?\\)");

  /** Why the chunk was given up at this line, counted from 1. */
  record Break(long line, String reason) {}

  private final char[] chars;
  private int[] fieldStarts;
  private int[] rowStarts = new int[1024];
  private int[] lines = new int[1024];

  /** Whether each row so far begins with a quoted field, and has a bare one after it. */
  private boolean quotesOnlyFirst = true;

  private int fields;
  private int rows;
  private final long lineCount;
  private final boolean endsFile;
  private @Nullable Break broken;

  /**
   * Leaves out blank rows, and repeats of the header, which files joined end to end have.
   *
   * @param headers null to read the header itself
   * @param endsFile whether the chunk is known to be the last
   */
  CsvRows(String chunk, CsvDialect dialect, @Nullable SecondHeaders headers, boolean endsFile) {
    this.endsFile = endsFile;
    chars = new char[chunk.length()];
    fieldStarts = new int[chunk.length() / 6 + 2];
    lineCount = chunk.lines().count();
    // Only a file's last chunk can lack its line end, and its last sector may be short.
    int zeroed = chunk.endsWith("\0\0") ? chunk.length() - 1 : chunk.indexOf(ZEROED_SECTOR);
    if (zeroed >= 0) {
      giveUp(chunk.substring(0, zeroed + 1).lines().count(), ZEROED);
    }
    var handler = new Handler(dialect, headers);
    try {
      dialect.reader().build(handler, withoutMarks(chunk)).forEach(_ -> {});
    } catch (CsvParseException _) {
      giveUp(
          handler.line(),
          "a quoted field is not closed properly, or has a quote inside that is not doubled; if quotes are plain text, give --quote none");
    }
  }

  /**
   * Each of several joined files may have a byte-order mark, after which a quote opens no field.
   */
  private static String withoutMarks(String chunk) {
    return chunk.indexOf('\ufeff') < 0 ? chunk : chunk.replaceAll("(?m)^\ufeff", "");
  }

  private void giveUp(long line, String reason) {
    broken = broken == null ? new Break(line, reason) : broken;
  }

  private final class Handler extends AbstractBaseCsvCallbackHandler<Boolean> {
    private final CsvDialect dialect;
    private final @Nullable SecondHeaders headers;
    private final int idColumn;
    private boolean hasLineBreak;
    private boolean quotesFirst;

    Handler(CsvDialect dialect, @Nullable SecondHeaders headers) {
      this.dialect = dialect;
      this.headers = headers;
      idColumn = headers == null ? -1 : headers.columns().id;
    }

    @Override
    protected void handleField(int index, char[] source, int offset, int length, boolean quoted) {
      if (index >= MAX_FIELDS) {
        giveUp(line(), "the row has more than 100,000 fields");
        return;
      }
      if (index < 2) {
        quotesFirst = index == 0 ? quoted : quotesFirst && !quoted;
      }
      int from = offset;
      int to = offset + length;
      while (!quoted && from < to && isSpace(source[from])) {
        from++;
      }
      while (!quoted && from < to && isSpace(source[to - 1])) {
        to--;
      }
      for (int at = from; quoted && at < to; at++) {
        hasLineBreak |= source[at] == '\r' || source[at] == '\n';
      }
      int start = fieldStarts[fields++];
      if (fields == fieldStarts.length) {
        fieldStarts = Arrays.copyOf(fieldStarts, 2 * fields);
      }
      System.arraycopy(source, from, chars, start, to - from);
      fieldStarts[fields] = start + to - from;
    }

    private static boolean isSpace(char c) {
      return c == ' ' || c == '\t' || c == '\u00a0' || c == '\ufeff';
    }

    @Override
    protected Boolean buildRecord() {
      if (rows + 1 == rowStarts.length) {
        rowStarts = Arrays.copyOf(rowStarts, 2 * rows);
        lines = Arrays.copyOf(lines, 2 * rows);
      }
      lines[rows] = (int) line();
      rowStarts[rows + 1] = fields;
      if (hasLineBreak && !dialect.multiline()) {
        giveUp(line(), LINE_BREAK);
      }
      hasLineBreak = false;
      if (emptyFrom(rows, 0) || (headers != null && isNoRow(headers))) {
        fields = rowStarts[rows];
      } else {
        quotesOnlyFirst &= quotesFirst;
        rows++;
      }
      return true;
    }

    /** In a lone column, what looks like the header or a rule might be a text id. */
    private boolean isNoRow(SecondHeaders headers) {
      CsvColumns columns = headers.columns();
      if (columns.header.size() == 1 && columns.textIds()) {
        return dialect.ruled() && isDecoration();
      }
      if (isPlainlyRow(columns)) {
        return false;
      }
      List<String> texts = texts(rows);
      if (isDecoration() || texts.equals(columns.header)) {
        return true;
      }
      String objection = headers.objection(texts, endsFile && line() == lineCount);
      if (objection != null) {
        giveUp(line(), objection);
      }
      return false;
    }

    /** Spares nearly all rows a string for each cell. */
    private boolean isPlainlyRow(CsvColumns columns) {
      if (!columns.textIds()) {
        return isDigits(idColumn);
      }
      if (idColumn >= 0 && columns.namesId(text(rows, idColumn))) {
        return false;
      }
      boolean digits = false;
      for (int column : columns.values) {
        if (isDigits(column)) {
          digits = true;
        } else if (column >= 0 && !text(rows, column).isEmpty()) {
          return false;
        }
      }
      return digits;
    }

    /** Whether the cell has only digits, marks and minus signs, and ends in a digit. */
    private boolean isDigits(int column) {
      if (column < 0 || column >= width(rows)) {
        return false;
      }
      int field = rowStarts[rows] + column;
      boolean digit = false;
      for (int at = fieldStarts[field]; at < fieldStarts[field + 1]; at++) {
        char c = chars[at];
        digit = c >= '0' && c <= '9';
        if (!digit && c != '.' && c != ',' && c != '-') {
          return false;
        }
      }
      return digit;
    }

    private boolean isDecoration() {
      char first = chars[fieldStarts[rowStarts[rows]]];
      return (first == '-' || first == '(')
          && DECORATION.matcher(text(rows, 0)).matches()
          && texts(rows).stream()
              .allMatch(cell -> cell.equals("-") || DECORATION.matcher(cell).matches());
    }

    long line() {
      return getStartingLineNumber();
    }
  }

  boolean quotesOnlyFirst() {
    return quotesOnlyFirst;
  }

  long lineCount() {
    return lineCount;
  }

  @Nullable Break broken() {
    return broken;
  }

  int rows() {
    return rows;
  }

  long line(int row) {
    return lines[row];
  }

  int width(int row) {
    return rowStarts[row + 1] - rowStarts[row];
  }

  /** Whether the row has only empty fields from this column on. */
  boolean emptyFrom(int row, int column) {
    return fieldStarts[rowStarts[row] + column] == fieldStarts[rowStarts[row + 1]];
  }

  /** Empty if the row is too short. */
  String text(int row, int column) {
    if (column >= width(row)) {
      return "";
    }
    int field = rowStarts[row] + column;
    return new String(chars, fieldStarts[field], fieldStarts[field + 1] - fieldStarts[field]);
  }

  List<String> texts(int row) {
    return IntStream.range(0, width(row)).mapToObj(column -> text(row, column)).toList();
  }

  double quickNumber(int row, int column, NumberText spelling) {
    int field = rowStarts[row] + column;
    return column < width(row)
        ? spelling.quick(chars, fieldStarts[field], fieldStarts[field + 1])
        : Double.NaN;
  }
}
