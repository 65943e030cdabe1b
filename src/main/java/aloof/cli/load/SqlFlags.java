package aloof.cli.load;

import aloof.cli.common.Span;
import aloof.ingest.sql.Database;
import aloof.ingest.sql.SqlSource;
import aloof.model.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a SQL source. None takes a password, which would show in process lists. */
final class SqlFlags {
  @Option(
      names = "--jdbc",
      required = true,
      paramLabel = "URL",
      description = "Such as jdbc:postgresql://HOST/DATABASE, or the same with mysql or mariadb.")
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
      description = "The driver for another database than PostgreSQL, MySQL or MariaDB.")
  @Nullable Path driver;

  @Option(
      names = "--jdbc-ca",
      paramLabel = "FILE",
      description = "The authorities that verify the database's certificate, as PEM.")
  @Nullable Path authorities;

  @Option(
      names = "--jdbc-tls",
      paramLabel = "verify|encrypt|off",
      description = "How to protect the connection (default: verify, unless to this machine).")
  @Nullable String tls;

  @Option(
      names = "--jdbc-timeout",
      paramLabel = "TIME",
      converter = Span.class,
      description = "How long the database may be silent (default: 30m).")
  Duration timeout = Database.DEFAULT_TIMEOUT;

  @Option(
      names = "--watermark",
      paramLabel = "COLUMN",
      description = "Take only rows that are new since the last load, by this rising column.")
  @Nullable String watermark;

  @Option(
      names = "--overlap",
      paramLabel = "AMOUNT",
      description =
          "Also take rows this far behind the watermark, such as 15m or 1000, if their cells changed.")
  @Nullable String overlap;

  @Option(names = "--from-start", description = "Ignore the remembered watermark.")
  boolean fromStart;

  SqlSource source() {
    String sql = table == null ? query : SqlSource.allRowsOf(table);
    if (sql == null || (table != null && query != null)) {
      throw new Refusal("--jdbc needs either --table or --query.");
    }
    Database.Tls mode =
        switch (tls) {
          case null -> null;
          case "verify" -> Database.Tls.VERIFY;
          case "encrypt" -> Database.Tls.ENCRYPT;
          case "off" -> Database.Tls.OFF;
          default -> throw new Refusal("--jdbc-tls takes verify, encrypt or off.");
        };
    var database = new Database(url, user, password(), driver, mode, authorities, timeout);
    return new SqlSource(database, sql, watermark, overlap, fromStart);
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
