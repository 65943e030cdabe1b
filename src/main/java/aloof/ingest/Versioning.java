package aloof.ingest;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.table.ColumnMap;
import aloof.model.Refusal;
import aloof.proto.VersionRules;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about a source of changes.
 *
 * @param versionColumn orders each id's rows, or is null if a row simply replaces the stored one
 * @param opColumn says which rows delete, or is {@link #NO_OPERATIONS} or null
 * @param scope names the versions that these are compared with, or is null for the bank's own
 */
public record Versioning(
    @Nullable String versionColumn, @Nullable String opColumn, @Nullable String scope) {
  public static final Versioning NONE = new Versioning(null, null, null);

  /** The user's word that a column such as {@code op} is a plain one. */
  static final String NO_OPERATIONS = "none";

  static final Versioning PLAIN = new Versioning(null, NO_OPERATIONS, null);

  @Nullable String operations() {
    return NO_OPERATIONS.equals(opColumn) ? null : opColumn;
  }

  /** A watermark is a column of versions too. */
  Versioning of(SqlSource.Feed feed) {
    String watermark = feed.watermark();
    if (watermark == null) {
      if (versionColumn == null && !feed.equals(SqlSource.Feed.NONE)) {
        throw new Refusal("--changes, --overlap and --adopt need --watermark or --version-column.");
      }
      return this;
    }
    if (versionColumn != null && !ColumnMap.key(versionColumn).equals(ColumnMap.key(watermark))) {
      throw new Refusal("--version-column finds the new rows by itself. Leave --watermark out.");
    }
    return new Versioning(watermark, opColumn, scope);
  }

  /** Null without versions. */
  @Nullable VersionRules rules(String idColumn) {
    if (versionColumn == null && operations() != null) {
      throw new Refusal("--op-column needs --version-column, which orders each id's changes.");
    }
    if (scope != null && (versionColumn == null || !scope.matches("[\\w.-]{1,64}"))) {
      throw new Refusal(
          "--version-scope takes a name of letters and digits, and needs a column of versions.");
    }
    return versionColumn == null
        ? null
        : VersionRules.newBuilder()
            .setScope(scope == null ? "" : scope)
            .setIdsAreVersions(ColumnMap.key(versionColumn).equals(ColumnMap.key(idColumn)))
            .build();
  }
}
