package aloof.ingest.sql;

import aloof.ingest.table.Cells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.synthetic.Generator;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query's rows, streamed through a cursor in one read-only transaction. */
public final class SqlTable implements Table {
  private final SqlSource source;
  private final @Nullable Watermark watermark;
  private final Connection connection;
  private final List<Column> columns = new ArrayList<>();
  private final List<Integer> types = new ArrayList<>();
  private int markColumn = ColumnMap.NONE;
  private long rowsRead;
  private boolean ended;

  public SqlTable(SqlSource source, @Nullable Watermark watermark) {
    this.source = source;
    this.watermark = watermark;
    try {
      connection = source.connect();
    } catch (SQLException e) {
      throw source.failure(e);
    }
    try {
      // With auto-commit on, PostgreSQL's driver ignores the fetch size and reads everything.
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      describe();
    } catch (SQLException e) {
      close();
      throw source.failure(e);
    }
  }

  private void describe() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery(select("*") + " WHERE 1 = 0")) {
      ResultSetMetaData meta = none.getMetaData();
      for (int at = 1; at <= meta.getColumnCount(); at++) {
        // PostgreSQL's driver gives both kinds of timestamp one type code.
        boolean zoned = meta.getColumnTypeName(at).equals("timestamptz");
        types.add(zoned ? Types.TIMESTAMP_WITH_TIMEZONE : meta.getColumnType(at));
        columns.add(
            new Column(
                meta.getColumnLabel(at),
                types.getLast() == Types.ARRAY ? Column.Kind.LIST : Column.Kind.PLAIN));
      }
    }
  }

  private String select(String what) {
    // The line break ends any comment at the end of the query.
    return "SELECT " + what + " FROM (" + source.query() + "\n) aloof_source";
  }

  @Override
  public String name() {
    return "The query";
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public Stream<RowBlock> read(SortedSet<Integer> wanted) {
    SortedSet<Integer> all = new TreeSet<>(wanted);
    Object start = null;
    if (watermark != null) {
      markColumn = ColumnMap.require(this, watermark.column(), "--watermark");
      all.add(markColumn);
      start = watermark.start(types.get(markColumn));
    }
    List<Integer> selected = List.copyOf(all);
    try {
      String quote = connection.getMetaData().getIdentifierQuoteString();
      IntFunction<String> quoted =
          at -> quote + columns.get(at).name().replace(quote, quote + quote) + quote;
      String sql = select(selected.stream().map(quoted::apply).collect(Collectors.joining(", ")));
      if (start != null) {
        sql += " WHERE %1$s >= ? OR %1$s IS NULL".formatted(quoted.apply(markColumn));
      }
      // Closed with the connection.
      PreparedStatement statement = connection.prepareStatement(sql);
      statement.setFetchSize(Table.blockRows(selected.size() + Generator.FEATURES));
      if (start != null) {
        statement.setObject(1, start);
      }
      ResultSet results = statement.executeQuery();
      int size = statement.getFetchSize();
      return Stream.generate(() -> nextBlock(results, selected, size))
          .takeWhile(block -> block.rows() > 0);
    } catch (SQLException e) {
      throw source.failure(e);
    }
  }

  private RowBlock nextBlock(ResultSet results, List<Integer> selected, int size) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    int mark = selected.indexOf(markColumn);
    try {
      while (!ended && rows.size() < size) {
        ended = !results.next();
        if (ended) {
          break;
        }
        List<@Nullable Object> row = new ArrayList<>(selected.size());
        for (int column : selected) {
          row.add(cell(results, row.size() + 1, types.get(column)));
        }
        if (watermark == null || watermark.isNew(row.get(mark), row)) {
          rows.add(row);
        }
      }
    } catch (SQLException e) {
      throw source.failure(e);
    }
    rowsRead += rows.size();
    return new SqlBlock(
        rows, selected, rowsRead - rows.size(), mark, watermark == null ? "" : watermark.column());
  }

  private static @Nullable Object cell(ResultSet results, int at, int type) throws SQLException {
    return switch (type) {
      case Types.TIMESTAMP_WITH_TIMEZONE -> results.getObject(at, OffsetDateTime.class);
      case Types.TIMESTAMP -> results.getObject(at, LocalDateTime.class);
      case Types.DATE -> results.getObject(at, LocalDate.class);
      default ->
          switch (results.getObject(at)) {
            case Array array when array.getArray() instanceof Object[] items ->
                Arrays.asList(items);
            case String padded when type == Types.CHAR -> padded.stripTrailing();
            case Object other -> other;
            case null -> null;
          };
    };
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw source.failure(e);
    }
  }

  private record SqlBlock(
      List<List<@Nullable Object>> cells,
      List<Integer> selected,
      long rowsBefore,
      int mark,
      String markName)
      implements RowBlock {
    @Override
    public int rows() {
      return cells.size();
    }

    @Override
    public Cells cells(int column) {
      int at = selected.indexOf(column);
      return row -> cells.get(row).get(at);
    }

    @Override
    public String place(int row) {
      return "row " + (rowsBefore + row + 1);
    }

    @Override
    public long work() {
      return rows();
    }

    @Override
    public @Nullable Flaw flaw(int row) {
      return mark >= 0 && cells.get(row).get(mark) == null
          ? new Flaw(markName, "the watermark is empty", cells.get(row).toString())
          : null;
    }
  }
}
