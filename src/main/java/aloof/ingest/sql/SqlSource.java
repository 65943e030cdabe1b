package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.ColumnMap;
import aloof.model.Refusal;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query and its database.
 *
 * @param watermarkColumn a column that rises with each new or changed row, or null to take all rows
 * @param overlap how far behind the watermark rows are compared whole: a number, or a time like 15m
 * @param fromStart ignore the remembered watermark
 */
public record SqlSource(
    Database database,
    String query,
    @Nullable String watermarkColumn,
    @Nullable String overlap,
    boolean fromStart) {
  private static final Pattern PLAIN_TABLE =
      Pattern.compile(
          "[\\p{L}_][\\w$]*(\\.[\\p{L}_][\\w$]*){0,2}", Pattern.UNICODE_CHARACTER_CLASS);

  public SqlSource {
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

  /** Each source has its own watermark. */
  public String noteName(boolean delete) {
    return "watermark/1/" + identity(delete);
  }

  /** The user counts, since it can decide what a name means. */
  public HashCode identity(boolean delete) {
    String identity =
        String.join(
            "\0",
            database.url(),
            "" + database.user(),
            query,
            ColumnMap.key("" + watermarkColumn),
            Boolean.toString(delete));
    return Hashing.sha256().hashString(identity, UTF_8);
  }
}
