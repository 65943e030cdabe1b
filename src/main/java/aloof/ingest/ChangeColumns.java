package aloof.ingest;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.Operations;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table has its rows' versions and operations.
 *
 * @param op a column, or {@link ColumnMap#NONE}
 * @param update Snowflake's column that marks the rows of updates, or {@link ColumnMap#NONE}
 * @param own those of the three that serve as nothing else, such as the event time
 */
record ChangeColumns(
    int version,
    int op,
    int update,
    Operations.Reader operation,
    List<Integer> own,
    Filter filter) {
  /** Says which good rows to pass on. For many threads. */
  interface Filter {
    Filter ALL = (_, _) -> true;

    boolean wants(long key, Version version);
  }

  /**
   * Null for a load without versions.
   *
   * @param delete whether every row deletes
   */
  static @Nullable ChangeColumns of(
      Table table,
      Versioning given,
      ColumnMap layout,
      EventTimes times,
      boolean delete,
      Filter filter) {
    if (given.versionColumn() == null) {
      return null;
    }
    int version = ColumnMap.require(table, given.versionColumn(), "--version-column");
    String opName = given.operations();
    int op = opName == null ? ColumnMap.NONE : ColumnMap.require(table, opName, "--op-column");
    int update = opName == null ? ColumnMap.NONE : Operations.updateColumn(table, opName);
    Operation usual = delete ? Operation.DELETE : Operation.STORE;
    List<Integer> own =
        Stream.of(version, op, update)
            .filter(column -> column != ColumnMap.NONE && !layout.wanted().contains(column))
            .distinct()
            .toList();
    return new ChangeColumns(
        version,
        op,
        update,
        opName == null ? (_, _) -> usual : Operations.reader(opName, given.versionColumn(), times),
        own,
        filter);
  }

  /** Read as plain rows, a source's deletions would be stored, or its inserts deleted. */
  static void refuseUndeclared(Table table, List<String> ignored) {
    for (String column : ignored) {
      if (Operations.isWellKnown(column)) {
        throw new Refusal(
            "%1$s has the column '%2$s', which marks deletions among changes. Ingest it with --op-column %2$s and --version-column, or give --op-column none if that column means something else."
                .formatted(table.name(), column));
      }
    }
  }
}
