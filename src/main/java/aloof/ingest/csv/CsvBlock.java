package aloof.ingest.csv;

import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import com.google.common.base.Strings;
import org.jspecify.annotations.Nullable;

/** Rows [first, first + rows) of a chunk, which comes after so many rows and lines of its file. */
record CsvBlock(
    CsvShape shape,
    CsvRows chunk,
    int first,
    int rows,
    long rowsBefore,
    long linesBefore,
    long work)
    implements RowBlock {
  @Override
  public ColumnCells cells(int column) {
    NumberText spelling = column == shape.columns().id ? shape.idSpelling() : shape.spelling();
    return new ColumnCells() {
      @Override
      public @Nullable Object get(int row) {
        return Strings.emptyToNull(chunk.text(first + row, column));
      }

      @Override
      public double number(int row) {
        return chunk.quickNumber(first + row, column, spelling);
      }

      @Override
      public NumberText spelling() {
        return spelling;
      }
    };
  }

  @Override
  public String place(int row) {
    long line = linesBefore + chunk.line(first + row);
    return "row " + (rowsBefore + first + row + 1) + " (line " + line + ")";
  }

  @Override
  public @Nullable Flaw flaw(int row) {
    if (shape.holds(chunk, first + row)) {
      return null;
    }
    CsvColumns columns = shape.columns();
    int width = chunk.width(first + row);
    int own = columns.header.size();
    boolean byHeader = shape.width() == own || shape.width() == width;
    return new Flaw(
        columns.header.get(Math.min(width, columns.named - 1)),
        "the row has "
            + width
            + (width == 1 ? " field" : " fields")
            + (byHeader ? " where the header has " + own : " where most have " + shape.width()),
        String.join(String.valueOf(shape.separator()), chunk.texts(first + row)));
  }
}
