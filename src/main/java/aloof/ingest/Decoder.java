package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.Cells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.ingest.table.Values;
import aloof.model.Limits;
import aloof.storage.piece.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns one block into checked records, and says what is wrong with the rest of its rows. */
final class Decoder {
  /** What a load takes from each row. A deletion takes no features. */
  record Plan(
      ColumnMap layout,
      List<Table.Column> columns,
      boolean textIds,
      double[] scales,
      EventTimes times) {}

  record Decoded(Batch batch, List<Reject> rejects, Profile profile, long work) {}

  /** A bad row. Its cells are the id, the features and the time, as far as they could be read. */
  record Reject(String place, String column, String reason, String text, List<String> cells) {}

  private final Plan plan;
  private final RowBlock block;
  private final int width;
  private final Cells idCells;
  private final Cells[] featureCells;
  private final @Nullable Cells listCells;
  private final @Nullable Cells timeCells;
  private final long[] ids;
  private final byte[][] textIds;
  private final double[] values;
  private final long[] times;

  /** The column being read, and the item if it is a list, for the message if the cell is bad. */
  private int column;

  private int item;

  private Decoder(Plan plan, RowBlock block) {
    this.plan = plan;
    this.block = block;
    ColumnMap layout = plan.layout();
    width = plan.scales().length;
    idCells = block.cells(layout.id());
    featureCells = layout.features().stream().map(block::cells).toArray(Cells[]::new);
    listCells = layout.list() == ColumnMap.NONE ? null : block.cells(layout.list());
    timeCells = layout.time() == ColumnMap.NONE ? null : block.cells(layout.time());
    ids = new long[block.rows()];
    textIds = new byte[block.rows()][];
    values = new double[block.rows() * width];
    times = new long[block.rows()];
  }

  static Decoded decode(Plan plan, RowBlock block) {
    return new Decoder(plan, block).decode();
  }

  private Decoded decode() {
    List<Reject> rejects = new ArrayList<>();
    var profile = new Profile(width);
    int good = 0;
    for (int row = 0; row < block.rows(); row++) {
      RowBlock.Flaw flaw = block.flaw(row);
      if (flaw != null) {
        rejects.add(
            new Reject(block.place(row), flaw.column(), flaw.reason(), flaw.text(), List.of()));
        continue;
      }
      try {
        readRow(row, good);
        profile.add(values, good * width);
        good++;
      } catch (BadCell bad) {
        String subject = item > 0 ? "item " + item + " " : "the value ";
        String name = plan.columns().get(column).name();
        rejects.add(new Reject(block.place(row), name, subject + bad.reason, "", texts(row)));
      }
    }
    return new Decoded(batch(good), rejects, profile, block.work());
  }

  private void readRow(int row, int slot) {
    ColumnMap layout = plan.layout();
    item = 0;
    column = layout.id();
    if (plan.textIds()) {
      textIds[slot] = Values.textId(idCells.get(row));
    } else {
      ids[slot] = Values.integer(idCells.get(row), block.numberText());
    }
    if (timeCells != null) {
      column = layout.time();
      Object time = timeCells.get(row);
      times[slot] = time == null ? Batch.NO_TIME : plan.times().millis(time);
    }
    if (listCells != null) {
      column = layout.list();
      readList(listCells.get(row), slot);
    }
    for (int f = 0; f < featureCells.length; f++) {
      double value = featureCells[f].quick(row);
      if (!withinLimit(value, f)) {
        column = layout.features().get(f);
        value = feature(featureCells[f].get(row), f);
      }
      values[slot * width + f] = value;
    }
  }

  private void readList(@Nullable Object cell, int slot) {
    if (!(cell instanceof List<?> list)) {
      throw new BadCell(cell == null ? "is empty" : "is not a list");
    }
    if (list.size() != width) {
      throw new BadCell(
          "has " + list.size() + " items where the schema has " + width + " features");
    }
    for (int f = 0; f < width; f++) {
      item = f + 1;
      values[slot * width + f] = feature(list.get(f), f);
    }
  }

  private double feature(@Nullable Object cell, int f) {
    double value = Values.number(cell, block.numberText());
    if (!withinLimit(value, f)) {
      throw new BadCell(
          Double.isFinite(value)
              ? "is past the limit of 1e30 after scaling"
              : "is not a finite number");
    }
    return value;
  }

  private boolean withinLimit(double value, int f) {
    return Math.abs(value / plan.scales()[f]) <= Limits.MAX_VALUE;
  }

  private Batch batch(int rows) {
    float[] floats = width == 0 ? null : narrow(rows * width);
    return new Batch(
        rows,
        plan.textIds() ? null : Arrays.copyOf(ids, rows),
        plan.textIds() ? Arrays.copyOf(textIds, rows) : null,
        floats,
        width == 0 || floats != null ? null : Arrays.copyOf(values, rows * width),
        timeCells == null ? null : Arrays.copyOf(times, rows));
  }

  /**
   * Null unless every value is an exact float32. Doing this here spares the loader's one thread.
   */
  private float @Nullable [] narrow(int count) {
    float[] floats = new float[count];
    for (int i = 0; i < count; i++) {
      floats[i] = (float) values[i];
      if (floats[i] != values[i]) {
        return null;
      }
    }
    return floats;
  }

  private List<String> texts(int row) {
    List<String> texts = new ArrayList<>();
    texts.add(Objects.toString(idCells.get(row), ""));
    for (Cells cells : featureCells) {
      texts.add(featureText(cells.get(row)));
    }
    if (listCells != null) {
      List<?> list = listCells.get(row) instanceof List<?> items ? items : List.of();
      for (int f = 0; f < width; f++) {
        texts.add(list.size() == width ? featureText(list.get(f)) : "");
      }
    }
    if (timeCells != null) {
      texts.add(Objects.toString(timeCells.get(row), ""));
    }
    return texts;
  }

  /** Good cells are respelled, so that the mended row loads with the very same values. */
  private String featureText(@Nullable Object cell) {
    try {
      return Double.toString(Values.number(cell, block.numberText()));
    } catch (BadCell _) {
      return Objects.toString(cell, "");
    }
  }
}
