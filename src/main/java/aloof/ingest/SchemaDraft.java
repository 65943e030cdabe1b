package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Expected;
import aloof.ingest.table.Ids;
import aloof.ingest.table.Listener;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.RowBlock;
import aloof.ingest.table.Table;
import aloof.ingest.table.Values;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a schema from sample files: their numeric columns, each as its {@link ColumnDraft}
 * suggests.
 */
public final class SchemaDraft {
  private static final int SAMPLE_ROWS = 200_000;

  /** The sample is held in memory, so a wide one has fewer rows. */
  private static final long SAMPLE_VALUES = 4_000_000;

  private final Map<String, ColumnDraft> plain = new LinkedHashMap<>();
  private final List<ColumnDraft> listed = new ArrayList<>();
  private boolean textIds;
  private boolean fromList;
  private int rows;

  private SchemaDraft() {}

  public static Schema of(Path sample, ReadOptions options, Listener listener) {
    var draft = new SchemaDraft();
    Iterator<Path> files = InputFiles.of(List.of(sample), listener::note).files().iterator();
    var expected = new Expected(options, false, List.of());
    while (draft.wantsMore() && files.hasNext()) {
      try (Table table = Formats.open(files.next(), expected, options)) {
        draft.read(table, ColumnMap.match(table, List.of(), options), options);
      }
    }
    Collection<ColumnDraft> plain = draft.plain.values();
    boolean fromList = draft.fromList || plain.stream().noneMatch(SchemaDraft::isFeature);
    List<Schema.Feature> features =
        (fromList
                ? draft.listed.stream().filter(ColumnDraft::isMostlyNumbers)
                : plain.stream().filter(SchemaDraft::isFeature))
            .map(
                column ->
                    column.feature(
                        finding -> listener.note("Note: '" + column.name + "' " + finding)))
            .toList();
    noteLeftOut(plain, fromList, listener);
    if (features.isEmpty()) {
      throw new Refusal(sample + " has no rows, or no numeric column besides the id.");
    }
    return new Schema(features, draft.textIds);
  }

  private static void noteLeftOut(
      Collection<ColumnDraft> plain, boolean fromList, Listener listener) {
    Optional<String> besideList =
        Optional.of("since a list column holds the features.").filter(_ -> fromList);
    Map<String, List<String>> byReason = new LinkedHashMap<>();
    for (ColumnDraft column : plain) {
      column
          .objection()
          .or(() -> besideList)
          .ifPresent(
              reason -> byReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(column.name));
    }
    byReason.forEach(
        (reason, names) ->
            listener.note("Note: leaving out " + ColumnMap.names(names) + ", " + reason));
  }

  private static boolean isFeature(ColumnDraft column) {
    return column.objection().isEmpty();
  }

  private boolean wantsMore() {
    return rows < SAMPLE_ROWS && (long) rows * (plain.size() + listed.size()) < SAMPLE_VALUES;
  }

  private void read(Table table, ColumnMap layout, ReadOptions options) {
    int[] lists = ColumnMap.lists(table);
    int list = layout.list() == ColumnMap.NONE && lists.length == 1 ? lists[0] : layout.list();
    fromList |=
        layout.list() != ColumnMap.NONE
            || (list != ColumnMap.NONE && ColumnMap.namesFeatures(table.columns().get(list)));
    Map<Integer, ColumnDraft> columns = new HashMap<>();
    SortedSet<Integer> wanted = layout.wanted();
    for (int at = 0; at < table.columns().size(); at++) {
      Table.Column column = table.columns().get(at);
      if (!wanted.contains(at) && column.kind() == Table.Column.Kind.PLAIN) {
        columns.put(at, plain.computeIfAbsent(column.name(), ColumnDraft::new));
      }
    }
    wanted.addAll(columns.keySet());
    wanted.add(list);
    wanted.remove(ColumnMap.NONE);
    // The ids may be text, whose dots and commas say nothing about the other columns.
    var idMarks = new DecimalMarks(table, List.of(layout.id()), options.spelling());
    List<Integer> numeric =
        wanted.stream().filter(at -> at != layout.id() && at != layout.time()).toList();
    var marks = new DecimalMarks(table, numeric, options.spelling());
    table
        .read(wanted)
        .takeWhile(_ -> wantsMore())
        .forEachOrdered(
            block -> {
              Map<Integer, NumberText> spellings = new HashMap<>(marks.of(block));
              spellings.putAll(idMarks.of(block));
              add(
                  block,
                  layout.id(),
                  columns,
                  list,
                  at -> spellings.getOrDefault(at, NumberText.UNKNOWN));
            });
  }

  private void add(
      RowBlock block,
      int id,
      Map<Integer, ColumnDraft> columns,
      int list,
      IntFunction<NumberText> spelling) {
    int[] whole = IntStream.range(0, block.rows()).filter(row -> block.flaw(row) == null).toArray();
    double[] numbers = new double[block.rows()];
    columns.forEach(
        (column, candidate) -> {
          ColumnCells cells = block.cells(column);
          cells.numbers(0, numbers.length, numbers, 0, 1);
          for (int row : whole) {
            if (Double.isNaN(numbers[row])) {
              candidate.add(cells.get(row), spelling.apply(column));
            } else {
              candidate.add(numbers[row]);
            }
          }
        });
    ColumnCells ids = block.cells(id);
    for (int row : whole) {
      textIds |= needsText(ids.get(row), spelling.apply(id));
      if (list != ColumnMap.NONE) {
        Object cell = block.cells(list).get(row);
        addItems(Values.itemsOrNone(cell), Values.itemSpelling(cell, spelling.apply(list)));
      }
    }
    rows += block.rows();
  }

  private void addItems(List<?> items, NumberText spelling) {
    // One past the limit, so that the schema is refused for it.
    for (int f = 0; f < Math.min(items.size(), Limits.MAX_FEATURES + 1); f++) {
      if (f == listed.size()) {
        listed.add(new ColumnDraft("f" + f));
      }
      listed.get(f).add(items.get(f), spelling);
    }
  }

  /** Leading zeros are part of an id, and an integer would lose them. */
  private static boolean needsText(@Nullable Object id, NumberText spelling) {
    try {
      Ids.integer(id, spelling);
      return id instanceof String text && text.matches("0\\d+");
    } catch (BadCell _) {
      return id != null;
    }
  }
}
