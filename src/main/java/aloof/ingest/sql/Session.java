package aloof.ingest.sql;

import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One read-only transaction, in which queries on the source's rows stream through cursors. */
final class Session implements AutoCloseable {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

  private final Connection connection;
  private final String query;
  private final Dialect dialect;
  private final List<SqlColumn> columns = new ArrayList<>();
  private final List<Object> parameters = new ArrayList<>();

  Session(SqlSource source) throws SQLException {
    query = source.query();
    connection = source.database().connect();
    try {
      limitSilence(source.database().timeout());
      dialect = Dialect.of(connection.getMetaData());
      // With auto-commit on, PostgreSQL's driver ignores the fetch size and reads everything.
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      try (Statement statement = connection.createStatement()) {
        for (String setting : dialect.opening()) {
          statement.execute(setting);
        }
      }
      describe();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private void limitSilence(Duration timeout) throws SQLException {
    try {
      if (connection.getNetworkTimeout() == 0) {
        connection.setNetworkTimeout(Runnable::run, Ints.saturatedCast(timeout.toMillis()));
      }
    } catch (SQLFeatureNotSupportedException _) {
      // An embedded database has no socket.
    }
  }

  private void describe() throws SQLException {
    String quote = connection.getMetaData().getIdentifierQuoteString().strip();
    try (ResultSet none = run("SELECT * " + from("1 = 0"))) {
      ResultSetMetaData described = none.getMetaData();
      for (int at = 1; at <= described.getColumnCount(); at++) {
        columns.add(SqlColumn.of(described, at, quote, dialect));
      }
    }
  }

  Dialect dialect() {
    return dialect;
  }

  List<SqlColumn> columns() {
    return columns;
  }

  /** The FROM and WHERE clauses for the source's rows that meet a condition. */
  String from(String condition) {
    // The line break ends any comment at the end of the query.
    return "FROM (" + query + "\n) aloof_source WHERE " + condition;
  }

  /**
   * A number or time, for the next query, in the order of its text. It is a literal where the
   * dialect is known, since in a prepared statement jsonb's ? would be taken for a parameter.
   */
  String value(Object value) {
    if (dialect == Dialect.OTHER) {
      parameters.add(value);
      return "?";
    }
    return switch (value) {
      case LocalDate date -> "DATE '" + date + "'";
      // The session's zone is UTC, and so is a zoned value's.
      case Temporal time -> "TIMESTAMP '" + TIMESTAMP.format(time) + "'";
      default -> new BigDecimal(value.toString()).toPlainString();
    };
  }

  /** For a few rows. Without a cursor, PostgreSQL may use several cores. */
  ResultSet run(String sql) throws SQLException {
    return run(sql, 0);
  }

  /** The statement is closed with the connection. */
  ResultSet run(String sql, int fetchRows) throws SQLException {
    if (parameters.isEmpty()) {
      Statement statement = connection.createStatement();
      statement.setFetchSize(fetchRows);
      return statement.executeQuery(sql);
    }
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setFetchSize(fetchRows);
    for (int at = 0; at < parameters.size(); at++) {
      statement.setObject(at + 1, parameters.get(at));
    }
    parameters.clear();
    return statement.executeQuery();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
