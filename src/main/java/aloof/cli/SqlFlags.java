package aloof.cli;

import aloof.ingest.sql.SqlSource;
import aloof.model.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a SQL source. None takes a password, which would show in process lists. */
final class SqlFlags {
  @Option(
      names = "--jdbc",
      required = true,
      paramLabel = "URL",
      description = "Such as jdbc:postgresql://HOST/DATABASE.")
  String url = "";

  @Option(names = "--table", paramLabel = "NAME", description = "The table or view to read.")
  @Nullable String table;

  @Option(
      names = "--query",
      paramLabel = "SQL",
      description = "The query to read, instead of a table.")
  @Nullable String query;

  @Option(names = "--jdbc-user", paramLabel = "NAME")
  @Nullable String user;

  @Option(
      names = "--jdbc-password-file",
      paramLabel = "FILE",
      description = "Holds the password (default: the variable ALOOF_JDBC_PASSWORD).")
  @Nullable Path passwordFile;

  @Option(
      names = "--jdbc-driver",
      paramLabel = "JAR",
      description = "The driver for another database than PostgreSQL.")
  @Nullable Path driver;

  @Option(
      names = "--watermark",
      paramLabel = "COLUMN",
      description = "Take only rows that are new since the last load, by this rising column.")
  @Nullable String watermark;

  @Option(
      names = "--overlap",
      paramLabel = "AMOUNT",
      description =
          "Start this far behind the watermark, such as 15m or 1000, for rows that commit late.")
  @Nullable String overlap;

  @Option(names = "--from-start", description = "Ignore the remembered watermark.")
  boolean fromStart;

  SqlSource source() {
    String sql = table == null ? query : SqlSource.allRowsOf(table);
    if (sql == null || (table != null && query != null)) {
      throw new Refusal("--jdbc needs either --table or --query.");
    }
    return new SqlSource(url, user, password(), driver, sql, watermark, overlap, fromStart);
  }

  private @Nullable String password() {
    if (passwordFile == null) {
      return System.getenv("ALOOF_JDBC_PASSWORD");
    }
    try {
      return Files.readString(passwordFile).lines().findFirst().orElse("");
    } catch (IOException _) {
      throw new Refusal("Cannot read the password file " + passwordFile + ".");
    }
  }
}
