package aloof.ingest.csv;

import aloof.ingest.table.NumberText;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of one chunk of CSV, with their fields end to end in one array and not as strings. */
final class CsvRows {
  private static final int MAX_FIELDS = 100_000;

  /** The rule under the header and the count at the end, as psql and sqlcmd print them. */
  private static final Pattern DECORATION = Pattern.compile("--[-+]*|\\(\\d+ rows?( affected)?\\)");

  /** Why the chunk was given up at this line, counted from 1. */
  record Break(long line, String reason) {}

  private final char[] chars;
  private int[] fieldStarts;
  private int[] rowStarts = new int[1024];
  private int[] lines = new int[1024];
  private int fields;
  private int rows;
  private final long lineCount;
  private @Nullable Break broken;

  /** Leaves out blank rows, and repeats of the header, which files joined end to end have. */
  CsvRows(String chunk, char separator, List<String> header) {
    chars = new char[chunk.length()];
    fieldStarts = new int[chunk.length() / 6 + 2];
    lineCount = chunk.lines().count();
    var splitter = new Splitter(header);
    try {
      CsvHeader.dialect(separator).build(splitter, chunk).forEach(_ -> {});
    } catch (CsvParseException _) {
      giveUp(
          splitter.line(),
          "a quoted field is not closed properly, or has a quote inside that is not doubled");
    }
  }

  private void giveUp(long line, String reason) {
    broken = broken == null ? new Break(line, reason) : broken;
  }

  private final class Splitter extends AbstractBaseCsvCallbackHandler<Boolean> {
    private final List<String> header;
    private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    Splitter(List<String> header) {
      this.header = header;
      header.stream()
          .filter(name -> name.chars().anyMatch(Character::isLetter))
          .forEach(names::add);
    }

    @Override
    protected void handleField(int index, char[] source, int offset, int length, boolean quoted) {
      if (index >= MAX_FIELDS) {
        giveUp(line(), "the row has more than 100,000 fields");
        return;
      }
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
      if (emptyFrom(rows, 0) || (header.size() > 1 && (isHeader() || isDecoration()))) {
        fields = rowStarts[rows];
      } else {
        rows++;
      }
      return true;
    }

    /** Not asked of a lone column, where what looks like the header might be a text id. */
    private boolean isHeader() {
      if (!names.contains(text(rows, 0)) && !names.contains(text(rows, 1))) {
        return false;
      }
      List<String> texts = texts(rows);
      if (texts.equals(header)) {
        return true;
      }
      // Set aside as a bad row, it would leave the rows under it to be read by the wrong names.
      if (2 * texts.stream().distinct().filter(names::contains).count()
          > Math.max(2, names.size())) {
        giveUp(
            line(), "a second header has other columns than the first; load each part by itself");
      }
      return false;
    }

    private boolean isDecoration() {
      char first = chars[fieldStarts[rowStarts[rows]]];
      return (first == '-' || first == '(')
          && DECORATION.matcher(text(rows, 0)).matches()
          && texts(rows).stream().allMatch(DECORATION.asMatchPredicate());
    }

    long line() {
      return getStartingLineNumber();
    }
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
