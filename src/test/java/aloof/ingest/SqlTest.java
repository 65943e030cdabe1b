package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.sql.Watermark;
import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTest {
  private static Postgres database;
  private ByteString note;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    database = new Postgres(dir);
  }

  @AfterAll
  static void stop() throws Exception {
    database.stop();
  }

  private static SqlSource source(String query, String watermark, String overlap) {
    return new SqlSource(
        database.url, Postgres.USER, Postgres.PASSWORD, null, query, watermark, overlap, false);
  }

  private Scanned read(Schema schema, SqlSource source, ReadOptions options) {
    var scanned = new Scanned();
    Watermark watermark = source.watermarkColumn() == null ? null : new Watermark(source, note);
    try (var scan = new Scan(schema, false, options, null, Listener.SILENT);
        var table = new SqlTable(source, watermark)) {
      scan.read(table, scanned);
    }
    note = watermark == null ? null : watermark.toNote("n", scanned.notes::add).get("n");
    return scanned;
  }

  private List<Integer> night(String overlap) {
    return read(AB, source("SELECT * FROM t", "mark", overlap), ReadOptions.DEFAULT).rows.stream()
        .map(row -> Integer.valueOf(row.substring(0, row.indexOf(':'))))
        .sorted()
        .toList();
  }

  private static void table(String markType) throws SQLException {
    database.execute(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (id int, mark "
            + markType
            + ", a real DEFAULT 1, b real DEFAULT 2)");
  }

  @Test
  void readsTheDatabasesTypes() {
    var options = new ReadOptions("key", null, "at", null, ZoneOffset.UTC, null, UTF_8, false);
    String query =
        """
        SELECT 'k'::char(4) AS key, 0.1::real AS "A", 0.1::float8 AS "b""c", 12.345::numeric AS d,
          true AS e, 3::smallint AS f, timestamptz '1970-01-01 01:00:01+01' AS at -- all kinds
        """;
    Scanned scanned =
        read(Scanned.schema(true, "a", "b\"c", "d", "e", "f"), source(query, null, null), options);
    assertEquals(List.of("k:[" + (double) 0.1f + ", 0.1, 12.345, 1.0, 3.0]"), scanned.rows);
    assertEquals(List.of(1000L), scanned.times);
    assertEquals(
        List.of("1:[1.5, 2.0]"),
        read(
                AB,
                source("SELECT 1 AS id, ARRAY[1.5, 2]::real[] AS v;", null, null),
                ReadOptions.DEFAULT)
            .rows);
  }

  @ParameterizedTest
  @CsvSource({
    "bigint, 9007199254740992, 9007199254740993",
    "numeric, 1.25, 1.250001",
    "date, 2024-02-28, 2024-02-29",
    "timestamp, 2024-03-31 02:30:00.000001, 2024-03-31 02:30:00.000002",
    "timestamptz, 2024-10-27 02:30:00.5+02, 2024-10-27 02:10:00.000001+01"
  })
  void eachNightTakesExactlyTheNewRows(String type, String low, String high) throws SQLException {
    table(type);
    assertEquals(List.of(), night(null));
    database.execute("INSERT INTO t VALUES (1, '%s'), (2, '%s')".formatted(low, low));
    assertEquals(List.of(1, 2), night(null));
    assertEquals(List.of(), night(null));
    database.execute(
        "INSERT INTO t VALUES (3, '%s'); UPDATE t SET a = 5 WHERE id = 1".formatted(low));
    assertEquals(List.of(1, 3), night(null), "rows that share the watermark's value");
    database.execute("INSERT INTO t VALUES (4, '%s'), (5, '%s')".formatted(high, low));
    assertEquals(List.of(4, 5), night(null));
    assertEquals(List.of(), night(null));
  }

  @Test
  void aCrowdAtTheMarkIsTakenAgainRatherThanLost() throws SQLException {
    table("int");
    database.execute("INSERT INTO t SELECT g, 1 FROM generate_series(1, 20000) g");
    assertEquals(20_000, night(null).size());
    database.execute("INSERT INTO t VALUES (20001, 1)");
    assertEquals(20_001, night(null).getLast());
  }

  @Test
  void anOverlapCatchesARowThatCommitsLate() throws SQLException {
    table("timestamptz");
    try (var slow = database.connect();
        var statement = slow.createStatement()) {
      slow.setAutoCommit(false);
      statement.execute("INSERT INTO t VALUES (1, '2024-01-01 11:50Z')");
      database.execute("INSERT INTO t VALUES (2, '2024-01-01 12:00Z'), (3, '2024-01-01 09:00Z')");
      assertEquals(List.of(2, 3), night("15m"));
      slow.commit();
    }
    assertEquals(List.of(1), night("15m"));
  }

  @Test
  void aRowFromTheFutureHidesNoLaterRows() throws SQLException {
    table("timestamp");
    database.execute("INSERT INTO t VALUES (1, '2024-01-01'), (2, '2924-01-01'), (3, 'infinity')");
    night(null);
    database.execute("INSERT INTO t VALUES (4, '2024-01-02')");
    assertEquals(List.of(2, 3, 4), night(null));
  }

  @Test
  void anEmptyWatermarkIsABadRow() throws SQLException {
    table("int");
    database.execute("INSERT INTO t VALUES (1, 1)");
    night(null);
    database.execute("INSERT INTO t VALUES (2, NULL)");
    assertEquals(
        "The query, row 1, column 'mark': the watermark is empty.",
        assertThrows(Refusal.class, () -> night(null)).getMessage());
  }

  @Test
  void mistakesAreRefusedWithoutThePassword() {
    var wrong =
        new SqlSource(database.url, Postgres.USER, "mistyped", null, "SELECT 1", null, null, false);
    String message = assertThrows(Refusal.class, () -> new SqlTable(wrong, null)).getMessage();
    assertTrue(message.contains("authentication failed"), message);
    assertFalse((message + wrong).contains("mistyped"));
    assertThrows(
        Refusal.class, () -> new SqlTable(source("SELECT * FROM absent", null, null), null));
    assertThrows(Refusal.class, () -> SqlSource.allRowsOf("my table"));
    assertThrows(
        Refusal.class,
        () ->
            new SqlSource(
                database.url + "?password=x", null, null, null, "SELECT 1", null, null, false));
  }
}
