package aloof.ingest;

import static java.util.Objects.requireNonNull;

import aloof.ingest.sql.SqlSource;
import aloof.ingest.sql.SqlTable;
import aloof.ingest.table.ColumnMap;
import aloof.ingest.table.Listener;
import aloof.ingest.table.Parallel;
import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.FeatureProfile;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules;
import aloof.storage.catalog.Grounds;
import aloof.storage.load.BankClient;
import aloof.storage.load.BankClient.Columns;
import aloof.storage.load.EarlySample;
import aloof.storage.load.Lacks;
import aloof.storage.load.Load;
import aloof.storage.load.StripCheck;
import aloof.storage.load.ValueSizes;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import aloof.synthetic.Slice;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Loads files, queries and generated records into one bank. Each load is all or nothing. */
public final class Loader {
  private static final String PROFILE_NOTE = "profile/1";

  /** Left by each load with event times. Before 0.6.0 it could also say that there were none. */
  private static final String TIMES_NOTE = "times/1";

  /** The position of the last change before a count that found no record with an event time. */
  private static final String UNTIMED_NOTE = "untimed/1";

  private static final ByteString TIMED = ByteString.copyFromUtf8("some");
  private static final ByteString UNTIMED = ByteString.copyFromUtf8("none");

  /** Reads a source through the scan, and returns the notes to store with its rows. */
  interface Source {
    Map<String, ByteString> read(Scan scan, Consumer<Batch> sink);

    /** The good rows that it has passed over itself. */
    default long passedOver() {
      return 0;
    }

    /** Once it is read: hears the rulings on its rows, and may then leave more notes. */
    default VersionedLoad.Hearer hearer(BiConsumer<String, ByteString> notes) {
      return (_, _) -> {};
    }

    /** How many of these rows the last load has set aside too. */
    default long rejectedBefore(RejectSample now) {
      return 0;
    }
  }

  /**
   * @param query tells it from other queries under one key, or is 0 for files
   * @param rules null without versions
   * @param basis the notes that must still stand at the commit
   * @param folder where a versioned load works
   * @param acceptsHiddenRows as in {@link SqlSource}
   */
  private record Job(
      Source source,
      LoadOptions options,
      long query,
      @Nullable VersionRules rules,
      List<BankClient.Note> basis,
      Path folder,
      boolean acceptsHiddenRows) {
    String scope() {
      return Strings.nullToEmpty(options.versioning().scope());
    }
  }

  private record Checked(
      long accepted,
      long passedOver,
      long rejected,
      boolean mayLackRows,
      List<String> warnings,
      Lacks lacks) {
    Checked(Scan scan, Source source, List<String> warnings) {
      this(scan, source, warnings, Lacks.NOTHING);
    }

    Checked(Scan scan, Source source, List<String> warnings, Lacks lacks) {
      this(
          scan.accepted(),
          source.passedOver(),
          scan.rejected(),
          scan.hiding().isPresent(),
          warnings,
          lacks);
    }
  }

  private final BankClient bank;
  private final LoadKeys keys;
  private final Listener listener;
  private final boolean completesDay;
  private final Consumer<List<String>> confirmOrder;
  private boolean awaited;
  private @Nullable EarlySample early;

  /** For a cluster whose schema never changes. */
  public Loader(BankClient bank, LoadKeys keys, Listener listener) {
    this(bank, keys, listener, false, _ -> {});
  }

  /**
   * @param completesDay whether a day's feed is called complete once a load is acknowledged
   * @param confirmOrder fails unless a list column holds the features with these names, in order
   */
  public Loader(
      BankClient bank,
      LoadKeys keys,
      Listener listener,
      boolean completesDay,
      Consumer<List<String>> confirmOrder) {
    this.confirmOrder = confirmOrder;
    this.completesDay = completesDay;
    this.bank = bank;
    this.keys = keys;
    this.listener = listener;
  }

  /** See {@link Load#awaitedByLists}. */
  public void awaitedByLists() {
    awaited = true;
  }

  /** For the next load's check of units. */
  public void use(EarlySample sample) {
    early = sample;
  }

  public Receipt files(InputFiles input, LoadOptions options) {
    return files(input, Path.of(System.getProperty("java.io.tmpdir")), options);
  }

  /** The same, with a folder in which a versioned or very large load sorts its rows. */
  public Receipt files(InputFiles input, Path folder, LoadOptions options) {
    Path rejects = options.rejects();
    if (rejects != null && input.contains(rejects)) {
      throw new Refusal("The rejects file " + rejects + " is one of the files to load.");
    }
    String fingerprint = input.fingerprint();
    Source source =
        (scan, sink) -> {
          scan.read(input, sink);
          if (!input.fingerprint().equals(fingerprint)) {
            throw new Refusal("A file changed while it was being read; load it once it is whole.");
          }
          return Map.of();
        };
    return load(
        fingerprint + options,
        new Job(
            source,
            options,
            0,
            options.versioning().rules(options.read().idColumn()),
            List.of(),
            folder,
            false));
  }

  /**
   * A query's rows come in no fixed order, so one that dies starts again.
   *
   * @param folder where a versioned load sorts its rows, and leaves any list for the user
   */
  public Receipt query(SqlSource source, Path folder, LoadOptions given) {
    LoadOptions options = given.with(given.versioning().of(source.feed()));
    String column = options.versioning().versionColumn();
    long query = source.identity(column, options.delete()).asLong();
    String fingerprint = UUID.randomUUID().toString();
    if (options.versioning().rules(options.read().idColumn()) != null) {
      var feed = new SqlFeed(bank, source, options, folder, listener);
      return load(
          fingerprint,
          new Job(
              feed,
              options,
              query,
              feed.rules(),
              feed.basis(),
              folder,
              source.acceptsHiddenRows()));
    }
    Source whole =
        (scan, sink) -> {
          try (Table table = new SqlTable(source, options.read().idColumn())) {
            scan.read(table, sink);
          }
          return Map.of();
        };
    return load(
        fingerprint,
        new Job(whole, options, query, null, List.of(), folder, source.acceptsHiddenRows()));
  }

  /** Loads generated rows, with their event times. Progress is in rows. */
  public Receipt add(Slice.Span rows, Path folder) {
    return generated(
        rows,
        folder,
        false,
        span -> new Batch((int) span.rows(), span.ids(), null, span.values(), null, span.times()));
  }

  /** Deletes generated rows by their ids. */
  public Receipt delete(Slice.Span rows, Path folder) {
    return generated(rows, folder, true, span -> Batch.ofIds(span.ids()));
  }

  private Receipt generated(
      Slice.Span rows, Path folder, boolean delete, Function<Slice.Span, Batch> make) {
    Schema schema = bank.schema();
    int features = rows.data().schema().size();
    if (schema.size() != features || schema.textIds()) {
      throw new Refusal(
          "Generated records need a schema of " + features + " features and integer ids.");
    }
    return withLoad(
        (delete ? "delete " : "add ") + rows,
        delete,
        _ -> schema,
        folder,
        load -> {
          var profile = new Profile(schema.size());
          Parallel.map(rows.split(), make.andThen(batch -> hidden(batch, load.schema())))
              .forEachOrdered(
                  batch -> {
                    load.add(batch);
                    profile.addSample(batch);
                    listener.progress(batch.rows());
                  });
          if (!delete) {
            load.note(TIMES_NOTE, TIMED);
            // Without it, each loader of the next night would have stored records sampled.
            Columns columns = load.columns();
            noteProfile(
                profile, history(schema, columns), profileNote(schema, columns), load::note);
          }
          LoadReceipt stored = load.commit();
          return new Receipt(stored.getRows(), 0, List.of(), stored, load.committed().isPresent());
        });
  }

  private static Batch hidden(Batch generated, Schema schema) {
    schema.pseudonyms().hide(requireNonNull(generated.ids()), generated.rows());
    return generated;
  }

  /** An announced feature is stored if the whole source has it. */
  private Receipt load(String fingerprint, Job job) {
    try {
      return load(fingerprint, job, UnaryOperator.identity());
    } catch (Scan.OptionalMissing _) {
      Columns columns = bank.columns();
      listener.note(
          "Note: loading without the announced "
              + ColumnMap.names(columns.required().lacks(columns.wanted()))
              + ". The new schema waits until every record has all its features.");
      return load(
          fingerprint,
          job,
          all -> new Columns(all.founding(), all.inForce(), all.required(), all.required()));
    }
  }

  /**
   * Under a key that is used up, files are read again to compare their rows. A query's rows move
   * on, so its identity is compared instead.
   */
  private Receipt load(String fingerprint, Job job, UnaryOperator<Columns> choice) {
    LoadOptions options = job.options();
    if (!options.dryRun()) {
      return withLoad(
          fingerprint,
          options.delete(),
          all -> choice.apply(all).wanted(),
          job.folder(),
          load -> fill(load, job, choice.apply(load.columns())));
    }
    Columns columns = choice.apply(bank.columns());
    Optional<Load> used =
        keys instanceof LoadKeys.Given(String key)
            ? bank.recall(key, options.delete())
            : Optional.empty();
    if (used.isEmpty()) {
      return dryRun(job, columns);
    }
    try (Load first = used.get()) {
      first.spoolIn(job.folder());
      first.committed().ifPresent(this::requireStanding);
      Receipt repeat = fill(first, job, columns);
      listener.note("Note: these rows are loaded under this key, so a load would change nothing.");
      return repeat.asDryRun();
    }
  }

  private Receipt fill(Load load, Job job, Columns columns) {
    if (load.committed().isPresent() && job.query() != 0) {
      return repeatQuery(load.committed().get(), job);
    }
    if (job.rules() == null) {
      return store(job, columns, load, load::add, _ -> load.commit());
    }
    try (VersionedLoad rows = bank.versioned(job.rules(), load.schema(), true, job.folder());
        var rulings = new Rulings(load.schema(), job.rules(), job.folder())) {
      Receipt receipt =
          store(
              job,
              columns,
              load,
              rows::add,
              passedOver ->
                  rows.commit(
                      load,
                      passedOver,
                      rulings.andThen(hearer(job, load.schema(), columns, load::note))));
      notePassedOver(rulings, rows);
      return receipt;
    }
  }

  private void notePassedOver(Rulings rulings, VersionedLoad rows) {
    rulings.note().ifPresent(listener::note);
    if (rows.waitingHalves() > 0) {
      listener.note(
          String.format(
              Locale.ROOT,
              "Note: %,d updates have only their DELETE here. Their records stay as they are, so load the files with the rest.",
              rows.waitingHalves()));
    }
  }

  /**
   * @param commit is given the number of rows that were passed over before {@code rows}
   */
  private Receipt store(
      Job job, Columns columns, Load load, Consumer<Batch> rows, LongFunction<LoadReceipt> commit) {
    boolean repeated = load.committed().isPresent();
    Checked checked =
        repeated
            ? checkAgain(load.schema(), job, rows)
            : check(load.schema(), columns, job, rows, load::note);
    job.basis().forEach(load::require);
    load.refuseToStrip(checked.lacks());
    load.describe(
        LoadReceipt.newBuilder()
            .setRejected(checked.rejected())
            .setQuery(job.query())
            .setScope(job.query() == 0 ? "" : job.scope())
            .setMayLackRows(checked.mayLackRows() && !job.acceptsHiddenRows())
            .build());
    LoadReceipt stored = commit.apply(checked.passedOver());
    return new Receipt(stored.getRows(), checked.rejected(), checked.warnings(), stored, repeated);
  }

  private Receipt dryRun(Job job, Columns columns) {
    Schema schema = columns.wanted();
    LoadOptions options = job.options();
    boolean mayStrip = !options.delete() && !options.accepted().stripping();
    StripCheck stripping =
        bank.stripCheck(
            schema, mayStrip && options.read().timeColumn() == null && !knownToLackTimes());
    if (job.rules() == null) {
      try (var ids = new DuplicateIds()) {
        Consumer<Batch> rows = ids::add;
        Checked checked =
            check(
                schema, columns, job, mayStrip ? rows.andThen(stripping::add) : rows, (_, _) -> {});
        if (!options.delete()) {
          ids.check(schema);
        }
        stripping.refuseStripping(checked.lacks());
        return new Receipt(checked.accepted(), checked.rejected(), checked.warnings(), null, false);
      }
    }
    try (VersionedLoad rows = bank.versioned(job.rules(), schema, true, job.folder());
        var rulings = new Rulings(schema, job.rules(), job.folder())) {
      Checked checked = check(schema, columns, job, rows::add, (_, _) -> {});
      VersionedLoad.Hearer hearer = rulings.andThen(hearer(job, schema, columns, (_, _) -> {}));
      rows.judge(checked.lacks().equals(Lacks.NOTHING) ? hearer : hearer.andThen(stripping));
      stripping.refuseStripping(checked.lacks());
      notePassedOver(rulings, rows);
      long passedOver = checked.accepted() + checked.passedOver() - rulings.taken();
      return new Receipt(
          rulings.taken(), checked.rejected(), checked.warnings(), null, false, 0, passedOver);
    }
  }

  private Receipt repeatQuery(LoadReceipt first, Job job) {
    LoadOptions options = job.options();
    // A receipt from before 0.4.0 tells only its kind, and that it came from a database.
    boolean same =
        first.hasRejected()
            ? first.getQuery() == job.query()
                && (Grounds.isBeforeSixth(first) || first.getScope().equals(job.scope()))
            : first.getDeletion() == options.delete()
                && first.getUndoes() == 0
                && !first.getExpiry()
                && (first.getSource().isEmpty() || first.getSource().startsWith("jdbc:"));
    if (!same) {
      throw new Refusal("The key '" + first.getKey() + "' was already used for other rows.");
    }
    if (first.getMayLackRows()) {
      judgeHiding("the first load under this key said why", job);
    }
    List<String> warnings =
        judgeRejects(first.getRows() + first.getPassedOver(), first.getRejected(), options);
    return new Receipt(first.getRows(), first.getRejected(), warnings, first, true);
  }

  /** The load stands, so its rows are not judged against what the bank has had since. */
  private Checked checkAgain(Schema schema, Job job, Consumer<Batch> rows) {
    try (var scan = scan(schema, job.options())) {
      job.source().read(scan, rows);
      List<String> warnings = new ArrayList<>(judgeRejects(scan, job));
      warnings.addAll(ownWarnings(scan, schema));
      return new Checked(scan, job.source(), warnings);
    }
  }

  private Scan scan(Schema schema, LoadOptions options) {
    return new Scan(schema, options.delete(), options, listener);
  }

  /** Those that need no earlier rows. */
  private static List<String> ownWarnings(Scan scan, Schema schema) {
    return scan.warnings(new Profile(schema.size()));
  }

  /** The rejects file is whole by the time this returns, and so before any commit. */
  private Checked check(
      Schema schema,
      Columns columns,
      Job job,
      Consumer<Batch> rows,
      BiConsumer<String, ByteString> notes) {
    LoadOptions options = job.options();
    Source source = job.source();
    try (var scan = scan(schema, options)) {
      if (!options.delete() && schema.equals(columns.wanted())) {
        scan.setOptional(columns.required().lacks(schema));
      }
      if (!options.delete()) {
        scan.beforeList(() -> checkListOrder(schema, options, notes));
      }
      UnitCheck units = units(schema, columns);
      if (!options.delete() && !options.accepted().drift()) {
        scan.afterTable(units::addFile);
      }
      source.read(scan, rows).forEach(notes);
      scan.hiding().ifPresent(cause -> judgeHiding(cause, job));
      List<String> warnings = new ArrayList<>(judgeRejects(scan, job));
      if (options.delete()) {
        warnings.addAll(ownWarnings(scan, schema));
        return new Checked(scan, source, warnings);
      }
      Profile history = units.readHistory();
      boolean lacksTimes = false;
      if (options.read().timeColumn() != null) {
        notes.accept(TIMES_NOTE, TIMED);
      } else if (scan.accepted() > 0 && hasTimes(options, notes)) {
        lacksTimes = true;
        warnings.add(
            "The bank's records have event times, and this load names no time column. Its rows will be in no window and never expire.");
      }
      if (job.rules() == null && !options.accepted().drift()) {
        units.check(scan.profile());
      }
      units.checkFiles(scan.profile());
      warnings.addAll(scan.warnings(history));
      if (options.strict() && !warnings.isEmpty()) {
        throw new Refusal("Refused under --strict: " + warnings.getFirst());
      }
      noteProfile(scan.profile(), history, profileNote(schema, columns), notes);
      if (options.accepted().stripping() || scan.accepted() == 0) {
        return new Checked(scan, source, warnings);
      }
      requireAllAttributes(schema, columns.inForce());
      return new Checked(scan, source, warnings, new Lacks(lacksTimes, scan.absentAttributes()));
    }
  }

  /** The history is read after the rows, since other loads may commit meanwhile. */
  private static void noteProfile(
      Profile load, Profile history, String name, BiConsumer<String, ByteString> notes) {
    history.addLoad(load);
    notes.accept(name, history.toMessage().toByteString());
  }

  /** A column is stored as a feature or as an attribute, and an announcement may be withdrawn. */
  private static void requireAllAttributes(Schema stored, Schema inForce) {
    List<String> features = Lists.transform(stored.names(), ColumnMap::key);
    for (String attribute : inForce.attributes()) {
      if (features.contains(ColumnMap.key(attribute))) {
        throw new Refusal(
            "The attribute '%s' is announced as a feature, and would be stored only as that, also if the change is withdrawn. Give --accept-stripping if that is meant."
                .formatted(attribute));
      }
    }
  }

  private void checkListOrder(
      Schema schema, LoadOptions options, BiConsumer<String, ByteString> notes) {
    if (!options.dryRun()) {
      confirmOrder.accept(schema.names());
    }
    ListOrders.check(bank, schema.names(), options.read().declared().listOrder(), notes);
  }

  /** A profile goes by position, so each list of features has its own. */
  private static String profileNote(Schema schema, Columns columns) {
    return schema.names().equals(columns.founding().names())
        ? PROFILE_NOTE
        : PROFILE_NOTE
            + "/"
            + Hashing.sha256().hashUnencodedChars(String.join("\0", schema.names()));
  }

  private Profile history(Schema schema, Columns columns) {
    return bank.note(profileNote(schema, columns))
        .map(Loader::profile)
        .orElse(new Profile(schema.size()));
  }

  private UnitCheck units(Schema schema, Columns columns) {
    return new UnitCheck(schema, () -> history(schema, columns), this::storedSizes, listener);
  }

  private ValueSizes storedSizes(List<String> names) {
    return early != null && names.isEmpty()
        ? early.sizes()
        : bank.records(OptionalLong.empty()).sizes(names);
  }

  private VersionedLoad.Hearer hearer(
      Job job, Schema schema, Columns columns, BiConsumer<String, ByteString> notes) {
    VersionedLoad.Hearer source = job.source().hearer(notes);
    return job.options().accepted().drift()
        ? source
        : source.andThen(units(schema, columns).ofTakenRows());
  }

  private void judgeHiding(String cause, Job job) {
    if (job.acceptsHiddenRows()) {
      return;
    }
    String doubt =
        "the query may lack rows: %s. Load from where all rows show or, if these are the rows meant, add --accept-hidden-rows."
            .formatted(cause);
    if (completesDay) {
      throw new Unavailable("Nothing changed, and the day is not complete, since " + doubt);
    }
    listener.note("Note: " + doubt);
  }

  /** A feed meets all its bad rows at each load, but of the good ones it takes only the new. */
  private List<String> judgeRejects(Scan scan, Job job) {
    Source source = job.source();
    List<String> ofAll =
        judgeRejects(scan.accepted() + source.passedOver(), scan.rejected(), job.options());
    return ofAll.isEmpty()
        ? judgeRejects(
            scan.accepted(),
            scan.rejected() - source.rejectedBefore(scan.rejectSample()),
            job.options())
        : ofAll;
  }

  /** A day that is called complete is listed at once, and no later window has its records. */
  private List<String> judgeRejects(long accepted, long rejected, LoadOptions options) {
    boolean most = rejected > 0 && rejected >= accepted;
    String sentence =
        String.format(
            Locale.ROOT,
            "%,d of the %,d rows were rejected. %s says why.",
            rejected,
            rejected + accepted,
            options.rejects() == null ? "The first load's rejects file" : options.rejects());
    if (completesDay && (most || (options.strict() && rejected > 0))) {
      throw new Refusal("Nothing changed, and the day is not complete: " + sentence);
    }
    return most ? List.of(sentence) : List.of();
  }

  /** The note spares a bank without times a count of all its records at each load. */
  private boolean knownToLackTimes() {
    BankClient.Note times = bank.readNote(TIMES_NOTE);
    Optional<Long> countedAt =
        bank.note(UNTIMED_NOTE)
            .map(value -> Longs.fromByteArray(value.toByteArray()))
            .or(() -> times.value().filter(UNTIMED::equals).map(_ -> times.version()));
    // An undo may have brought records with times back.
    return countedAt
        .filter(at -> times.version() <= at && bank.undosAfter(at).isEmpty())
        .isPresent();
  }

  private boolean hasTimes(LoadOptions options, BiConsumer<String, ByteString> notes) {
    if (knownToLackTimes()) {
      return false;
    }
    try {
      long last = bank.loads(1).stream().mapToLong(LoadReceipt::getPosition).sum();
      boolean timed = bank.records(OptionalLong.empty()).countBefore(Long.MAX_VALUE) > 0;
      if (!timed) {
        notes.accept(UNTIMED_NOTE, ByteString.copyFrom(Longs.toByteArray(last)));
      }
      return timed;
    } catch (Unavailable e) {
      if (options.strict()) {
        throw e;
      }
      listener.note("Note: the bank can't say now whether its records have event times.");
      return false;
    }
  }

  private static Profile profile(ByteString note) {
    try {
      return new Profile(FeatureProfile.parseFrom(note));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's feature profile is unreadable", e);
    }
  }

  private Receipt withLoad(
      String fingerprint,
      boolean delete,
      Function<Columns, Schema> schema,
      Path folder,
      Function<Load, Receipt> work) {
    try (LoadKeys.Key key = keys.take(fingerprint);
        Load load = open(key, delete, schema)) {
      load.spoolIn(folder);
      early = early != null && early.serves(load) ? early : null;
      if (awaited) {
        load.awaitedByLists();
      }
      if (key.isNew()) {
        load.expectNothingStored();
      } else if (load.resumed()) {
        listener.note("Note: resuming load " + key.value() + "; what it stored is not sent again.");
      }
      try {
        load.committed().ifPresent(this::requireStanding);
        Receipt receipt = work.apply(load).at(load.revision());
        key.forget();
        return receipt;
      } catch (Refusal | Scan.OptionalMissing refusal) {
        key.forget();
        if (keys instanceof LoadKeys.Given) {
          load.abortRefused();
        } else {
          load.abort();
        }
        throw refusal;
      }
    }
  }

  /**
   * The first receipt would tell of rows that are gone, and loading them would overrule the undo.
   */
  private void requireStanding(LoadReceipt first) {
    Optional<LoadReceipt> undo = bank.standingUndo(first);
    if (undo.isPresent()) {
      throw new Refusal(
          "The load with the key '%s' was undone at position %s. Load under a new key, or undo '%s'."
              .formatted(first.getKey(), undo.get().getPosition(), undo.get().getKey()));
    }
  }

  /**
   * A leftover key may belong to a load that committed unheard. Its rows may have been deleted
   * since, so its receipt would not make this command true: the rows are loaded afresh.
   */
  private Load open(LoadKeys.Key key, boolean delete, Function<Columns, Schema> schema) {
    Load load = delete ? bank.delete(key.value()) : bank.load(key.value(), schema);
    if (load.committed().isPresent() && key.renew()) {
      load.close();
      return open(key, delete, schema);
    }
    return load;
  }
}
