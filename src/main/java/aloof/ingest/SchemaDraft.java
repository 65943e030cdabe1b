package aloof.ingest;

import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Declared;
import aloof.ingest.table.Expected;
import aloof.ingest.table.IdRule;
import aloof.ingest.table.Listener;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.Parallel;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.model.Schema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts a schema from all rows of some files: their numeric columns, each as its {@link
 * ColumnDraft} suggests. Unlike a load it stores nothing, so it guesses what is not declared, and
 * says so.
 */
public final class SchemaDraft {
  private static final int SAMPLE_ROWS = 200_000;
  private static final int LEAST_SAMPLE_ROWS = 100;

  /** The columns' samples are held in memory, so those of a wide table are smaller. */
  private static final int SAMPLE_VALUES = 4_000_000;

  private final Map<String, ColumnDraft> plain = new LinkedHashMap<>();
  private final List<ColumnDraft> listed = new ArrayList<>();
  private boolean textIds;
  private boolean fromList;
  private long flawedRows;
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
    int room = draft.room();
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
                        room, finding -> listener.note("Note: '" + column.name + "' " + finding)))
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
    for (Path file : files) {
      try (Table table = Formats.open(file, expected, options)) {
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

  /** For each column's sample. */
  private int room() {
    int columns = Math.max(1, plain.size() + listed.size());
    return Math.clamp(SAMPLE_VALUES / columns, LEAST_SAMPLE_ROWS, SAMPLE_ROWS);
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
    var plan = new DraftBlock.Plan(layout.id(), new IdRule(options, table), columns.keySet(), list);
    Stream<Supplier<DraftBlock>> conversions =
        table
            .read(wanted)
            .map(
                block -> {
                  Map<Integer, NumberText> spellings = new HashMap<>(marks.of(block));
                  spellings.putAll(idMarks.of(block));
                  return () ->
                      new DraftBlock(
                          plan, block, at -> spellings.getOrDefault(at, NumberText.UNKNOWN));
                });
    Parallel.map(conversions, Supplier::get).forEachOrdered(block -> add(table, block, columns));
  }

  private void add(Table table, DraftBlock block, Map<Integer, ColumnDraft> columns) {
    while (listed.size() < block.items.size()) {
      listed.add(new ColumnDraft("f" + listed.size()));
    }
    int room = room();
    columns.forEach(
        (at, column) ->
            column.add(Objects.requireNonNull(block.plain.get(at)), block.hashes, room));
    for (int f = 0; f < block.items.size(); f++) {
      listed.get(f).add(block.items.get(f), block.hashes, room);
    }
    textIds |= block.textIds;
    flawedRows += block.flawedRows;
    if (firstDoubtedId == null && block.doubtedId != null) {
      firstDoubtedId = table.name() + ", " + block.doubtedId;
    }
  }
}
