package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import aloof.ingest.table.Cells;
import aloof.ingest.table.FileErrors;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Parquet file. A field of a struct is named by its dotted path. */
public final class ParquetTable implements Table {
  /** Stands in for a list's length, which is not known before it is read. */
  private static final int LIST_WEIGHT = 100;

  /** The library logs to the user's terminal. Held here, since loggers are weakly referenced. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.SEVERE);
  }

  private final Path file;
  private final long bytes;
  private final ParquetFileReader reader;
  private final List<ColumnSchema> leaves;
  private @Nullable ColumnReaders batches;
  private long rowsRead;

  private record ParquetBlock(int rows, Map<Integer, Cells> columns, long rowsBefore, long work)
      implements RowBlock {
    @Override
    public Cells cells(int column) {
      return Objects.requireNonNull(columns.get(column));
    }

    @Override
    public String place(int row) {
      return "row " + (rowsBefore + row + 1);
    }
  }

  public ParquetTable(Path file) throws IOException {
    this.file = file;
    bytes = Files.size(file);
    try {
      reader = ParquetFileReader.open(InputFile.of(file));
    } catch (IOException | RuntimeException e) {
      throw damaged(e);
    }
    leaves = reader.getFileSchema().getColumns();
  }

  @Override
  public String name() {
    return file.toString();
  }

  @Override
  public List<Column> columns() {
    return leaves.stream()
        .map(
            leaf ->
                isList(leaf)
                    ? new Column(leaf.fieldPath().topLevelName(), true)
                    : new Column(path(leaf), false))
        .toList();
  }

  /** Whether this is a plain list, not a map or a list of structs or lists. */
  private boolean isList(ColumnSchema leaf) {
    String top = leaf.fieldPath().topLevelName();
    return leaf.maxRepetitionLevel() == 1
        && leaves.stream().filter(other -> other.fieldPath().topLevelName().equals(top)).count()
            == 1;
  }

  private static String path(ColumnSchema leaf) {
    return String.join(".", leaf.fieldPath().elements());
  }

  @Override
  public Stream<RowBlock> read(SortedSet<Integer> wanted) {
    if (reader.getFileMetaData().numRows() == 0) {
      return Stream.empty();
    }
    // The library can't project a column with a dot in its name, so such a file is read whole.
    boolean whole =
        wanted.stream()
            .flatMap(at -> leaves.get(at).fieldPath().elements().stream())
            .anyMatch(name -> name.contains("."));
    String[] paths = wanted.stream().map(at -> path(leaves.get(at))).toArray(String[]::new);
    int width = wanted.stream().mapToInt(at -> isList(leaves.get(at)) ? LIST_WEIGHT : 1).sum();
    try {
      ColumnReaders opened =
          reader
              .buildColumnReaders(whole ? ColumnProjection.all() : ColumnProjection.columns(paths))
              .batchSize(Table.blockRows(width))
              .build();
      batches = opened;
      return Stream.generate(() -> nextBlock(opened, wanted)).takeWhile(block -> block.rows() > 0);
    } catch (RuntimeException e) {
      throw damaged(e);
    }
  }

  private RowBlock nextBlock(ColumnReaders opened, SortedSet<Integer> wanted) {
    long before = rowsRead;
    Map<Integer, Cells> columns = new HashMap<>();
    try {
      if (!opened.nextBatch()) {
        checkState(
            rowsRead == reader.getFileMetaData().numRows(),
            "it holds fewer or more rows than its footer says");
        return new ParquetBlock(0, columns, before, 0);
      }
      for (int at = 0; at < opened.getColumnCount(); at++) {
        ColumnReader column = opened.getColumnReader(at);
        if (wanted.contains(column.getColumnSchema().columnIndex())) {
          columns.put(column.getColumnSchema().columnIndex(), ParquetCells.of(column));
        }
      }
      int rows = opened.getRecordCount();
      rowsRead += rows;
      return new ParquetBlock(rows, columns, before, bytesUpTo(rowsRead) - bytesUpTo(before));
    } catch (RuntimeException e) {
      throw damaged(e);
    }
  }

  private long bytesUpTo(long row) {
    return Math.round((double) row / reader.getFileMetaData().numRows() * bytes);
  }

  private Refusal damaged(Exception error) {
    return new Refusal(
        "%s is cut short, damaged or an unsupported kind of Parquet (%s)."
            .formatted(file, FileErrors.reason(error)));
  }

  @Override
  public void close() {
    try (reader) {
      if (batches != null) {
        batches.close();
      }
    } catch (IOException e) {
      throw FileErrors.unreadable(file, e);
    }
  }
}
