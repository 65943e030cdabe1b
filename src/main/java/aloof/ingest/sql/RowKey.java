package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hash of a row's id and watermark. It stays the same if their types are widened.
 *
 * @param legacy as before 0.4.0, when it did not
 */
record RowKey(Dialect dialect, SqlColumn id, SqlColumn mark, boolean legacy) {
  /** Null if the database can't make it. */
  @Nullable String inSql() {
    return dialect.hash(spelled(id), spelled(mark));
  }

  /** Without the zeros or spaces with which its type pads a value. */
  private String spelled(SqlColumn column) {
    String value = column.selected();
    if (legacy) {
      return value;
    }
    if (column.type() == Types.CHAR && dialect == Dialect.POSTGRESQL) {
      return "rtrim(concat(" + value + "))";
    }
    boolean fraction =
        switch (column.type()) {
          case Types.NUMERIC, Types.DECIMAL -> true;
          case Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> dialect == Dialect.MYSQL;
          default -> false;
        };
    return fraction
        ? "CASE WHEN position('.' IN %1$s) = 0 THEN %1$s ELSE trim(TRAILING '.' FROM trim(TRAILING '0' FROM %1$s)) END"
            .formatted("concat(" + value + ")")
        : value;
  }

  /** What to select for {@link #read}. */
  String selected() {
    return Objects.requireNonNullElse(inSql(), id.selected());
  }

  long read(ResultSet row, int at, BigDecimal value) throws SQLException {
    if (dialect != Dialect.OTHER) {
      return row.getLong(at);
    }
    Object cell = id.read(row, at);
    String text =
        legacy ? cell + " " + value : RowHash.spelled(cell) + " " + RowHash.spelled(value);
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
