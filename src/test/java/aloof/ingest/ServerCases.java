package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.storage.replica.TestBank;
import aloof.testing.Relay;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What must hold for the database servers whose drivers are included. */
abstract class ServerCases extends SettledRangeCases {
  private static final String ONE_ROW = "SELECT 1 AS id, 2 AS a, 3 AS b";

  /** A table and a condition that give one row if the session has TLS. */
  abstract String ifEncrypted();

  private static Scanned read(Database database) {
    return TestDatabase.read(database, ONE_ROW, Scanned.AB, ReadOptions.DEFAULT);
  }

  private Database with(String hostAndPort, Database.Tls tls, Path authority, Duration timeout) {
    return new Database(
        database.url(hostAndPort),
        TestDatabase.USER,
        TestDatabase.PASSWORD,
        null,
        tls,
        authority,
        timeout);
  }

  /** As a loader whose machine is in Berlin. */
  Scanned inBerlin(String sql, Schema schema, ReadOptions options) {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    try {
      return TestDatabase.read(
          TestDatabase.at(database.url().replace("mariadb", "mysql")), sql, schema, options);
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void aNullStaysEmptyWhereTheSchemaHasAStandIn() {
    String sql = "SELECT 1 AS id, NULLIF(2, 2) AS a, 3 AS b";
    assertEquals(
        List.of("1:[NaN, 3.0]"), inBerlin(sql, EmptyValuesTest.GAPS, ReadOptions.DEFAULT).rows);
  }

  @Test
  void aLateRowIsFoundWithoutFetchingTheFeatures() throws Exception {
    table("int");
    insert("SELECT g, 5 * g FROM " + series(MANY));
    query = "SELECT id, mark, concat(a, repeat(' ', 1000)) AS a, b FROM t";
    try (var relay = new Relay(database.port)) {
      night(database.url(relay.address()), null);
      long whole = relay.fromTarget.bytes.getAndSet(0);
      insert("(0, 77777)");
      assertEquals(List.of(0), night(database.url(relay.address()), null));
      assertTrue(
          relay.fromTarget.bytes.get() < whole / 25, relay.fromTarget.bytes + " of " + whole);
    }
  }

  @Test
  void aCertificateAndItsNameAreChecked() {
    String named = "localhost:" + database.port;
    Duration timeout = Database.DEFAULT_TIMEOUT;
    assertEquals(1, read(with(named, null, database.authority, timeout)).rows.size());
    assertEquals(1, read(with(named, Database.Tls.ENCRYPT, null, timeout)).rows.size());
    assertEquals(1, read(with(named, Database.Tls.OFF, null, timeout)).rows.size());
    assertRefused("--jdbc-ca", () -> read(with(named, Database.Tls.VERIFY, null, timeout)));
    assertRefused(
        "--jdbc-ca",
        () -> read(with("127.0.0.1:" + database.port, null, database.authority, timeout)));
  }

  /** The server's certificate is from an unknown authority, so a check shows as a refusal. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ssl",
        "ssl=true",
        "useSSL=true",
        "requireSSL=true",
        "sslmode=verify-full",
        "sslMode=VERIFY_IDENTITY",
        "tcpKeepAlive=true&ssl-mode=verify_ca&tcpNoDelay=true"
      })
  void anAddressThatAsksForTlsGetsItInAnySpelling(String settings) {
    String url = database.url("localhost:" + database.port) + "?" + settings;
    assertRefused("--jdbc-ca", () -> read(TestDatabase.at(url)));
    var trusting =
        new Database(
            url,
            TestDatabase.USER,
            TestDatabase.PASSWORD,
            null,
            null,
            database.authority,
            Database.DEFAULT_TIMEOUT);
    assertEquals(1, read(trusting).rows.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sslMode=PREFERRED", "sslmode=allow", "useSSL=true&verifyServerCertificate=false"})
  void anAddressMayAskForEncryptionAlone(String settings) {
    String sql = "SELECT 1 AS id, 2 AS a, 3 AS b FROM " + ifEncrypted();
    Database asking = TestDatabase.at(database.url() + "?" + settings);
    assertEquals(1, TestDatabase.read(asking, sql, Scanned.AB, ReadOptions.DEFAULT).rows.size());
  }

  @Test
  void aSilentDatabaseEndsTheLoad() throws IOException {
    try (var relay = new Relay(database.port)) {
      Database slow = with(relay.address(), null, null, Duration.ofSeconds(5));
      var table = new SqlTable(new SqlSource(slow, ONE_ROW, SqlSource.Feed.NONE), "id");
      relay.fromTarget.lost = true;
      String message =
          assertThrows(Unavailable.class, () -> table.read(new TreeSet<>(Set.of(0)))).getMessage();
      assertTrue(message.contains("--jdbc-timeout"), message);
      assertThrows(Unavailable.class, () -> read(slow));
    }
  }

  @Test
  void mistakesAreRefusedWithoutThePassword() {
    var wrong =
        new Database(
            database.url(),
            TestDatabase.USER,
            "mistyped",
            null,
            null,
            null,
            Database.DEFAULT_TIMEOUT);
    assertFalse(
        (assertThrows(Refusal.class, () -> read(wrong)).getMessage() + wrong).contains("mistyped"));
    assertRefused(
        "absent", () -> inBerlin("SELECT * FROM absent", Scanned.AB, ReadOptions.DEFAULT));
    assertRefused("plain name", () -> SqlSource.allRowsOf("my table"));
    assertRefused("process lists", () -> TestDatabase.at(database.url() + "?password=x"));
  }

  Database as(String user) {
    return new Database(database.url(), user, "reads", null, null, null, Database.DEFAULT_TIMEOUT);
  }

  long load(SqlSource source, boolean completesDay, LoadKeys keys) {
    notes = new ArrayList<>();
    return new Loader(bank.client(), keys, notes::add, completesDay, _ -> {})
        .query(source, dir, new LoadOptions(reading, false, false, false, null))
        .stored()
        .getRows();
  }

  void assertCompletesADay(Database reader, String table, int rows) {
    var source = new SqlSource(reader, "SELECT * FROM " + table, SqlSource.Feed.NONE);
    assertEquals(rows, load(source, true, LoadKeys.random()));
  }

  void assertCompletesADayOnlyIfMeant(Database reader, String table, String cause, int rows) {
    String sql = "SELECT * FROM " + table;
    var plain = new SqlSource(reader, sql, SqlSource.Feed.NONE);
    var fed =
        new SqlSource(
            reader, "SELECT id, a, b, 1 AS mark FROM " + table, SqlSource.Feed.on("mark"));
    bank = new TestBank(Scanned.AB);
    for (SqlSource source : List.of(plain, fed)) {
      String message =
          assertThrows(Unavailable.class, () -> load(source, true, LoadKeys.random())).getMessage();
      assertTrue(message.contains(cause) && message.contains("--accept-hidden-rows"), message);
    }
    assertEquals(Map.of(), bank.records());
    assertEquals(rows, load(plain, false, LoadKeys.given("monday")));
    assertTrue(notes.toString().contains(cause), notes::toString);
    assertThrows(Unavailable.class, () -> load(plain, true, LoadKeys.given("monday")));
    var meant = new SqlSource(reader, sql, SqlSource.Feed.NONE, true);
    assertEquals(rows, load(meant, true, LoadKeys.given("monday")));
    assertEquals(rows, load(meant, true, LoadKeys.random()));
  }

  @Test
  void aPollKnowsTheDecimalMarkThatOlderRowsProve() throws SQLException {
    database.execute(
        "DROP TABLE IF EXISTS t",
        "CREATE TABLE t (id int, mark int, a varchar(9), b varchar(9))",
        "INSERT INTO t VALUES (1, 1, '12,50', '0.5'), (2, 50000000, '7', '0.5')");
    night();
    database.execute("INSERT INTO t VALUES (3, 90000000, '1.234', '0.5')");
    night();
    assertEquals(List.of(1234.0, 0.5), bank.records().get(3));
  }

  @Test
  void newRejectsDoNotPassForOldOnesThatAreGone() throws SQLException {
    table("int");
    rejects = dir.resolve("rejects.csv");
    insert("SELECT g, g FROM " + series(20));
    database.execute("UPDATE t SET a = NULL WHERE id <= 2");
    night();
    database.execute("UPDATE t SET id = id + 20, mark = mark + 20 WHERE id <= 2");
    var feed = new SqlSource.Feed("mark", trustsVersions, null, false, choice);
    var source = new SqlSource(TestDatabase.at(database.url()), query, feed);
    var loader = new Loader(bank.client(), LoadKeys.random(), notes::add, true, _ -> {});
    Scanned.assertRefused(
        "not complete",
        () -> loader.query(source, dir, new LoadOptions(reading, false, false, false, rejects)));
  }
}
