package aloof.ingest.table;

import static aloof.storage.piece.Operation.AFTER;
import static aloof.storage.piece.Operation.BEFORE;
import static aloof.storage.piece.Operation.CLEAR;
import static aloof.storage.piece.Operation.DELETE;
import static aloof.storage.piece.Operation.FIRST_HALF;
import static aloof.storage.piece.Operation.SECOND_HALF;
import static aloof.storage.piece.Operation.STORE;

import aloof.storage.piece.Operation;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a row of a change file does, as the usual tools for change data capture spell it. */
public final class Operations {
  /** Reads a row's operation, or throws {@link BadCell}: an unknown word may mean a deletion. */
  public interface Reader {
    /** The second cell is the row's in the {@link #updateColumn}, if there is one. */
    Operation read(@Nullable Object cell, @Nullable Object update);
  }

  /** Where Snowflake says which rows belong to updates. */
  public static final String UPDATE_COLUMN = "METADATA$ISUPDATE";

  private static final String SNOWFLAKE = "metadata$action";

  /** What Delta Lake and Iceberg call the commit that a change belongs to. */
  private static final Set<String> COMMITS =
      Set.of("_commit_version", "_commit_timestamp", "_change_ordinal");

  /** Debezium; AWS DMS; Delta Lake and Iceberg; GoldenGate; Hudi; Qlik; Snowflake; Datastream. */
  private static final Set<String> WORDS =
      Set.of(
          "__op",
          "op",
          "_change_type",
          "op_type",
          "_hoodie_operation",
          "header__change_oper",
          "header__operation",
          SNOWFLAKE,
          "_metadata_change_type",
          "source_metadata.change_type");

  /** True deletes. */
  private static final Set<String> FLAGS =
      Set.of(
          "__deleted",
          "_fivetran_deleted",
          "_hoodie_is_deleted",
          "_peerdb_is_deleted",
          "_snowflake_deleted",
          "_metadata_deleted",
          "source_metadata.is_deleted");

  /** Airbyte and Singer. Any time deletes. */
  private static final Set<String> TIMES = Set.of("_ab_cdc_deleted_at", "_sdc_deleted_at");

  private static final String SQL_SERVER = "__$operation";

  private Operations() {}

  public static boolean isWellKnown(String column) {
    String key = ColumnMap.key(column);
    return WORDS.contains(key)
        || FLAGS.contains(key)
        || TIMES.contains(key)
        || key.equals(SQL_SERVER);
  }

  /** Whether this column of operations goes with an {@link #UPDATE_COLUMN}. */
  public static boolean marksUpdates(@Nullable String column) {
    return column != null && ColumnMap.key(column).equals(SNOWFLAKE);
  }

  /** The one that goes with this column of operations, or {@link ColumnMap#NONE}. */
  public static int updateColumn(Table table, String column) {
    return IntStream.range(0, table.columns().size())
        .filter(
            at ->
                ColumnMap.key(table.columns().get(at).name()).equals(ColumnMap.key(UPDATE_COLUMN)))
        .filter(_ -> marksUpdates(column))
        .findFirst()
        .orElse(ColumnMap.NONE);
  }

  /**
   * Reads this column's cells.
   *
   * @param versions the name of the column of versions
   * @param times how the source spells its times
   */
  public static Reader reader(String column, String versions, EventTimes times) {
    String key = ColumnMap.key(column);
    if (key.endsWith("deleted_at")) {
      var deletions = new DeletionTimes(times);
      return (cell, _) -> deletions.deletes(cell) ? DELETE : STORE;
    }
    Function<@Nullable Object, Operation> words = words(key);
    // A stream or a commit holds net changes, so an id that it both deletes and inserts has stayed.
    boolean net = key.equals(SNOWFLAKE) || COMMITS.contains(ColumnMap.key(versions));
    return (cell, update) -> {
      Operation said = words.apply(cell);
      if (Values.isEmpty(update)) {
        return net && said == DELETE ? CLEAR : said;
      }
      if (Values.number(update, NumberText.POINT) == 0) {
        return said;
      }
      return said.stores() ? SECOND_HALF : FIRST_HALF;
    };
  }

  private static Function<@Nullable Object, Operation> words(String key) {
    Function<String, Operation> meaning =
        key.endsWith("deleted")
            ? Operations::ofFlag
            : key.equals(SQL_SERVER) ? Operations::ofNumber : Operations::ofWord;
    // The first, full copy of a table has no operations.
    return cell ->
        Values.isEmpty(cell)
            ? STORE
            : meaning.apply(String.valueOf(cell).strip().toLowerCase(Locale.ROOT));
  }

  private static Operation ofWord(String word) {
    return switch (word) {
      case "d", "delete", "-d" -> DELETE;
      case "c",
          "create",
          "i",
          "insert",
          "+i",
          "r",
          "read",
          "replace",
          "refresh",
          "snapshot",
          "load" ->
          STORE;
      case "u", "update", "+u", "upsert", "update_postimage", "update_after", "update-insert" ->
          AFTER;
      // Datastream writes it only for an update that has changed the primary key.
      case "update-delete" -> CLEAR;
      case "b", "beforeimage", "-u", "update_preimage", "update_before" -> BEFORE;
      default ->
          throw new BadCell(
              "is no known operation: d or delete deletes, and c, i, r, u, insert, update or upsert stores");
    };
  }

  private static Operation ofFlag(String word) {
    return switch (word) {
      case "true", "t", "1", "1.0" -> DELETE;
      case "false", "f", "0", "0.0" -> STORE;
      default -> ofWord(word);
    };
  }

  private static Operation ofNumber(String word) {
    return switch (word) {
      case "1", "1.0" -> DELETE;
      case "2", "2.0" -> STORE;
      case "4", "4.0", "5", "5.0" -> AFTER;
      case "3", "3.0" -> BEFORE;
      default -> ofWord(word);
    };
  }
}
