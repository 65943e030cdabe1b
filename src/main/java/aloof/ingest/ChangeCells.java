package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.VersionCells;
import aloof.storage.piece.Operation;
import aloof.storage.piece.Version;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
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

  ChangeCells(ChangeColumns columns, RowBlock block, @Nullable NumberText givenSpelling) {
    this.columns = columns;
    versionCells = block.cells(columns.version());
    opCells = columns.op() == ColumnMap.NONE ? _ -> null : block.cells(columns.op());
    updateCells = columns.update() == ColumnMap.NONE ? _ -> null : block.cells(columns.update());
    spelling = Objects.requireNonNullElse(givenSpelling, NumberText.UNKNOWN);
    versions = new Version[block.rows()];
    operations = new Operation[block.rows()];
  }

  void readVersion(int row, int into) {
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
    return columns.own().stream()
        .filter(column -> column != columns.update())
        .map(
            column ->
                column == columns.version()
                    ? versionText(row)
                    : Objects.toString(opCells.get(row), ""))
        .toList();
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
