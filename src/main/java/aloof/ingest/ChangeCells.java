package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Values;
import aloof.ingest.table.VersionCells;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers the versions and operations of one block's good rows. Reading throws {@link BadCell}. */
final class ChangeCells {
  private final ChangeColumns columns;
  private final ColumnCells versionCells;
  private final ColumnCells opCells;
  private final ColumnCells updateCells;
  private final NumberText spelling;
  private final Version[] versions;
  private final Operation[] operations;

  /** A counter's value looks like a date now and then, but not all of a block's do. */
  private final boolean mayBeDates;

  ChangeCells(ChangeColumns columns, RowBlock block, @Nullable NumberText givenSpelling) {
    this.columns = columns;
    versionCells = block.cells(columns.version());
    opCells = columns.op() == ColumnMap.NONE ? _ -> null : block.cells(columns.op());
    updateCells = columns.update() == ColumnMap.NONE ? _ -> null : block.cells(columns.update());
    spelling = Objects.requireNonNullElse(givenSpelling, NumberText.UNKNOWN);
    versions = new Version[block.rows()];
    operations = new Operation[block.rows()];
    mayBeDates =
        IntStream.range(0, block.rows())
            .filter(row -> block.flaw(row) == null)
            .mapToObj(versionCells::get)
            .allMatch(cell -> Values.isEmpty(cell) || columns.mayBeDate().test(cell));
  }

  void readVersion(int row, int into) {
    if (mayBeDates && !Values.isEmpty(versionCells.get(row))) {
      throw new BadCell(
          "may be a number or a date in the form of --time-format; export dates as 2025-01-31");
    }
    versions[into] = VersionCells.read(columns.asVersion().apply(versionCells.get(row)), spelling);
  }

  Operation readOperation(int row, int into) {
    Object cell = opCells.get(row);
    operations[into] =
        columns
            .operation()
            .read(
                cell instanceof String text ? RejectsFile.unescape(text) : cell,
                updateCells.get(row));
    return operations[into];
  }

  void mark(int index, Operation operation) {
    operations[index] = operation;
  }

  boolean wants(int index, long key) {
    return columns.filter().wants(key, versions[index]);
  }

  /** A bad row's cells, for the rejects file. */
  List<String> texts(int row) {
    List<String> texts = new ArrayList<>();
    for (int column : columns.own()) {
      if (column != columns.update()) {
        texts.add(
            column == columns.version()
                ? versionText(row)
                : Objects.toString(opCells.get(row), ""));
      }
    }
    if (columns.marksUpdates()) {
      texts.add(Objects.toString(updateCells.get(row), ""));
    }
    return texts;
  }

  /** With an exponent, an exact float would be taken for a rounded one. */
  String versionText(int row) {
    Object cell = versionCells.get(row);
    return cell instanceof Double real && Math.abs(real) < 0x1p53
        ? BigDecimal.valueOf(real).toPlainString()
        : Objects.toString(cell, "");
  }

  ChangeColumns columns() {
    return columns;
  }

  Version[] versions() {
    return versions;
  }

  Operation[] operations() {
    return operations;
  }
}
