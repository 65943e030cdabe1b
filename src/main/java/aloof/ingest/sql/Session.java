package aloof.ingest.sql;

import aloof.model.Unavailable;
import com.google.common.primitives.Ints;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** One read-only transaction, in which queries on the source's rows stream through cursors. */
final class Session implements AutoCloseable {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS", Locale.ROOT);

  /**
   * PostgreSQL's tables that this transaction has read, and that were rewritten, refilled or
   * swapped in after its snapshot, to which they look empty. The functions see the present, and the
   * catalog's tables the snapshot. A lock stops any later change.
   */
  private static final String REPLACED_TABLES =
      """
      SELECT now.identity
      FROM (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation') held
      CROSS JOIN pg_identify_object('pg_class'::regclass, held.relation, 0) now
      LEFT JOIN pg_class was ON was.oid = held.relation
      LEFT JOIN pg_namespace space ON space.oid = was.relnamespace
      WHERE now.type IN ('table', 'materialized view') AND (
        was.oid IS NULL
        OR was.relfilenode NOT IN (0, pg_relation_filenode(was.oid))
        OR quote_ident(space.nspname) || '.' || quote_ident(was.relname) <> now.identity
        OR NOT was.relispartition AND pg_get_partition_constraintdef(was.oid) IS NOT NULL)
      """;

  /** MySQL's warnings that concern only a query's spelling or its plan. */
  private static final Set<Integer> HARMLESS = Set.of(1287, 1681, 1739, 3170, 3719, 3778);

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
      begin();
      if (dialect == Dialect.POSTGRESQL) {
        // A query takes its snapshot before its locks, so it would miss a change that it waits for.
        run("SELECT * " + noRows()).close();
        connection.rollback();
        begin();
      }
      describe();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private void begin() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String setting : dialect.opening()) {
        statement.execute(setting);
      }
    }
  }

  /** Under a false condition, PostgreSQL would lock no partition. */
  private String noRows() {
    return from(dialect == Dialect.POSTGRESQL ? "1 = 1 LIMIT 0" : "1 = 0");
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
    try (ResultSet none = run("SELECT * " + noRows())) {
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

  /** Anyone can add a range type to PostgreSQL, and its driver tells only a type's name. */
  boolean isRange(SqlColumn column) throws SQLException {
    if (dialect != Dialect.POSTGRESQL || column.type() != Types.OTHER) {
      return false;
    }
    String type = "pg_typeof((SELECT " + column.quoted() + " " + noRows() + "))";
    try (ResultSet range =
        run("SELECT 1 FROM pg_catalog.pg_type WHERE typcategory = 'R' AND oid = " + type)) {
      return range.next();
    }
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
    requireNoWarning();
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

  /** Once all is read: fails if the database gave less, or other, than the source holds. */
  void requireWhole() throws SQLException {
    requireNoWarning();
    if (dialect == Dialect.POSTGRESQL) {
      try (ResultSet replaced = run(REPLACED_TABLES)) {
        if (replaced.next()) {
          throw new Unavailable(
              "The table %s was replaced while it was being read; repeat the load."
                  .formatted(replaced.getString(1)));
        }
      }
    }
  }

  /** Where other databases fail, MySQL cuts a result or a value and warns. */
  private void requireNoWarning() throws SQLException {
    if (dialect != Dialect.MYSQL) {
      return;
    }
    try (Statement statement = connection.createStatement()) {
      long listed = 0;
      for (ResultSet warnings = statement.executeQuery("SHOW WARNINGS");
          warnings.next();
          listed++) {
        if (!warnings.getString(1).equals("Note") && !HARMLESS.contains(warnings.getInt(2))) {
          throw warning(warnings.getString(3));
        }
      }
      ResultSet count = statement.executeQuery("SHOW COUNT(*) WARNINGS");
      if (count.next() && count.getLong(1) > listed) {
        throw warning("raise max_error_count to see why");
      }
    }
  }

  /** As an error in the data, so that a value in it is left out. */
  private static SQLException warning(String text) {
    return new SQLException("it warns that the result may be cut or altered: " + text, "22000");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
