package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.ingest.table.Listener;
import aloof.model.Unavailable;
import aloof.testing.KnownBug;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.h2.tools.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** H2 stands for the databases that are reached by plain JDBC. */
class OtherDatabaseTest extends WatermarkCases {
  @Override
  TestDatabase start(Path folder) throws Exception {
    return new TestDatabase(folder) {
      @Override
      String url(String hostAndPort) {
        return "jdbc:h2:" + dir.resolve("h2") + ";DB_CLOSE_DELAY=-1;DATABASE_TO_UPPER=false";
      }

      @Override
      void stop() throws IOException {
        try {
          execute("SHUTDOWN");
        } catch (SQLException e) {
          throw new IOException(e);
        }
      }
    };
  }

  @Override
  String localTime() {
    return "timestamp";
  }

  @Override
  String series(int count) {
    return "(SELECT X AS g FROM SYSTEM_RANGE(1, " + count + ")) s";
  }

  /** 127.1 is this machine, under a name that the loader takes for another's. */
  @Test
  void anotherMachineIsNotReadWithoutTlsUnlessThatIsAccepted() throws SQLException {
    System.setProperty("h2.bindAddress", "127.0.0.1");
    Server server = Server.createTcpServer("-tcpPort", "" + database.port).start();
    try {
      database.execute();
      assertEquals(1, rowsOverTcp("localhost", null));
      assertEquals(1, rowsOverTcp("127.1", Database.Tls.OFF));
      Scanned.assertRefused("without TLS", () -> rowsOverTcp("127.1", null));
      Scanned.assertRefused("without TLS", () -> rowsOverTcp("localhost", Database.Tls.ENCRYPT));
    } finally {
      server.stop();
    }
  }

  private int rowsOverTcp(String host, Database.Tls tls) {
    String url = database.url().replace("h2:", "h2:tcp://" + host + ":" + database.port + "/");
    var served =
        new Database(
            url,
            TestDatabase.USER,
            TestDatabase.PASSWORD,
            null,
            tls,
            null,
            Database.DEFAULT_TIMEOUT);
    String sql = "SELECT 1 AS id, 2 AS a, 3 AS b";
    return TestDatabase.read(served, sql, Scanned.AB, Scanned.options()).rows.size();
  }

  @ParameterizedTest
  @ValueSource(strings = {"INTERVAL '5' DAY", "TIME '09:30:00'", "ROW(5)"})
  void aTypeThatIsNotKnownIsRefused(String value) {
    query = "SELECT 3 AS id, 5 AS mark, " + value + " AS a, 2 AS b";
    Scanned.assertRefused("select numbers", this::night);
  }

  /** Returns the deletion's key. */
  private String deleteByHandAndChangeTheRow() throws SQLException {
    table("int");
    insert("(1, 5), (2, 5)");
    night();
    bank.delete(1, 2);
    database.execute("UPDATE t SET a = 7 WHERE id = 1");
    return bank.client().loads(1).getFirst().getKey();
  }

  private String poll() {
    night();
    return receipt.getKey();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndoLosesNoRowThatAFeedHasPassedOverForIt(boolean versioned) throws SQLException {
    trustsVersions = versioned;
    String deletion = deleteByHandAndChangeTheRow();
    String first = poll();
    poll();
    database.execute("UPDATE t SET a = 8 WHERE id = 2");
    String second = poll();
    poll();
    for (String withNews : List.of(second, first)) {
      Scanned.assertRefused("while '" + withNews, () -> bank.client().undo(deletion));
      bank.client().undo(withNews);
    }
    bank.client().undo(deletion);
    assertEquals(List.of(1, 2), night());
    assertEquals(7.0, bank.records().get(1).getFirst());
  }

  @Test
  void aPollAfterAnUndonePollPassesTheRowOverAnew() throws SQLException {
    String deletion = deleteByHandAndChangeTheRow();
    String first = poll();
    insert("(3, 6)");
    poll();
    bank.client().undo(first);
    Scanned.assertRefused("while '" + poll(), () -> bank.client().undo(deletion));
  }

  @Test
  void anUndoBetweenAPollsSurveyAndItsCommitFailsThePoll() throws SQLException {
    trustsVersions = false;
    String deletion = deleteByHandAndChangeTheRow();
    bank.beforeNextCommit(() -> bank.client().undo(deletion));
    assertThrows(Unavailable.class, this::night);
    assertEquals(List.of(1), night());
  }

  @Test
  void aPollOfUnchangedRowsHindersNoUndo() throws SQLException {
    String deletion = deleteByHandAndChangeTheRow();
    database.execute("UPDATE t SET a = 1");
    poll();
    bank.client().undo(deletion);
    assertEquals(2, bank.records().size());
  }

  /** The file is ahead of the table, which catches up with it, or has an older row. */
  @ParameterizedTest
  @CsvSource({"true, 09:00:00", "false, 09:00:00", "false, 08:00:00"})
  void norIsAFileUndoneThatAPollHasLostTo(boolean watermark, String time) throws Exception {
    var feed = new SqlSource.Feed(watermark ? "mark" : null, false, null, false, choice);
    table("timestamp");
    insert("(1, '2024-01-01 07:00:00')");
    load(feed, "first", null);
    Path file = Files.writeString(dir.resolve("a.csv"), "id,mark,a,b\n2,2024-01-01T09:00Z,1,2\n");
    new Loader(bank.client(), LoadKeys.given("file"), Listener.SILENT)
        .files(
            new InputFiles(List.of(file)),
            LoadOptions.INGEST.with(new Versioning("mark", null, null)));
    load(feed, "early", null);
    insert("(2, '2024-01-01 " + time + "')");
    assertEquals(0, load(feed, "late", null).stored().getRows());
    load(feed, "idle", null);
    Scanned.assertRefused("while 'late'", () -> bank.client().undo("file"));
    bank.client().undo("late");
    bank.client().undo("file");
    bank.client().undo("first");
    assertEquals(2, load(feed, "again", null).stored().getRows());
  }

  /** Of each file, these shares are zeros: all, the keys, or the stamps themselves. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0.05, 0.2", "0.5, 1"})
  void damagedStampsReviveNoRecord(double from, double to) throws SQLException {
    table("int");
    insert("SELECT g, g FROM " + series(2000));
    night();
    bank.delete(IntStream.rangeClosed(1, 1000).boxed().toArray(Integer[]::new));
    Map<String, ByteString> sound = bank.stampFiles();
    bank.restartWith(
        Maps.transformValues(
            sound,
            file -> {
              byte[] bytes = file.toByteArray();
              Arrays.fill(bytes, (int) (from * bytes.length), (int) (to * bytes.length), (byte) 0);
              return ByteString.copyFrom(bytes);
            }));
    assertThrows(Unavailable.class, this::night);
    bank.restartWith(sound);
    assertEquals(List.of(), night());
    assertEquals(1000, bank.records().size());
  }

  @Test
  void norAPollThatALateRowOfItsOwnQueryHasLostTo() throws SQLException {
    table("int");
    insert("(1, 9000)");
    load(SqlSource.Feed.NONE, "wrong", null);
    database.execute("UPDATE t SET mark = 500, a = 7");
    load(SqlSource.Feed.NONE, "late", null);
    Scanned.assertRefused("while 'late'", () -> bank.client().undo("wrong"));
    bank.client().undo("late");
    bank.client().undo("wrong");
  }

  @Test
  @KnownBug("undo-loses-late-row-beside-a-newer")
  void alsoIfTheNewerRowIsStillInTheTable() throws SQLException {
    table("int");
    insert("(1, 9000)");
    load(SqlSource.Feed.NONE, "wrong", null);
    database.execute("INSERT INTO t VALUES (1, 500, 7, 2)");
    load(SqlSource.Feed.NONE, "late", null);
    Scanned.assertRefused("while 'late'", () -> bank.client().undo("wrong"));
  }

  private Receipt load(SqlSource.Feed feed, String key, String scope) {
    return new Loader(bank.client(), LoadKeys.given(key), Listener.SILENT)
        .query(
            new SqlSource(TestDatabase.at(database.url()), query, feed),
            dir,
            LoadOptions.INGEST.with(new Versioning("mark", null, scope)));
  }

  @Test
  void aQueryInAnotherScopeIsNoRepeat() throws SQLException {
    table("int");
    insert("(1, 5)");
    load(SqlSource.Feed.NONE, "monday", "cards");
    assertTrue(load(SqlSource.Feed.NONE, "monday", "cards").repeated());
    Scanned.assertRefused("other rows", () -> load(SqlSource.Feed.NONE, "monday", "loans"));
    Scanned.assertRefused("other rows", () -> load(SqlSource.Feed.NONE, "monday", null));
  }
}
