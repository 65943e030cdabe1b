package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.sql.Database;
import aloof.model.Refusal;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.h2.tools.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  @KnownBug("loads-undo-does-not-wait-for-a-feed")
  void anUndoLosesNoRowThatAFeedHasPassedOverForIt() throws SQLException {
    table("int");
    insert("(1, 5)");
    night();
    bank.delete(1);
    String deletion = bank.client().loads(1).getFirst().getKey();
    database.execute("UPDATE t SET a = 7");
    night();
    try {
      bank.client().undo(deletion);
    } catch (Refusal _) {
      return;
    }
    assertEquals(7.0, bank.records().get(1).getFirst());
  }
}
