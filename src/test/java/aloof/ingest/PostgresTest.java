package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.RowBlock;
import aloof.model.Unavailable;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    // As without a snapshot. Only the query for rows has a lower bound.
    query = "SELECT * FROM t WHERE id > 0 OR current_query() NOT LIKE '%>' || '=%'";
    night();
    insert("SELECT -g, g FROM " + series(1000));
    assertThrows(Unavailable.class, this::night);
  }

  @Test
  void rowsThatAreCountedButNotFetchedFailTheLoad() throws SQLException {
    table("int");
    insert("(-1, 1)");
    // As without a snapshot: the query for rows has another one in place of 50.
    query =
        "SELECT CASE WHEN id = 50 AND current_query() LIKE '%>' || '=%' THEN 0 ELSE id END AS id,"
            + " mark, a, b FROM t";
    night();
    insert("SELECT g, g FROM " + series(100));
    assertThrows(Unavailable.class, this::night);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ALTER a TYPE numeric",
        "TRUNCATE t; INSERT INTO t VALUES (1, 1, 1, 2), (2, 2, 1, 2)",
        "CREATE TABLE fresh AS TABLE t; DROP TABLE t; ALTER TABLE fresh RENAME TO t"
      })
  void aTableThatIsRewrittenAsTheLoadStartsIsReadWhole(String change) throws Exception {
    table("int");
    insert("(1, 1), (2, 2)");
    assertEquals(2, readAcross(change).join().rows.size());
  }

  @Test
  void soIsAPartition() throws Exception {
    database.execute(
        "CREATE TABLE whole (id int, a real, b real) PARTITION BY LIST (id)",
        "CREATE TABLE one PARTITION OF whole FOR VALUES IN (1)",
        "CREATE TABLE two PARTITION OF whole FOR VALUES IN (2)",
        "INSERT INTO whole VALUES (1, 1, 2), (2, 1, 2)");
    query = "SELECT * FROM whole";
    assertEquals(
        2, readAcross("TRUNCATE two; INSERT INTO two VALUES (2, 1, 2)").join().rows.size());
  }

  /** A function locks its tables only when it runs, and so after the snapshot. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t; INSERT INTO t VALUES (1, 1, 1, 2)",
        "CREATE TABLE fresh AS TABLE t; DROP TABLE t; ALTER TABLE fresh RENAME TO t",
        "INSERT INTO stage SELECT * FROM t; DROP TABLE t; ALTER TABLE stage RENAME TO t"
      })
  void aTableThatIsRewrittenAfterTheSnapshotFailsTheLoad(String change) throws Exception {
    table("int");
    insert("(1, 1)");
    database.execute(
        "CREATE TABLE IF NOT EXISTS stage (LIKE t)",
        """
        CREATE OR REPLACE FUNCTION rows_of_t() RETURNS TABLE (id int, a real, b real) LANGUAGE plpgsql
        AS 'BEGIN RETURN QUERY SELECT t.id, t.a, t.b FROM t; END'
        """);
    query = "SELECT * FROM rows_of_t()";
    assertInstanceOf(
        Unavailable.class,
        assertThrows(CompletionException.class, readAcross(change)::join).getCause());
  }

  /** Starts reading during the change, and commits that once the reader waits for it. */
  private CompletableFuture<Scanned> readAcross(String change) throws Exception {
    return readAcross(change, TestDatabase.at(database.url()));
  }

  private CompletableFuture<Scanned> readAcross(String change, Database reader) throws Exception {
    return across(change, () -> TestDatabase.read(reader, query, AB, options()));
  }

  private <T> CompletableFuture<T> across(String change, Supplier<T> read) throws Exception {
    try (var job = database.connect();
        var statement = job.createStatement()) {
      job.setAutoCommit(false);
      statement.execute(change);
      var reading = CompletableFuture.supplyAsync(read);
      while (!reading.isDone()
          && !statement.executeQuery("SELECT 1 FROM pg_locks WHERE NOT granted").next()) {
        Thread.sleep(Duration.ofMillis(10));
      }
      job.commit();
      return reading;
    }
  }

  @Test
  void aBitStringIsABinaryNumber() {
    String sql = "SELECT 1 AS id, 5::bit(8) AS a, '11'::varbit AS b";
    assertEquals(List.of("1:[5.0, 3.0]"), inBerlin(sql, AB, options()).rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslfactory=org.postgresql.ssl.NonValidatingFactory",
        "sslhostnameverifier=org.postgresql.ssl.PGjdbcHostnameVerifier",
        "sslrootcert=other.pem"
      })
  void anAddressCannotOverruleTheCheckOfTheCertificate(String setting) {
    var overruled =
        new Database(
            database.url("localhost:" + database.port) + "?" + setting,
            TestDatabase.USER,
            TestDatabase.PASSWORD,
            null,
            Database.Tls.VERIFY,
            database.authority,
            Database.DEFAULT_TIMEOUT);
    assertRefused(
        "'" + setting.replaceFirst("=.*", "'"),
        () -> TestDatabase.read(overruled, "SELECT 1 AS id, 2 AS a, 3 AS b", AB, options()));
  }

  @Test
  void columnsWhoseNamesChangeOnlyInCaseAreTheSame() {
    query = "SELECT 3 AS \"ID\", 5 AS mark, 1 AS \"A\", 2 AS b";
    assertEquals(List.of(3), night());
    query = "SELECT id, 5 AS mark, 1 AS a, 2 AS b FROM (VALUES (3), (4)) v (id)";
    assertEquals(List.of(4), night());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"point(3, 4)", "'192.168.100.200'::inet", "ROW(5)", "numrange(3, 4, '()')"})
  void aValueOfSeveralPartsIsNoNumber(String value) {
    query = "SELECT 3 AS id, 5 AS mark, " + value + " AS a, 2 AS b";
    assertRefused("select numbers", this::night);
  }

  @Test
  void norIsARangeOfTheUsersOwn() throws SQLException {
    database.execute("CREATE TYPE floatrange AS RANGE (subtype = float8)");
    aValueOfSeveralPartsIsNoNumber("'(1,5)'::floatrange");
    aValueOfSeveralPartsIsNoNumber("'1 234'::int2vector");
  }

  @Test
  void whateverItsTypeIsCalled() throws SQLException {
    database.execute("CREATE SCHEMA own");
    database.execute("CREATE TYPE own.\"Span\" AS RANGE (subtype = float8)");
    database.execute("CREATE DOMAIN band AS own.\"Span\"");
    aValueOfSeveralPartsIsNoNumber("'(1,5)'::own.\"Span\"");
    aValueOfSeveralPartsIsNoNumber("'(1,5)'::band");
    query = "SELECT 3 AS id, 5 AS mark, '1'::jsonb AS a, 2 AS b, '(1,5)'::band AS unread";
    assertEquals(List.of(3), night());
  }

  @Test
  void norIsACubeOffTheSearchPath() throws SQLException {
    database.execute("CREATE SCHEMA ext");
    database.execute("CREATE EXTENSION cube SCHEMA ext");
    aValueOfSeveralPartsIsNoNumber("'(3)'::ext.cube");
  }

  @Test
  void norAreTheItemsOfAnArrayOfRanges() {
    String row = "SELECT 3 AS id, '{\"(1,5)\", \"(2,5)\"}'::numrange[] AS v";
    var list = options("listColumn", "v");
    assertRefused(
        "number", () -> TestDatabase.read(TestDatabase.at(database.url()), row, AB, list));
  }

  @Test
  void aMendedRejectsFileNeedsNoUnitForItsTimes(@TempDir Path folder) throws IOException {
    String row = "SELECT 1 AS id, 2 AS a, 'BAD' AS b, 1800000000 AS at";
    Path rejects = folder.resolve("rejects.csv");
    var seconds = options("timeColumn", "at", "timeFormat", "epoch-seconds");
    TestDatabase.read(TestDatabase.at(database.url()), row, AB, seconds, rejects);
    Files.writeString(rejects, Files.readString(rejects).replace("BAD", "7"));
    assertEquals(
        List.of(1_800_000_000_000L), Scanned.of(AB, rejects, options("timeColumn", "at")).times);
  }

  @Test
  void aWiderTimeColumnMakesNoRowNew() {
    reading = options("timeColumn", "at");
    String rows =
        "SELECT id, 5 AS mark, 1 AS a, 2 AS b, at::%s AS at"
            + " FROM (VALUES (1, '2026-01-01'), (2, 'infinity')) v (id, at)";
    query = rows.formatted("date");
    assertEquals(List.of(1, 2), night());
    for (String type : List.of("timestamp", "timestamptz")) {
      query = rows.formatted(type);
      assertEquals(List.of(), night(), type);
    }
  }

  private void assertNoRowIsNewAfterAChangeOfType(String before, String after) {
    query = "SELECT 3 AS id, 5 AS mark, " + before + " AS a, 2 AS b";
    var _ = night();
    query = "SELECT 3 AS id, 5 AS mark, " + after + " AS a, 2 AS b";
    assertEquals(List.of(), night());
  }

  @Test
  void aBooleanThatHasBecomeANumberMakesNoRowNew() {
    assertNoRowIsNewAfterAChangeOfType("true", "true::int");
  }

  @Test
  void aRealThatHasBecomeADecimalOrTextOverrulesNothing() throws SQLException {
    table("int");
    database.execute("INSERT INTO t SELECT g, 5, 0.1, 2 FROM " + series(3));
    night();
    bank.delete(1);
    bank.store(2, 9, 9);
    for (String type : List.of("numeric", "text")) {
      database.execute(retype("a", type));
      night();
      // The source's value has changed, from the float32 nearest to 0.1.
      assertEquals(Map.of(2, List.of(9.0, 9.0), 3, List.of(0.1, 2.0)), bank.records());
    }
  }

  @Test
  void aRoleNeedsNoRightsToTheTablesUnderAView() throws SQLException {
    database.execute(
        "CREATE SCHEMA \"Hidden\"",
        "CREATE TABLE \"Hidden\".\"order\" AS SELECT 1 AS id, 2 AS a, 3 AS b",
        "CREATE VIEW shown AS TABLE \"Hidden\".\"order\"",
        "CREATE ROLE reader LOGIN PASSWORD 'reads'",
        "GRANT SELECT ON shown TO reader");
    var reader =
        new Database(database.url(), "reader", "reads", null, null, null, Database.DEFAULT_TIMEOUT);
    assertEquals(1, TestDatabase.read(reader, "SELECT * FROM shown", AB, options()).rows.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"interval '1 day'", "time '09:30'", "'5'::seg", "'7'::xid", "'1.5'::ltree"})
  void aTypeThatIsNotKnownIsRefused(String value) throws SQLException {
    database.execute("CREATE EXTENSION IF NOT EXISTS seg", "CREATE EXTENSION IF NOT EXISTS ltree");
    aValueOfSeveralPartsIsNoNumber(value);
  }

  /** A type of text stands in for pgvector, which prints each float32 in its fewest digits. */
  @Test
  void domainsAndKnownExtensionsAreReadAsWhatTheyHold() throws SQLException {
    database.execute(
        "CREATE EXTENSION citext",
        "CREATE DOMAIN rate AS real",
        "CREATE DOMAIN price AS money",
        "CREATE TYPE grade AS ENUM ('2')",
        "CREATE SCHEMA ai",
        "CREATE TYPE ai.vector",
        "CREATE FUNCTION ai.parse(cstring) RETURNS ai.vector LANGUAGE internal IMMUTABLE STRICT AS 'textin'",
        "CREATE FUNCTION ai.print(ai.vector) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'textout'",
        "CREATE TYPE ai.vector (INPUT = ai.parse, OUTPUT = ai.print, LIKE = text)");
    for (String list : List.of("ARRAY[0.1, 2]::rate[]", "'[0.1,2]'::ai.vector")) {
      assertEquals(
          List.of("1:[" + (double) 0.1f + ", 2.0]"),
          inBerlin("SELECT 1 AS id, " + list + " AS v", AB, options("listColumn", "v")).rows);
    }
    String sql = "SELECT '1'::citext AS id, 1200.5::price AS a, '2'::grade AS b, '3'::citext AS c";
    assertEquals(
        List.of("1:[1200.5, 2.0, 3.0]"),
        inBerlin(sql, Scanned.schema(false, "a", "b", "c"), options()).rows);
  }

  @Test
  void rowSecurityKeepsADayOpen() throws SQLException {
    database.execute(
        "CREATE ROLE clerk LOGIN PASSWORD 'reads' IN ROLE pg_read_all_data",
        "CREATE TABLE guarded (id int, a real, b real) PARTITION BY LIST (id)",
        "CREATE TABLE guarded_part PARTITION OF guarded DEFAULT",
        "CREATE TABLE elder (LIKE guarded)",
        "CREATE TABLE heir () INHERITS (elder)",
        "CREATE VIEW clerks AS TABLE guarded",
        "ALTER VIEW clerks OWNER TO clerk",
        "CREATE VIEW owners AS TABLE guarded",
        "CREATE FUNCTION guarded_rows() RETURNS SETOF guarded LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE guarded; END'");
    for (String table : List.of("guarded", "heir")) {
      database.execute(
          "INSERT INTO " + table + " SELECT g, 1, 2 FROM " + series(3),
          "ALTER TABLE " + table + " ENABLE ROW LEVEL SECURITY",
          "CREATE POLICY first ON " + table + " USING (id = 1)");
    }
    for (String table : List.of("guarded", "heir", "clerks")) {
      assertCompletesADayOnlyIfMeant(as("clerk"), table, "row security", 1);
    }
    assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), "clerks", "row security", 1);
    for (String table : List.of("guarded_part", "elder", "owners")) {
      assertCompletesADay(as("clerk"), table, 3);
    }
    assertRefused(
        "--accept-hidden-rows", () -> assertCompletesADay(as("clerk"), "guarded_rows()", 1));
    var meant =
        new SqlSource(as("clerk"), "SELECT * FROM guarded_rows()", SqlSource.Feed.NONE, true);
    assertEquals(1, load(meant, true, LoadKeys.random()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "current_user",
        "me()",
        "(SELECT me())",
        "coalesce(current_setting('app.owner', true), 'feed')"
      })
  void soDoesAViewThatChoosesRowsByItsReader(String reader) throws SQLException {
    database.execute(
        "CREATE OR REPLACE FUNCTION me() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN session_user; END'",
        "CREATE TABLE IF NOT EXISTS owned (id, owner) AS VALUES (1, 'feed'), (2, 'other')",
        "CREATE OR REPLACE VIEW mine AS SELECT id, 1 AS a, 2 AS b FROM owned WHERE owner = "
            + reader);
    assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), "mine", "by the user", 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tenants WHERE owner = current_setting('application_name')",
        "tenants WHERE owner = folded()",
        "tenants JOIN (SELECT upper(current_user) AS me LIMIT 1) one ON owner = me",
        "callers()"
      })
  void alsoIfThePlanDoesNotShowIt(String source) throws SQLException {
    database.execute(
        "CREATE TABLE IF NOT EXISTS tenants (id int, owner text) PARTITION BY LIST (owner)",
        "CREATE TABLE IF NOT EXISTS north PARTITION OF tenants FOR VALUES IN ('north')",
        "CREATE TABLE IF NOT EXISTS south PARTITION OF tenants FOR VALUES IN ('south')",
        "INSERT INTO tenants VALUES (1, 'north')",
        "CREATE OR REPLACE FUNCTION folded() RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN user; END'",
        "CREATE OR REPLACE FUNCTION callers() RETURNS SETOF tenants LANGUAGE plpgsql AS $$BEGIN /* The caller's. */ RETURN QUERY SELECT * FROM tenants WHERE owner = current_user AND owner <> ''; END$$",
        "CREATE OR REPLACE VIEW ours AS SELECT id, 1 AS a, 2 AS b FROM " + source,
        "CREATE OR REPLACE VIEW \"Over ours\" AS TABLE ours");
    for (String view : List.of("OURS", "public.\"Over ours\"")) {
      assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), view, "by the user", 0);
    }
  }

  @Test
  void aColumnNamedLikeAFunctionHidesNothing() throws SQLException {
    database.execute(
        "CREATE FUNCTION uid() RETURNS text RETURN current_user",
        "CREATE TABLE logins (id, a, b, uid) AS VALUES (1, 1, 2, 'ann')");
    assertCompletesADay(TestDatabase.at(database.url()), "logins WHERE uid <> ''", 1);
  }

  @Test
  void aColumnNamedUserHidesNothing() throws SQLException {
    database.execute(
        "CREATE TABLE visits (id, a, b, \"user\") AS VALUES (1, 1, 2, 'ann')",
        "CREATE VIEW known AS SELECT * FROM visits WHERE \"user\" <> 'current_user'");
    assertCompletesADay(TestDatabase.at(database.url()), "known WHERE known.user <> ''", 1);
  }

  /** A partitioned table of three rows, two of them behind a foreign table. */
  private void partlyForeign() throws SQLException {
    table("int");
    insert("(1, 1), (2, 2)");
    database.execute(
        "DROP EXTENSION IF EXISTS postgres_fdw CASCADE",
        "DROP TABLE IF EXISTS spread",
        "CREATE EXTENSION postgres_fdw",
        "CREATE SERVER far FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%s', dbname 'postgres', sslmode 'disable')"
            .formatted(database.port),
        "CREATE USER MAPPING FOR feed SERVER far OPTIONS (user 'feed', password $$%s$$)"
            .formatted(TestDatabase.PASSWORD),
        "CREATE TABLE spread (id int, a real, b real) PARTITION BY LIST (id)",
        "CREATE TABLE near PARTITION OF spread DEFAULT",
        "CREATE FOREIGN TABLE far PARTITION OF spread FOR VALUES IN (1, 2) SERVER far OPTIONS (table_name 't')",
        "INSERT INTO near VALUES (3, 1, 2)");
    query = "SELECT * FROM spread";
  }

  @Test
  void soDoesAForeignTable() throws SQLException {
    partlyForeign();
    database.execute(
        "CREATE FUNCTION far_rows() RETURNS TABLE (id int, a real, b real) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE spread; END'");
    for (String table : List.of("spread", "far_rows()")) {
      assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), table, "foreign table", 3);
    }
  }

  @Test
  void aTableThatIsRefilledBehindAForeignOneIsReadWholeOrFailsTheLoad() throws Exception {
    partlyForeign();
    String refill = "TRUNCATE t; INSERT INTO t VALUES (1, 1, 1, 2), (2, 2, 1, 2)";
    assertEquals(3, readAcross(refill).join().rows.size());
    var source = new SqlSource(TestDatabase.at(database.url()), query, SqlSource.Feed.NONE);
    try (var opened = new SqlTable(source, "id")) {
      var reading = across(refill, () -> opened.read(new TreeSet<>(List.of(0))).toList());
      assertInstanceOf(
          Unavailable.class, assertThrows(CompletionException.class, reading::join).getCause());
    }
  }

  @Test
  @KnownBug("sources-refilled-foreign-table-loads-in-part")
  void alsoIfARefillHasEmptiedTheFirstCountToo() throws Exception {
    partlyForeign();
    String refill = "TRUNCATE t; INSERT INTO t VALUES (1, 1, 1, 2), (2, 2, 1, 2)";
    var source = new SqlSource(TestDatabase.at(database.url()), query, SqlSource.Feed.NONE);
    try (var opened = across(refill, () -> new SqlTable(source, "id")).join()) {
      var reading =
          across(
              refill, () -> opened.read(new TreeSet<>(List.of(0))).mapToInt(RowBlock::rows).sum());
      if (reading.handle((_, failure) -> failure == null).join()) {
        assertEquals(3, reading.join());
      }
    }
  }

  @Test
  void aRoleNeedsNoRightToSeeLocks() throws Exception {
    table("int");
    insert("(1, 1)");
    database.execute(
        "CREATE ROLE plain LOGIN PASSWORD 'reads'",
        "GRANT SELECT ON t TO plain",
        "CREATE FUNCTION unseen() RETURNS TABLE (id int, a real, b real) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT t.id, t.a, t.b FROM t; END'",
        "REVOKE SELECT ON pg_locks FROM PUBLIC");
    try {
      assertCompletesADay(as("plain"), "t", 1);
      assertEquals(
          1,
          readAcross("TRUNCATE t; INSERT INTO t VALUES (1, 1, 1, 2)", as("plain"))
              .join()
              .rows
              .size());
      assertCompletesADayOnlyIfMeant(as("plain"), "unseen()", "pg_locks", 1);
    } finally {
      database.execute("GRANT SELECT ON pg_locks TO PUBLIC");
    }
  }

  @Test
  void aLinkInAFunctionMayHideRows() throws SQLException {
    String server =
        "host=127.0.0.1 port=%s dbname=postgres sslmode=disable user=feed password='%s'"
            .formatted(database.port, TestDatabase.PASSWORD.replaceAll("['\\\\]", "\\\\$0"));
    database.execute(
        "CREATE EXTENSION IF NOT EXISTS dblink",
        "CREATE FUNCTION linked() RETURNS TABLE (id int, a real, b real) LANGUAGE plpgsql AS $f$ BEGIN RETURN QUERY SELECT * FROM dblink('%s', 'SELECT 1, 1, 2') AS far (i int, x real, y real); END $f$"
            .formatted(server.replace("'", "''")));
    assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), "linked()", "foreign table", 1);
  }

  @Test
  void aMendedRejectKeepsTheZoneOfItsTypedTime() throws Exception {
    Path file = dir.resolve("rejects.csv");
    String sql = "SELECT 1 id, 'BAD' a, 2 b, timestamp '2026-12-01 21:30' AS t";
    var local = options("timeColumn", "t", "timeZone", "America/New_York");
    try (var scan = new Scan(AB, false, local, file, _ -> {});
        var table =
            new SqlTable(
                new SqlSource(TestDatabase.at(database.url()), sql, SqlSource.Feed.NONE), "id")) {
      scan.read(table, new Scanned());
    }
    Files.writeString(file, Files.readString(file).replace("BAD", "1"));
    assertEquals(
        List.of(Instant.parse("2026-12-02T02:30:00Z").toEpochMilli()),
        Scanned.of(AB, file, options("timeColumn", "t")).times);
  }
}
