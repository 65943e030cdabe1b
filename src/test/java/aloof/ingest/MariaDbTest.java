package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.server.local.Launcher;
import aloof.storage.piece.Batch;
import aloof.testing.Aloof;
import aloof.testing.Relay;
import aloof.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MariaDbTest extends ServerCases {
  @Override
  TestDatabase start(Path folder) throws Exception {
    return new MariaDb(folder);
  }

  @Override
  String localTime() {
    return "datetime(6)";
  }

  @Override
  String ifEncrypted() {
    return "information_schema.session_status WHERE variable_name = 'Ssl_cipher' AND variable_value <> ''";
  }

  @Override
  String series(int count) {
    return "(SELECT CAST(seq AS SIGNED) AS g FROM seq_1_to_" + count + ") s";
  }

  @Override
  String retype(String column, String type) {
    return "ALTER TABLE t MODIFY " + column + " " + type + " NULL";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE c AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM c WHERE id < 3000) SELECT id, 1 AS a, 2 AS b FROM c",
        "SELECT 1 AS id, CAST(concat('12', 'secret') AS SIGNED) AS a, 2 AS b"
      })
  void aResultThatTheServerWarnsAboutIsRefused(String sql) {
    String message = assertThrows(Refusal.class, () -> inBerlin(sql, AB, options())).getMessage();
    assertTrue(message.contains("cut or altered") && !message.contains("secret"), message);
  }

  @Test
  void alsoIfTheServerListsNoWarnings() throws SQLException {
    database.execute("SET GLOBAL max_error_count = 0");
    try {
      aResultThatTheServerWarnsAboutIsRefused(
          "SELECT 1 AS id, CAST(concat('12', 'secret') AS SIGNED) AS a, 2 AS b");
      assertEquals(1, inBerlin("SELECT 1 AS id, 2 AS a, 3 AS b", AB, options()).rows.size());
    } finally {
      database.execute("SET GLOBAL max_error_count = DEFAULT");
    }
  }

  /** Which connection inherits a count is the server's choice, so this one begins with its own. */
  @Test
  void butNotForAWarningFromBeforeTheLoad() {
    String url = database.url() + "?initSql=DO CAST('1a' AS SIGNED)";
    String sql = "SELECT 1 AS id, 2 AS a, 3 AS b";
    assertEquals(1, TestDatabase.read(TestDatabase.at(url), sql, AB, options()).rows.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"disable", "trust"})
  void aHostsOwnTlsModeIsRefusedBeforeTheLogin(String mode) throws IOException {
    try (var relay = new Relay(database.port)) {
      String host = "address=(host=" + relay.address().replace(":", ")(port=") + ")(sslMode=%s)";
      Database undermined = TestDatabase.at(database.url(host.formatted(mode)));
      Scanned.assertRefused(
          "sslMode",
          () -> TestDatabase.read(undermined, "SELECT 1 AS id, 2 AS a, 3 AS b", AB, options()));
      assertEquals(0, relay.fromTarget.bytes.get());
    }
  }

  @Test
  void aTableThatIsRestoredAsTheLoadStartsIsReadWhole() throws Exception {
    database.execute("CREATE TABLE restored (id int, a float, b float)");
    try (var job = database.connect();
        var statement = job.createStatement()) {
      statement.execute("LOCK TABLES restored WRITE");
      statement.execute("INSERT INTO restored VALUES (1, 1, 2)");
      var reading =
          CompletableFuture.supplyAsync(
              () ->
                  TestDatabase.read(
                      TestDatabase.at(database.url()), "SELECT * FROM restored", AB, options()));
      String waiters =
          "SELECT 1 FROM information_schema.processlist WHERE state LIKE 'Waiting for table%'";
      while (!reading.isDone() && !statement.executeQuery(waiters).next()) {
        Thread.sleep(Duration.ofMillis(10));
      }
      statement.execute("INSERT INTO restored VALUES (2, 1, 2)");
      statement.execute("UNLOCK TABLES");
      assertEquals(2, reading.join().rows.size());
    }
  }

  @Test
  void readsTheStoredValuesWhateverTheLoadersZone() throws SQLException {
    database.execute(
        "CREATE TABLE kinds (id char(4), a float, b tinyint(1), c bit(8), d bigint unsigned, e year, f double, g float(7, 2), stamped timestamp(3), skipped datetime, zero datetime)",
        "SET time_zone = '+02:00', sql_mode = ''",
        "INSERT INTO kinds VALUES ('k', 1234567, 7, 200, 18446744073709551615, 2026, 0.1e0 + 0.2e0, 0.1, '2026-12-01 10:30:00.5', '2026-03-29 02:30', 0)");
    Schema schema = Scanned.schema(true, "abcdefg".split(""));
    String sql = "SELECT * FROM kinds";
    Scanned scanned =
        inBerlin(sql, schema, options("timeColumn", "stamped", "timeZone", "Asia/Tokyo"));
    assertEquals(
        List.of(
            "k:" + Arrays.toString(new double[] {1234567, 7, 200, 0x1p64, 2026, 0.1 + 0.2, 0.1f})),
        scanned.rows);
    assertEquals(List.of(Instant.parse("2026-12-01T08:30:00.5Z").toEpochMilli()), scanned.times);
    assertEquals(
        List.of(Instant.parse("2026-03-29T02:30:00Z").toEpochMilli()),
        inBerlin(sql, schema, options("timeColumn", "skipped")).times);
    assertEquals(
        List.of(Batch.NO_TIME), inBerlin(sql, schema, options("timeColumn", "zero")).times);
    assertEquals(
        List.of("1:[8.0, 1.0]"),
        inBerlin("SELECT 1 AS id, hour(stamped) AS a, 1 AS b FROM kinds", AB, options()).rows);
  }

  @Test
  void aSettingThatUnderminesTlsIsCaughtOnTheConnection() {
    String host = "address=(host=127.0.0.1)(port=" + database.port + ")(sslMode=disable)";
    Database undermined = TestDatabase.at(database.url(host));
    Scanned.assertRefused(
        "without TLS",
        () -> TestDatabase.read(undermined, "SELECT 1 AS id, 2 AS a, 3 AS b", AB, options()));
  }

  @Test
  void aTimestampIsAWatermark() throws SQLException {
    takesExactlyTheNewRows("timestamp", "2024-10-27 02:30:00", "2024-10-27 02:30:01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"date", "datetime", "timestamp"})
  void aZeroDateIsTheLowestValue(String type) throws SQLException {
    table(type);
    database.execute(
        "SET sql_mode = ''", "INSERT INTO t (id, mark) SELECT g, 0 FROM " + series(3000));
    insert("(-1, '2024-01-01'), (-2, '2024-01-02')");
    assertEquals(3002, night().size());
    database.execute("SET sql_mode = ''", "INSERT INTO t (id, mark) VALUES (0, 0)");
    assertEquals(List.of(0), night());
  }

  @Test
  @Tag("long")
  void aTableLargerThanTheHeapIsStreamed(@TempDir Path folder) {
    try (TestCluster cluster = TestCluster.start(folder, 1, 1, "--features", 1)) {
      String sql = "SELECT g AS id, concat(1, repeat(' ', 1000)) AS f0 FROM " + series(400_000);
      ProcessBuilder command =
          Launcher.command(
              List.of(
                  "ingest",
                  "--cluster",
                  cluster.dir().toString(),
                  "--bank",
                  "bank-01",
                  "--json",
                  "--jdbc",
                  database.url(),
                  "--jdbc-user",
                  TestDatabase.USER,
                  "--query",
                  sql));
      command.environment().put("ALOOF_JDBC_PASSWORD", TestDatabase.PASSWORD);
      command.environment().put("ALOOF_JAVA_OPTS", "-Xmx256m");
      assertEquals(400_000, Aloof.start(command).join().ok().json().get("new").asInt());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIME '09:30:00'", "POINT(3, 4)", "CAST('192.168.100.200' AS INET4)"})
  void aTypeThatIsNotKnownIsRefused(String value) {
    Scanned.assertRefused(
        "select numbers",
        () ->
            inBerlin(
                "SELECT 1 AS id, " + value + " AS a, 2 AS b", AB, options("decimal", "comma")));
  }

  @Test
  void aViewThatMayChooseRowsByItsReaderKeepsADayOpen() throws SQLException {
    database.execute(
        "CREATE TABLE owned (id int, a float, b float, owner text)",
        "INSERT INTO owned VALUES (1, 1, 2, 'feed'), (2, 1, 2, 'clerk')",
        "CREATE VIEW everyones AS SELECT id, a, b FROM owned WHERE owner <> 'user()@example.com'",
        "CREATE VIEW mine AS SELECT id, a, b FROM owned WHERE owner = substring_index(user(), '@', 1)",
        "CREATE ALGORITHM = TEMPTABLE VIEW `over mine` AS SELECT * FROM mine",
        "CREATE FUNCTION me() RETURNS text RETURN substring_index(user(), '@', 1)",
        "CREATE VIEW by_function AS SELECT id, a, b FROM owned WHERE owner = me()",
        "GRANT SELECT ON mine TO clerk@'127.0.0.1' IDENTIFIED BY 'reads'",
        "GRANT SELECT, SHOW VIEW ON everyones TO clerk@'127.0.0.1'");
    for (String view :
        List.of(
            "mine",
            "cards.`over mine`",
            "by_function",
            "owned WHERE owner = substring_index(user(), '@', 1)")) {
      assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), view, "by the user", 1);
    }
    assertCompletesADayOnlyIfMeant(as("clerk"), "mine", "SHOW VIEW", 1);
    assertCompletesADay(as("clerk"), "everyones", 2);
    assertCompletesADay(TestDatabase.at(database.url()), "owned", 2);
  }

  @Test
  void soDoesAFunctionThatOnlyTheViewsDefinerMayCall() throws SQLException {
    database.execute(
        "CREATE FUNCTION caller() RETURNS text RETURN substring_index(user(), '@', 1)",
        "CREATE VIEW plain AS WITH `one` (id, a) AS (SELECT 1, abs(-2)) SELECT id, a, 3 AS b FROM `one`",
        "CREATE VIEW veiled AS SELECT * FROM plain WHERE caller() = 'feed'",
        "GRANT SELECT, SHOW VIEW ON plain TO clerk@'127.0.0.1' IDENTIFIED BY 'reads'",
        "GRANT SELECT, SHOW VIEW ON veiled TO clerk@'127.0.0.1'");
    assertCompletesADay(as("clerk"), "plain", 1);
    assertCompletesADayOnlyIfMeant(as("clerk"), "veiled", "the function caller", 0);
  }

  @Test
  void soDoesATableOnAnotherServer() throws SQLException {
    database.execute(
        "INSTALL SONAME 'ha_federatedx'",
        "CREATE TABLE home AS SELECT 1 AS id, 2 AS a, 3 AS b",
        "GRANT SELECT ON home TO guest@'127.0.0.1' IDENTIFIED BY 'reads'",
        "CREATE TABLE far (id int, a int, b int) ENGINE = FEDERATED CONNECTION = 'mysql://guest:reads@127.0.0.1:%s/cards/home'"
            .formatted(database.port),
        "CREATE VIEW over_far AS SELECT * FROM far");
    for (String table : List.of("far", "over_far")) {
      assertCompletesADayOnlyIfMeant(TestDatabase.at(database.url()), table, "FEDERATED", 1);
    }
  }

  @Test
  void theServersPointInTimeHidesNoRow() throws SQLException {
    database.execute(
        "CREATE TABLE kept (id int, a float, b float) WITH SYSTEM VERSIONING",
        "INSERT INTO kept VALUES (1, 1, 2)",
        "SET GLOBAL system_versioning_asof = '2020-01-01 00:00:00'");
    try {
      assertCompletesADay(TestDatabase.at(database.url()), "kept", 1);
    } finally {
      database.execute("SET GLOBAL system_versioning_asof = DEFAULT");
    }
  }

  @Test
  void anOldBadRowHidesNoRowsThatGoBetweenSurveyAndFetch() throws SQLException {
    table("int");
    database.execute("ALTER TABLE t ADD other int, ENGINE = Aria");
    rejects = dir.resolve("rejects.csv");
    insert("(1, 1), (2, 2), (3, 3), (4, NULL)");
    night();
    insert("(5, 5), (6, 6)");
    // A survey is silent, and the fetch first names the column that it ignores.
    Listener beforeFetch =
        _ -> assertDoesNotThrow(() -> database.execute("DELETE FROM t WHERE id = 6"));
    var feed = new SqlSource.Feed("mark", trustsVersions, null, false, choice);
    var source = new SqlSource(TestDatabase.at(database.url()), query, feed);
    var loader = new Loader(bank.client(), LoadKeys.random(), beforeFetch);
    var options = new LoadOptions(reading, false, false, false, rejects);
    String message =
        assertThrows(Unavailable.class, () -> loader.query(source, dir, options)).getMessage();
    assertTrue(message.contains("changed while"), message);
  }
}
