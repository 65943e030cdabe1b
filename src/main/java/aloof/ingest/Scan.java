package aloof.ingest;

import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.Expected;
import aloof.ingest.table.IdRule;
import aloof.ingest.table.Listener;
import aloof.ingest.table.Operations;
import aloof.ingest.table.Parallel;
import aloof.ingest.table.ReadOptions;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over a load's tables: it passes on the good rows, in order, and deals with the bad. */
final class Scan implements AutoCloseable {
  /** A table has no column for a feature that the load could do without. */
  static final class OptionalMissing extends RuntimeException {}

  private final Schema schema;

  private final ReadOptions options;
  private final Listener listener;
  private final Versioning versioning;
  private final boolean delete;
  private final List<String> features;
  private final List<String> attributes;
  private final Set<String> absentAttributes = new LinkedHashSet<>();

  private final EventTimes times;
  private final @Nullable RejectsFile rejects;
  private final Set<String> noted = new HashSet<>();
  private final List<String> idWarnings = new ArrayList<>();
  private final ColumnWarnings columnWarnings = new ColumnWarnings();
  private final Profile profile;
  private final CardNumbers cardNumbers = new CardNumbers();
  private final boolean refusesCardNumbers;
  private final Profile transformed;
  private List<String> optional = List.of();
  private Runnable beforeList = () -> {};
  private BiConsumer<String, Profile> afterTable = (_, _) -> {};
  private ChangeColumns.Filter filter = ChangeColumns.Filter.ALL;
  private Optional<String> hiding = Optional.empty();
  private boolean lenient;
  private long accepted;
  private final RejectSample rejected = new RejectSample();

  /** Without a {@code rejectsFile}, the first bad row is a {@link Refusal}. */
  Scan(
      Schema schema,
      boolean idsOnly,
      ReadOptions options,
      @Nullable Path rejectsFile,
      Listener listener) {
    this(
        schema,
        idsOnly,
        new LoadOptions(options, idsOnly, false, false, rejectsFile, Versioning.PLAIN),
        listener);
  }

  Scan(Schema schema, boolean idsOnly, LoadOptions load, Listener listener) {
    options = load.read();
    versioning = load.versioning();
    delete = load.delete();
    refusesCardNumbers = !idsOnly && !load.accepted().cardIds();
    Path rejectsFile = load.rejects();
    lenient = rejectsFile != null;
    if (options.declared().idPattern() != null && !schema.textIds()) {
      throw new Refusal("--id-pattern is for text ids, and the schema's are integers.");
    }
    this.schema = schema;

    this.listener = listener;
    features = idsOnly ? List.of() : schema.features().stream().map(Schema.Feature::name).toList();
    attributes = idsOnly ? List.of() : schema.attributes();

    times = new EventTimes(options.timeFormat(), options.zone());
    profile = new Profile(features.size());
    transformed = new Profile(features.size());
    rejects =
        rejectsFile == null
            ? null
            : new RejectsFile(
                rejectsFile,
                columnNames(features, attributes, options, versioning),
                options.encoding(),
                listener);
  }

  private static List<String> columnNames(
      List<String> features, List<String> attributes, ReadOptions options, Versioning versioning) {
    List<String> names = new ArrayList<>(features);
    names.addFirst(options.idColumn());
    names.addAll(attributes);
    if (options.timeColumn() != null) {
      names.add(options.timeColumn());
    }
    for (String name : Arrays.asList(versioning.versionColumn(), versioning.operations())) {
      if (name != null && !Lists.transform(names, ColumnMap::key).contains(ColumnMap.key(name))) {
        names.add(name);
      }
    }
    if (Operations.marksUpdates(versioning.operations())) {
      names.add(Operations.UPDATE_COLUMN);
    }
    return names;
  }

  /**
   * A silent pass over the same source, which only counts the rows that this one would set aside.
   */
  Scan survey(boolean idsOnly) {
    var load =
        new LoadOptions(
            options,
            delete,
            true,
            false,
            null,
            versioning,
            new LoadOptions.Accepted(true, true, true));
    var survey = new Scan(schema, idsOnly || delete, load, Listener.SILENT);
    survey.lenient = lenient;
    survey.optional = idsOnly ? List.of() : optional;
    return survey;
  }

  /** From now on, other good rows are dropped uncounted. */
  void only(ChangeColumns.Filter wanted) {
    filter = wanted;
  }

  Schema schema() {
    return schema;
  }

  /** From now on, a table that lacks only some of these features throws {@link OptionalMissing}. */
  void setOptional(List<String> names) {
    optional = names;
  }

  /** Has this done once, if a table's features come from a list column. */
  void beforeList(Runnable step) {
    beforeList = step;
  }

  /** Has this told of each table's name and good rows. */
  void afterTable(BiConsumer<String, Profile> step) {
    afterTable = step;
  }

  void read(InputFiles input, Consumer<Batch> sink) {
    var expected =
        new Expected(
            options,
            schema.textIds(),
            features,
            attributes,
            features.isEmpty() ? schema.names() : List.of(),
            schema.features().stream()
                .filter(feature -> feature.transform().allowsEmpty())
                .map(Schema.Feature::name)
                .toList());
    // The count shows whether a file without bytes has lost any rows.
    boolean counted = options.declared().rows() != null && input.files().size() > 1;
    for (Path file : input.files()) {
      if (counted && Formats.isEmpty(file)) {
        continue;
      }
      try (Table table = Formats.open(file, expected, options)) {
        readPart(table, sink);
      }
    }
    requireDeclaredRows();
  }

  void read(Table table, Consumer<Batch> sink) {
    readPart(table, sink);
    requireDeclaredRows();
    hiding = table.hiding();
  }

  /** As {@link Table#hiding}. */
  Optional<String> hiding() {
    return hiding;
  }

  /** Whether the user's word allows this many. */
  boolean expects(long rows) {
    Long declared = options.declared().rows();
    return declared == null || declared == rows;
  }

  /** All but a table's columns that decides what its cells become. */
  String meaning() {
    return Arrays.asList(
            HexFormat.of().formatHex(schema.toMessage().toByteArray()),
            versioning,
            options.idColumn(),
            options.listColumn(),
            options.timeColumn(),
            options.timeFormat(),
            options.zone(),
            options.decimalComma(),
            options.verbatimIds(),
            options.declared().idPattern())
        .toString();
  }

  /** Whether other rows may decide a row's decimal mark. */
  boolean needsOtherRows(SqlTable table) {
    return options.spelling() == null && layout(table).features().stream().anyMatch(table::isText);
  }

  /** Whether a version that is a number becomes a time. */
  boolean readsNumbersAsTimes(SqlTable table) {
    ChangeColumns changes = changeColumns(table, layout(table));
    return changes != null && changes.numbersAreTimes();
  }

  private @Nullable ChangeColumns changeColumns(Table table, ColumnMap layout) {
    return ChangeColumns.of(table, versioning, layout, options.timeColumn(), times, delete, filter);
  }

  /** Those that it would read. Empty if it {@link #needsOtherRows}. */
  Optional<SortedSet<Integer>> selfContainedColumns(SqlTable table) {
    ColumnMap layout = layout(table);
    if (needsOtherRows(table)) {
      return Optional.empty();
    }
    SortedSet<Integer> columns = layout.wanted();
    ChangeColumns changes = changeColumns(table, layout);
    columns.addAll(changes == null ? List.of() : changes.own());
    return Optional.of(columns);
  }

  private void requireDeclaredRows() {
    Long declared = options.declared().rows();
    if (filter.equals(ChangeColumns.Filter.ALL) && !expects(accepted + rejected())) {
      throw new Refusal(
          String.format(
              Locale.ROOT,
              "The number of rows is %,d, where --expect-rows says %,d.",
              accepted + rejected(),
              declared));
    }
  }

  private void readPart(Table table, Consumer<Batch> sink) {
    ColumnMap layout = layout(table);
    ChangeColumns changes = changeColumns(table, layout);
    SortedSet<Integer> wanted = layout.wanted();
    if (layout.list() != ColumnMap.NONE) {
      beforeList.run();
      beforeList = () -> {};
      note("taking the features from the list '" + table.columns().get(layout.list()).name() + "'");
    }
    List<Integer> more = changes == null ? List.of() : changes.own();
    wanted.addAll(more);
    checkIgnored(table, layout, more);
    var plan =
        new Decoder.Plan(
            layout,
            table.columns(),
            schema.textIds(),
            schema.pseudonyms(),
            options.verbatimIds(),
            new IdRule(options, table),
            options.spelling(),
            RejectsFile.is(table),
            features.isEmpty() ? List.of() : schema.features(),
            times,
            changes);
    var seen = new ColumnWarnings();
    var own = new Profile(features.size());
    var marks = new DecimalMarks(table, layout.numeric(schema.textIds()), options.spelling());
    Parallel.map(
            table.read(wanted).map(block -> Map.entry(block, marks.of(block))),
            marked -> Decoder.decode(plan, marked.getKey(), marked.getValue()))
        .forEachOrdered(
            decoded -> {
              take(table.name(), decoded, sink);
              decoded.columnWarnings().refuseOddId(table.name());
              seen.add(decoded.columnWarnings());
              own.add(decoded.profile());
            });
    marks.requireProven();
    idWarnings.addAll(seen.judgeIds(table.name()));
    columnWarnings.add(seen);
    afterTable.accept(table.name(), own);
    if (seen.sawInstants() && !options.zone().equals(ZoneOffset.UTC)) {
      note("--time-zone is not used for times whose type fixes their zone");
    }
  }

  private ColumnMap layout(Table table) {
    if (!optional.isEmpty() && lacksOptional(table)) {
      throw new OptionalMissing();
    }
    ColumnMap all = ColumnMap.match(table, features, attributes, options);
    for (int at = 0; at < attributes.size(); at++) {
      int column = all.attributes().get(at);
      if (column == ColumnMap.NONE) {
        absentAttributes.add(attributes.get(at));
      } else if (column == all.id() || column == all.time() || all.features().contains(column)) {
        throw new Refusal(
            "The column '%s' is an attribute, which stays in the bank, so it can't be the id or the time too."
                .formatted(attributes.get(at)));
      }
    }
    return features.isEmpty() && versioning.versionColumn() != null
        ? new ColumnMap(all.id(), List.of(), ColumnMap.NONE, ColumnMap.NONE, List.of())
        : all;
  }

  private void checkIgnored(Table table, ColumnMap layout, List<Integer> alsoRead) {
    List<String> ignored = new ArrayList<>(layout.ignored(table));
    alsoRead.forEach(column -> ignored.remove(table.columns().get(column).name()));
    if (versioning.opColumn() == null) {
      ChangeColumns.refuseUndeclared(table);
    }
    if (!ignored.isEmpty() && !features.isEmpty()) {
      note("ignoring the column" + (ignored.size() > 1 ? "s " : " ") + ColumnMap.names(ignored));
    }
  }

  /** A list's items have no names, so it must hold every feature. */
  private boolean lacksOptional(Table table) {
    List<String> required = features.stream().filter(name -> !optional.contains(name)).toList();
    List<String> keys =
        table.columns().stream().map(column -> ColumnMap.key(column.name())).toList();
    return ColumnMap.match(table, required, attributes, options).list() == ColumnMap.NONE
        && !keys.containsAll(Lists.transform(optional, ColumnMap::key));
  }

  private void take(String source, Decoder.Decoded decoded, Consumer<Batch> sink) {
    for (Decoder.Reject reject : decoded.rejects()) {
      if (!lenient) {
        throw new Refusal(
            "%s, %s, column '%s': %s."
                .formatted(source, reject.place(), reject.column(), reject.reason()));
      }
      if (rejects != null) {
        rejects.add(source, reject);
      }
      rejected.add(
          reject.cells().isEmpty() ? reject.text() : reject.text() + reject.cells().getFirst());
    }
    cardNumbers.add(decoded.cardNumbers());
    if (refusesCardNumbers) {
      cardNumbers.refuseIfMany(source);
    }
    Batch batch = decoded.batch();
    if (batch.rows() > 0) {
      sink.accept(batch);
    }
    accepted += batch.goodRows();
    profile.add(decoded.profile());
    transformed.add(decoded.transformed());
    listener.progress(decoded.work());
  }

  /** Once, though a folder may hold a thousand like files. */
  private void note(String text) {
    if (noted.add(text)) {
      listener.note("Note: " + text + ".");
    }
  }

  long accepted() {
    return accepted;
  }

  long rejected() {
    return rejected.rows();
  }

  RejectSample rejectSample() {
    return rejected;
  }

  /** Those that some table has no column for. */
  List<String> absentAttributes() {
    return List.copyOf(absentAttributes);
  }

  Profile profile() {
    return profile;
  }

  List<String> warnings(Profile earlier) {
    List<String> warnings = new ArrayList<>(idWarnings);
    warnings.addAll(
        profile.warnings(schema, schema.hasTransforms() ? transformed : profile, earlier));
    warnings.addAll(columnWarnings.judgeTimes());
    if (!absentAttributes.isEmpty()) {
      warnings.add(
          "A source lacks the attribute%s %s. Its rows have none."
              .formatted(
                  absentAttributes.size() > 1 ? "s" : "", ColumnMap.names(absentAttributes())));
    }
    return warnings;
  }

  @Override
  public void close() {
    if (rejects != null) {
      rejects.close();
    }
  }
}
