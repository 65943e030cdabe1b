package aloof.ingest;

import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.Operations;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table has its rows' versions and operations.
 *
 * @param asVersion reads a version by the event time's format, if it is spelled so
 * @param numbersAreTimes whether it reads numbers so too, which changes their order
 * @param mayBeDate whether a version that is read as a number may be a date in that format
 * @param op a column, or {@link ColumnMap#NONE}
 * @param update Snowflake's column that marks the rows of updates, or {@link ColumnMap#NONE}
 * @param marksUpdates whether another table of the load may have that column
 * @param own those of the three that serve as nothing else, such as the event time
 */
record ChangeColumns(
    int version,
    UnaryOperator<@Nullable Object> asVersion,
    boolean numbersAreTimes,
    Predicate<@Nullable Object> mayBeDate,
    int op,
    int update,
    boolean marksUpdates,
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
      @Nullable String timeColumn,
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
    // Not by the layout, which has no time if only ids and versions are read.
    boolean isTime =
        timeColumn != null && ColumnMap.require(table, timeColumn, "--time-column") == version;
    Operation usual = delete ? Operation.DELETE : Operation.STORE;
    Operations.Reader said =
        opName == null ? (_, _) -> usual : Operations.reader(opName, given.versionColumn(), times);
    List<Integer> own =
        Stream.of(version, op, update)
            .filter(column -> column != ColumnMap.NONE && !layout.wanted().contains(column))
            .distinct()
            .toList();
    return new ChangeColumns(
        version,
        delete ? times::asDeletionsVersion : isTime ? times::asVersion : times::asOtherVersion,
        (delete || isTime) && times.ordersVersions(),
        delete || isTime ? _ -> false : times::isUnsortedDate,
        op,
        update,
        Operations.marksUpdates(opName),
        // A query's rows are of one snapshot, so no half of an update is still to come.
        table instanceof SqlTable ? (cell, flag) -> said.read(cell, flag).inWholeSource() : said,
        own,
        filter);
  }

  /** Read as plain rows, a source's deletions would be stored, or its inserts deleted. */
  static void refuseUndeclared(Table table) {
    for (String column : Lists.transform(table.columns(), Table.Column::name)) {
      if (Operations.isWellKnown(column)) {
        throw new Refusal(
            "%1$s has the column '%2$s', which marks deletions among changes. Ingest it with --op-column %2$s and --version-column, or give --op-column none if that column means something else."
                .formatted(table.name(), column));
      }
    }
  }
}
