package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.FileErrors;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import com.google.common.hash.Hashing;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query and how to reach its database.
 *
 * @param driverJar a JDBC driver for another database than PostgreSQL
 * @param watermarkColumn a column that rises with each new or changed row, or null to take all rows
 * @param overlap how far behind the watermark to start: a number, or a duration such as 15m
 * @param fromStart ignore the remembered watermark
 */
public record SqlSource(
    String url,
    @Nullable String user,
    @Nullable String password,
    @Nullable Path driverJar,
    String query,
    @Nullable String watermarkColumn,
    @Nullable String overlap,
    boolean fromStart) {
  private static final Pattern SECRET_IN_URL =
      Pattern.compile("(?i).*((password|pwd)\\s*=|//[^/@?;]*:[^/@?;]*@|:thin:[^/@]+/[^@]+@).*");
  private static final Pattern PLAIN_TABLE =
      Pattern.compile(
          "[\\p{L}_][\\w$]*(\\.[\\p{L}_][\\w$]*){0,2}", Pattern.UNICODE_CHARACTER_CLASS);

  public SqlSource {
    if (SECRET_IN_URL.matcher(url).matches()) {
      throw new Refusal(
          "A password in the JDBC address shows in process lists; use --jdbc-password-file or"
              + " ALOOF_JDBC_PASSWORD.");
    }
    if (watermarkColumn == null && (overlap != null || fromStart)) {
      throw new Refusal("--overlap and --from-start need --watermark.");
    }
    query = query.strip().replaceFirst(";$", "");
  }

  public static String allRowsOf(String table) {
    if (!PLAIN_TABLE.matcher(table).matches()) {
      throw new Refusal(
          "--table takes a plain name such as cards.payments; for others use --query.");
    }
    return "SELECT * FROM " + table;
  }

  /** Each source has its own watermark. The user counts, since it can decide what a name means. */
  public String noteName(boolean delete) {
    String identity =
        String.join(
            "\0",
            url,
            "" + user,
            query,
            ColumnMap.key("" + watermarkColumn),
            Boolean.toString(delete));
    return "watermark/1/" + Hashing.sha256().hashString(identity, UTF_8);
  }

  Connection connect() throws SQLException {
    var properties = new Properties();
    if (user != null) {
      properties.setProperty("user", user);
    }
    if (password != null) {
      properties.setProperty("password", password);
    }
    for (Driver driver : ServiceLoader.load(Driver.class, drivers())) {
      if (driver.acceptsURL(url)) {
        return Objects.requireNonNull(driver.connect(url, properties));
      }
    }
    throw new Refusal(
        "No driver takes this JDBC address; use jdbc:postgresql://HOST:PORT/DATABASE, or give"
            + " another database's driver with --jdbc-driver.");
  }

  private ClassLoader drivers() {
    ClassLoader own = SqlSource.class.getClassLoader();
    if (driverJar == null) {
      return own;
    }
    try {
      return new URLClassLoader(new URL[] {driverJar.toUri().toURL()}, own);
    } catch (MalformedURLException e) {
      throw FileErrors.unreadable(driverJar, e);
    }
  }

  /** A wrong query, name or login won't mend with a retry; other failures may. */
  RuntimeException failure(SQLException error) {
    String state = Objects.requireNonNullElse(error.getSQLState(), "");
    String reason = FileErrors.firstLine(String.valueOf(error.getMessage()));
    return state.matches("(0A|22|25|28|3D|3F|42).*|08004")
        ? new Refusal("The database refused: " + reason + ".")
        : new Unavailable("The database failed: " + reason + ".");
  }

  /** Leaves the password out. */
  @Override
  public String toString() {
    return url + " " + query;
  }
}
