package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.Cells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Listener;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.ingest.table.Values;
import aloof.model.Refusal;
import aloof.model.Schema;
import com.google.common.math.StatsAccumulator;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Drafts a schema from a sample file: its numeric columns, each scaled by its deviation. */
public final class SchemaDraft {
  private static final int SAMPLE_ROWS = 200_000;
  private static final MathContext SCALE_DIGITS = new MathContext(2);

  /** One column, or one item of a list column. */
  private static final class Candidate {
    final String name;
    final StatsAccumulator numbers = new StatsAccumulator();
    long others;

    Candidate(String name) {
      this.name = name;
    }

    void add(@Nullable Object cell, NumberText spelling) {
      try {
        double value = Values.number(cell, spelling);
        if (Double.isFinite(value)) {
          numbers.add(value);
        }
      } catch (BadCell _) {
        others += cell == null ? 0 : 1;
      }
    }

    boolean numeric() {
      return numbers.count() > others;
    }

    Schema.Feature feature() {
      double deviation = numbers.populationStandardDeviation();
      boolean varies = deviation > 0 && Double.isFinite(deviation);
      return new Schema.Feature(
          name, varies ? new BigDecimal(deviation, SCALE_DIGITS).doubleValue() : 1);
    }
  }

  private final List<Candidate> plain = new ArrayList<>();
  private final List<Candidate> listed = new ArrayList<>();
  private boolean textIds;

  private SchemaDraft() {}

  public static Schema of(Path sample, ReadOptions options, Listener listener) {
    Path file = InputFiles.of(List.of(sample), listener::note).files().getFirst();
    var draft = new SchemaDraft();
    try (Table table = InputFiles.open(file, List.of(options.idColumn()), options)) {
      draft.read(table, ColumnMap.match(table, List.of(), options));
    }
    boolean fromList =
        options.listColumn() != null || draft.plain.stream().noneMatch(Candidate::numeric);
    List<Candidate> chosen = fromList ? draft.listed : draft.plain;
    List<Schema.Feature> features =
        chosen.stream().filter(Candidate::numeric).map(Candidate::feature).toList();
    if (features.isEmpty()) {
      throw new Refusal(file + " has no rows, or no numeric column besides the id.");
    }
    List<String> leftOut =
        draft.plain.stream()
            .filter(column -> fromList || !column.numeric())
            .map(column -> column.name)
            .toList();
    if (!leftOut.isEmpty()) {
      listener.note("Note: leaving out " + ColumnMap.names(leftOut) + ".");
    }
    return new Schema(features, draft.textIds);
  }

  private void read(Table table, ColumnMap layout) {
    int[] lists = ColumnMap.lists(table);
    int list = layout.list() == ColumnMap.NONE && lists.length == 1 ? lists[0] : layout.list();
    List<Integer> columns = new ArrayList<>();
    for (int at = 0; at < table.columns().size(); at++) {
      Table.Column column = table.columns().get(at);
      if (!layout.wanted().contains(at) && !column.list() && !column.name().isBlank()) {
        columns.add(at);
        plain.add(new Candidate(column.name()));
      }
    }
    SortedSet<Integer> wanted = new TreeSet<>(columns);
    wanted.addAll(List.of(layout.id(), list));
    wanted.remove(ColumnMap.NONE);
    Iterator<RowBlock> blocks = table.read(wanted).iterator();
    for (int rows = 0; rows < SAMPLE_ROWS && blocks.hasNext(); ) {
      RowBlock block = blocks.next();
      List<Cells> cells = columns.stream().map(block::cells).toList();
      for (int row = 0; row < block.rows(); row++, rows++) {
        if (block.flaw(row) != null) {
          continue;
        }
        textIds |= needsText(block.cells(layout.id()).get(row), block.numberText());
        for (int at = 0; at < cells.size(); at++) {
          plain.get(at).add(cells.get(at).get(row), block.numberText());
        }
        if (list != ColumnMap.NONE && block.cells(list).get(row) instanceof List<?> items) {
          addItems(items, block.numberText());
        }
      }
    }
  }

  private void addItems(List<?> items, NumberText spelling) {
    for (int f = 0; f < items.size(); f++) {
      if (f == listed.size()) {
        listed.add(new Candidate("f" + f));
      }
      listed.get(f).add(items.get(f), spelling);
    }
  }

  /** Leading zeros are part of an id, and an integer would lose them. */
  private static boolean needsText(@Nullable Object id, NumberText spelling) {
    try {
      Values.integer(id, spelling);
      return id instanceof String text && text.matches("0\\d+");
    } catch (BadCell _) {
      return id != null;
    }
  }
}
