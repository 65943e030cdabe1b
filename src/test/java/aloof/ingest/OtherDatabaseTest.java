package aloof.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;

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
}
