package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Unavailable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostgresTest extends ServerCases {
  @Override
  TestDatabase start(Path folder) throws Exception {
    return new Postgres(folder);
  }

  @Override
  String localTime() {
    return "timestamp";
  }

  @Override
  String ifEncrypted() {
    return "pg_stat_ssl WHERE pid = pg_backend_pid() AND ssl";
  }

  @Override
  String series(int count) {
    return "generate_series(1, " + count + ") g";
  }

  @Test
  void readsTheDatabasesTypes() {
    String sql =
        """
        SELECT 'k'::char(4) AS key, 0.1::real AS "A", 0.1::float8 AS "b""c", 12.345::numeric AS d,
          true AS e, 3::smallint AS f, 1200.5::money AS g, timestamptz '1970-01-01 01:00:01+01' AS at -- all kinds
        """;
    Scanned scanned =
        inBerlin(
            sql,
            Scanned.schema(true, "a", "b\"c", "d", "e", "f", "g"),
            options("idColumn", "key", "timeColumn", "at"));
    assertEquals(List.of("k:[" + (double) 0.1f + ", 0.1, 12.345, 1.0, 3.0, 1200.5]"), scanned.rows);
    assertEquals(List.of(1000L), scanned.times);
    for (String list :
        List.of("ARRAY[1.5, 2]::real[]", "ARRAY[1.5, 2]::money[]", "'[1.5, 2]'::jsonb")) {
      assertEquals(
          List.of("1:[1.5, 2.0]"),
          inBerlin("SELECT 1 AS id, " + list + " AS v;", AB, options("listColumn", "v")).rows);
    }
  }

  @Test
  void valuesDependNeitherOnTheLoadersZoneNorOnTheRolesSettings() throws SQLException {
    database.execute("ALTER ROLE feed SET extra_float_digits = 0");
    String sql =
        "SELECT 1 AS id, extract(hour FROM timestamptz '2026-12-01 08:30Z') AS a, 1234567::real AS b";
    assertEquals(List.of("1:[8.0, 1234567.0]"), inBerlin(sql, AB, options()).rows);
  }

  @Test
  void aMessageQuotesNoValue() {
    assertRefused(
        "(a value)",
        () -> inBerlin("SELECT 1 AS id, 'secret'::text::real AS a, 1 AS b", AB, options()));
  }

  @Test
  void aQueryMayHaveQuestionMarks() throws SQLException {
    query = "SELECT * FROM t WHERE '{\"k\": 1}'::jsonb ? 'k' AND '[\"?\"]'::jsonb ?| ARRAY['?']";
    takesExactlyTheNewRows(
        "timestamptz", "2024-10-27 02:30:00.5+02", "2024-10-27 02:10:00.000001+01");
  }

  @ParameterizedTest
  @CsvSource({"timestamptz, 2024-01-01", "timestamp, 2024-01-01", "date, 2024-01-01", "numeric, 5"})
  void infinitiesAreValuesLikeAnyOther(String type, String finite) throws SQLException {
    table(type);
    insert("(1, '-infinity')");
    assertEquals(List.of(1), night());
    insert("(2, '%s')".formatted(finite));
    assertEquals(List.of(2), night());
    insert("(3, 'infinity'), (4, '-infinity')");
    assertEquals(List.of(3, 4), night());
    insert("(5, '%s')".formatted(finite));
    assertEquals(List.of(5), night());
  }

  @Test
  void rowsThatChangeUnderTheLoadFailIt() throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(1000));
    night();
    insert("SELECT -g, g FROM " + series(1000));
    // Only the query for keys has an ORDER BY.
    query = "SELECT * FROM t WHERE id > 0 OR current_query() LIKE '%ORDER' || ' BY%'";
    assertThrows(Unavailable.class, this::night);
  }
}
