package aloof.cli.load;

import aloof.cli.common.ClassArchive;
import aloof.cli.common.ClusterOption;
import aloof.cli.common.ConfirmOption;
import aloof.cli.common.ExpireBefore;
import aloof.cli.common.IfMatchOption;
import aloof.gateway.Feed;
import aloof.ingest.InputFiles;
import aloof.ingest.LoadKeys;
import aloof.ingest.LoadOptions;
import aloof.ingest.Loader;
import aloof.ingest.Receipt;
import aloof.ingest.sql.SqlSource;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.server.process.HeapTrimmer;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import aloof.storage.load.EarlySample;
import aloof.storage.load.ExpiryCount;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** What {@code ingest} and {@code delete} share. */
abstract class LoadCommand implements Runnable {
  /** A large load's garbage would take a gigabyte from the node beside it. A day's stays below. */
  private static final long TRIM_FROM_BYTES = 560 << 20;

  /** In the cluster folder: what a loader remembers between commands. */
  private static final String LOADS = "loads";

  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin ConfirmOption confirmation = new ConfirmOption();
  @Mixin IfMatchOption ifMatch = new IfMatchOption();
  @Mixin ReadFlags read = new ReadFlags();
  @Mixin VersionFlags versions = new VersionFlags();

  @Option(names = "--bank", required = true, paramLabel = "NAME")
  String bank = "";

  @Parameters(
      paramLabel = "FILE",
      arity = "0..*",
      description = "Parquet or CSV files, or folders of them.")
  @Nullable List<Path> files;

  @Option(names = "--dry-run", description = "Check everything and change nothing.")
  boolean dryRun;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "Write bad rows to this CSV file and go on with the rest.")
  @Nullable Path rejects;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "Name this load. A repeat with the same key changes nothing and gets the first receipt.")
  @Nullable String key;

  @Option(
      names = "--wait-for",
      paramLabel = "PATH",
      description = "Get ready, and load once this exists, such as a folder's _SUCCESS.")
  @Nullable Path waitFor;

  @Option(
      names = "--expire-before",
      paramLabel = "TIME",
      description = "After the load, expire the bank's records with an earlier event time.")
  @Nullable String expireBefore;

  @Option(
      names = "--completes",
      paramLabel = "DAY",
      description = "After the load, call the feed of this day complete.")
  @Nullable String completes;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  boolean json;

  @ArgGroup(exclusive = false, heading = "%nFrom a SQL database:%n")
  @Nullable SqlFlags sql;

  private final Supplier<ClusterFolder> opened = Suppliers.memoize(() -> cluster.open());
  private ZoneId zone = ZoneOffset.UTC;
  private @Nullable CompletableFuture<Optional<ExpiryCount>> counting;
  private @Nullable CompletableFuture<EarlySample> sampling;

  void loadSource(LoadOptions options) {
    zone = options.read().zone();
    if (waitFor != null && (files == null) != (sql == null)) {
      // So that a mistake shows before the wait. The day may begin during it.
      ExpireBefore expiry = expiry();
      if (completes != null) {
        var _ = Feed.parse(completes);
      }
      // A load's key needs this text, whose first making takes a twentieth of a day's load.
      var _ = options.toString();
      new Standby(opened.get(), bank, waitFor)
          .await(
              () -> {
                countAhead(expiry);
                sampleAhead(options);
              });
    }
    if (files != null && sql == null) {
      InputFiles input = InputFiles.of(files, System.err::println);
      load(
          input.name(),
          LoadProgress.ofBytes(bank, input.bytes()),
          loader -> List.of(loader.files(input, workFolder(), options)));
    } else if (sql != null && files == null) {
      SqlSource source = sql.source();

      // Drivers take secrets among an address's settings.
      load(
          source.database().url().replaceFirst("[?;].*", ""),
          LoadProgress.ofRows(bank, -1),
          loader -> List.of(loader.query(source, workFolder(), options)));
    } else {
      throw new Refusal("Name either files to read or a database with --jdbc.");
    }
  }

  /** The temporary folder is often small, or in memory, so it comes second. */
  Path workFolder() {
    Path own = cluster.dir().resolve(LOADS).resolve(bank);
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    try {
      return Files.isWritable(Files.createDirectories(own)) ? own : temporary;
    } catch (IOException _) {
      return temporary;
    }
  }

  void load(String source, LoadProgress progress, Function<Loader, List<Receipt>> work) {
    String day = completes == null ? "" : Feed.check(completes, Instant.now());
    ExpireBefore expiry = expiry();
    if (waitFor != null && files == null && sql == null) {
      throw new Refusal("--wait-for goes with files or a database.");
    }
    try (ClusterFolder folder = opened.get()) {
      LoadReceipt last = null;
      confirmation.check(folder, bank);
      countAhead(expiry);
      for (Receipt receipt : store(folder, source, progress, work)) {
        receipt.warnings().forEach(warning -> System.err.println("Warning: " + warning));
        if (receipt.stored() != null) {
          last = receipt.stored();
          confirmation.confirm(folder, bank, last);
        }
        System.out.println(
            json ? JsonMapper.shared().writeValueAsString(receipt.json()) : receipt.sentence());
      }
      if (last != null && expiry != null) {
        System.err.println(expire(folder, expiry, last));
      }
      if (!dryRun && !day.isEmpty()) {
        System.err.println(
            FeedCommand.sentence(bank, afterCommit(() -> FeedCommand.tell(folder, bank, day))));
      }
    }
    if (!dryRun && waitFor == null) {
      ClassArchive.saveIfAsked();
    }
  }

  private @Nullable ExpireBefore expiry() {
    if (expireBefore != null && ifMatch.isGiven()) {
      throw new Refusal("--if-match guards one change. Give the expiry a command of its own.");
    }
    return expireBefore == null ? null : ExpireBefore.parse(expireBefore, zone);
  }

  /** After the load, the count would wait for the slowest machine to take in all the day's rows. */
  private void countAhead(@Nullable ExpireBefore expiry) {
    if (expiry != null && !dryRun && counting == null) {
      BankClient client = opened.get().client(bank);
      counting =
          opened
              .get()
              .scheduler()
              .fork("count", () -> Optional.of(client.countExpiry(expiry.time())))
              // The expiry then counts by itself, and reports what is still wrong.
              .exceptionally(_ -> Optional.empty());
    }
  }

  private void sampleAhead(LoadOptions options) {
    if (!dryRun && !options.delete() && !options.accepted().drift()) {
      BankClient client = opened.get().client(bank);
      sampling = opened.get().scheduler().fork("sample", () -> EarlySample.of(client));
    }
  }

  private String expire(ClusterFolder folder, ExpireBefore expiry, LoadReceipt load) {
    try {
      Optional<ExpiryCount> ahead =
          counting == null ? Optional.empty() : folder.scheduler().join(counting);
      return expiry.after(
          load, ahead, folder.client(bank), stored -> confirmation.confirm(folder, bank, stored));
    } catch (Refusal | Unavailable e) {
      throw new Unavailable(
          "The load stands, but repeat the expiry with aloof expire. " + e.getMessage(), e);
    }
  }

  /** A refusal would say that nothing is stored. */
  static String afterCommit(Supplier<String> completion) {
    try {
      return completion.get();
    } catch (Refusal refusal) {
      throw new Unavailable(
          "The load stands, but the day is not complete. " + refusal.getMessage());
    }
  }

  private List<Receipt> store(
      ClusterFolder folder,
      String source,
      LoadProgress progress,
      Function<Loader, List<Receipt>> work) {
    folder
        .scheduler()
        .start("heap", () -> HeapTrimmer.trimForever(TRIM_FROM_BYTES, folder.scheduler()));
    try (progress) {
      var client = ifMatch.applyTo(folder.client(bank)).from(source);
      LoadKeys keys =
          key != null
              ? LoadKeys.given(key)
              : sql != null
                  ? LoadKeys.random()
                  : LoadKeys.keptIn(folder.dir().resolve(LOADS), bank, progress);
      var loader =
          new Loader(
              client,
              keys,
              progress,
              completes != null,
              names -> confirmation.confirmer(folder, bank).confirmOrder(names));
      if (waitFor != null || completes != null) {
        loader.awaitedByLists();
      }
      if (sampling != null && sampling.state() == Future.State.SUCCESS) {
        loader.use(sampling.resultNow());
      }
      return work.apply(loader);
    }
  }
}
