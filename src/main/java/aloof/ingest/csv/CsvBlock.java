package aloof.ingest.csv;

import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import com.google.common.base.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows [first, first + rows) of a chunk, which comes after so many rows and lines of its file. */
record CsvBlock(
    Shape shape, CsvRows chunk, int first, int rows, long rowsBefore, long linesBefore, long work)
    implements RowBlock {
  /** What the header and the first rows show of a whole file. */
  record Shape(List<String> header, char separator, int usualWidth, NumberText spelling) {}

  @Override
  public ColumnCells cells(int column) {
    return new ColumnCells() {
      @Override
      public @Nullable Object get(int row) {
        return Strings.emptyToNull(chunk.text(first + row, column));
      }

      @Override
      public double number(int row) {
        return chunk.quickNumber(first + row, column, shape.spelling());
      }

      @Override
      public NumberText spelling() {
        return shape.spelling();
      }
    };
  }

  @Override
  public String place(int row) {
    long line = linesBefore + chunk.line(first + row);
    return "row " + (rowsBefore + first + row + 1) + " (line " + line + ")";
  }

  /**
   * A row of another width may have its cells shifted, so it is refused even if all the wanted ones
   * are there. Only a separator at the end of every row, or of the header alone, is let by.
   */
  @Override
  public @Nullable Flaw flaw(int row) {
    List<String> header = shape.header();
    int width = chunk.width(first + row);
    int named = header.size();
    while (named > width && header.get(named - 1).isEmpty()) {
      named--;
    }
    if (width == named
        || (width > named && width == shape.usualWidth() && chunk.emptyFrom(first + row, named))) {
      return null;
    }
    return new Flaw(
        header.get(Math.min(width, named - 1)),
        "the row has "
            + width
            + (width == 1 ? " field" : " fields")
            + " where the header has "
            + named,
        String.join(String.valueOf(shape.separator()), chunk.texts(first + row)));
  }
}
