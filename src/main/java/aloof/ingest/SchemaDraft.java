package aloof.ingest;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.ColumnCells;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Declared;
import aloof.ingest.table.Expected;
import aloof.ingest.table.IdRule;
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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a schema from sample files: their numeric columns, each as its {@link ColumnDraft}
 * suggests. Unlike a load it stores nothing, so it guesses what is not declared, and says so.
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
  private int flawedRows;
  private @Nullable String firstDoubtedId;

  private SchemaDraft() {}

  public static Schema of(Path sample, ReadOptions options, Listener listener) {
    return of(sample, options, List.of(), listener);
  }

  /** The same, with these columns as attributes. */
  public static Schema of(
      Path sample, ReadOptions options, List<String> attributes, Listener listener) {
    List<Path> files = InputFiles.of(List.of(sample), listener::note).files();
    SchemaDraft draft = guessingQuotes(files, options, listener);
    if (draft.textIds && draft.firstDoubtedId != null) {
      listener.note("Note: a load will refuse " + draft.firstDoubtedId + ": " + IdRule.DOUBT + ".");
    }
    Collection<ColumnDraft> plain = draft.plain.values();
    for (String name : attributes) {
      if (!plain.removeIf(column -> ColumnMap.key(column.name).equals(ColumnMap.key(name)))) {
        throw new Refusal("%s has no column '%s' to make an attribute of.".formatted(sample, name));
      }
    }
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
    return new Schema(features, draft.textIds, attributes);
  }

  /** Quotes are taken for plain text if every line is then a whole row. */
  private static SchemaDraft guessingQuotes(
      List<Path> files, ReadOptions options, Listener listener) {
    Declared given = options.declared();
    try {
      return sample(files, options, given.multiline(), given.unquoted());
    } catch (Refusal refusal) {
      if (given.multiline() || given.unquoted()) {
        throw refusal;
      }
      Optional<SchemaDraft> unquoted =
          unlessRefused(() -> sample(files, options, false, true))
              .filter(draft -> draft.flawedRows == 0);
      SchemaDraft guess =
          unquoted
              .or(() -> unlessRefused(() -> sample(files, options, true, false)))
              .orElseThrow(() -> refusal);
      listener.note(
          unquoted.isPresent()
              ? "Note: quotes seem to be plain text. If so, load with --quote none."
              : "Note: quoted fields seem to hold line breaks. If so, load with --multiline.");
      return guess;
    }
  }

  private static Optional<SchemaDraft> unlessRefused(Supplier<SchemaDraft> reading) {
    try {
      return Optional.of(reading.get());
    } catch (Refusal _) {
      return Optional.empty();
    }
  }

  private static SchemaDraft sample(
      List<Path> files, ReadOptions given, boolean multiline, boolean unquoted) {
    // Until the features are known, nothing tells a second header from a row.
    Declared declared = given.declared();
    ReadOptions options =
        given.with(
            new Declared(
                multiline,
                unquoted,
                true,
                declared.trailingSeparator(),
                declared.idPattern(),
                declared.rows(),
                null));
    var draft = new SchemaDraft();
    var expected = new Expected(options, false, List.of(), List.of(), List.of(), List.of());
    for (Iterator<Path> rest = files.iterator(); draft.wantsMore() && rest.hasNext(); ) {
      try (Table table = Formats.open(rest.next(), expected, options)) {
        draft.read(table, ColumnMap.match(table, List.of(), options), options);
      }
    }
    return draft;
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
    int[] lists =
        IntStream.of(ColumnMap.lists(table))
            .filter(at -> table.columns().get(at).unknownType() == null)
            .toArray();
    int list = layout.list() == ColumnMap.NONE && lists.length == 1 ? lists[0] : layout.list();
    fromList |=
        layout.list() != ColumnMap.NONE
            || (list != ColumnMap.NONE && ColumnMap.namesFeatures(table.columns().get(list)));
    Map<Integer, ColumnDraft> columns = new HashMap<>();
    SortedSet<Integer> wanted = layout.wanted();
    for (int at = 0; at < table.columns().size(); at++) {
      Table.Column column = table.columns().get(at);
      if (!wanted.contains(at) && column.kind() == Table.Column.Kind.PLAIN) {
        ColumnDraft draft = plain.computeIfAbsent(column.name(), ColumnDraft::new);
        if (column.unknownType() == null) {
          columns.put(at, draft);
        } else {
          draft.markUnknown(column.unknownType());
        }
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
    var idRule = new IdRule(options, table);
    table
        .read(wanted)
        .takeWhile(_ -> wantsMore())
        .forEachOrdered(
            block -> {
              Map<Integer, NumberText> spellings = new HashMap<>(marks.of(block));
              spellings.putAll(idMarks.of(block));
              findDoubtedId(table, block, block.cells(layout.id()), idRule);
              add(
                  block,
                  layout.id(),
                  columns,
                  list,
                  at -> spellings.getOrDefault(at, NumberText.UNKNOWN));
            });
  }

  private void findDoubtedId(Table table, RowBlock block, ColumnCells ids, IdRule rule) {
    for (int row = 0; firstDoubtedId == null && row < block.rows(); row++) {
      if (block.flaw(row) == null && ids.get(row) instanceof String id && rule.doubts(id)) {
        firstDoubtedId = table.name() + ", " + block.place(row);
      }
    }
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
    flawedRows += block.rows() - whole.length;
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
