package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of one chunk of CSV, with their fields end to end in one array and not as strings. */
final class CsvRows {
  private final char[] chars;
  private int[] fieldStarts;
  private int[] rowStarts = new int[1024];
  private int[] lines = new int[1024];
  private int fields;
  private int rows;
  private final long lineCount;
  private long brokenLine;

  /** Leaves out blank rows, and repeats of the header, which files joined end to end have. */
  CsvRows(String chunk, char separator, List<String> header) {
    chars = new char[chunk.length()];
    fieldStarts = new int[chunk.length() / 6 + 2];
    lineCount = chunk.lines().count();
    var splitter = new Splitter(header);
    try {
      CsvHeader.dialect(separator).build(splitter, chunk).forEach(_ -> {});
    } catch (CsvParseException _) {
      brokenLine = splitter.line();
    }
  }

  private final class Splitter extends AbstractBaseCsvCallbackHandler<Boolean> {
    private final List<String> header;

    Splitter(List<String> header) {
      this.header = header;
    }

    @Override
    protected void handleField(int index, char[] source, int offset, int length, boolean quoted) {
      int from = offset;
      int to = offset + length;
      while (!quoted && from < to && isSpace(source[from])) {
        from++;
      }
      while (!quoted && from < to && isSpace(source[to - 1])) {
        to--;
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
      // In a lone column, what looks like the header might be a text id.
      boolean repeat =
          header.size() > 1 && text(rows, 1).equals(header.get(1)) && texts(rows).equals(header);
      if (repeat || emptyFrom(rows, 0)) {
        fields = rowStarts[rows];
      } else {
        rows++;
      }
      return true;
    }

    long line() {
      return getStartingLineNumber();
    }
  }

  long lineCount() {
    return lineCount;
  }

  /** The line, from 1, of a row with bad quoting at which the chunk was given up, or else 0. */
  long brokenLine() {
    return brokenLine;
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
