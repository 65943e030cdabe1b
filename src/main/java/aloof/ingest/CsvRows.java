package aloof.ingest;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The fields of some CSV rows, end to end in one array. Splitting a file is serial, so it only
 * copies characters and leaves strings and numbers to other threads.
 */
final class CsvRows {
  private char[] chars;
  private int[] fieldStarts;
  private final int[] rowStarts;
  private final long[] lines;
  private int fields;
  private int rows;

  CsvRows(int maxRows, int width) {
    chars = new char[maxRows * width * 12];
    fieldStarts = new int[maxRows * width + 1];
    rowStarts = new int[maxRows + 1];
    lines = new long[maxRows];
  }

  void addField(char[] source, int from, int length) {
    int start = fieldStarts[fields];
    if (start + length > chars.length) {
      chars = Arrays.copyOf(chars, 2 * (start + length));
    }
    if (++fields == fieldStarts.length) {
      fieldStarts = Arrays.copyOf(fieldStarts, 2 * fields);
    }
    System.arraycopy(source, from, chars, start, length);
    fieldStarts[fields] = start + length;
  }

  void endRow(long line) {
    lines[rows] = line;
    rowStarts[++rows] = fields;
  }

  void dropLastRow() {
    fields = rowStarts[--rows];
  }

  boolean full() {
    return rows == lines.length || fieldStarts[fields] + fields > 1 << 22;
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
