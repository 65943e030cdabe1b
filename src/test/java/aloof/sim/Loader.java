package aloof.sim;

import aloof.model.Conflict;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Score;
import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.proto.VersionRules;
import aloof.sim.Change.Row;
import aloof.sim.VersionedChange.Entry;
import aloof.sim.World.Site;
import aloof.storage.catalog.Etags;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.load.VersionedLoad;
import aloof.storage.piece.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A bank's data engineer, whose program loads, replaces, deletes, expires and undoes, and may die.
 */
final class Loader {
  /** Event times lie within this much of the simulation's start. */
  static final long SPAN_MILLIS = 200_000;

  static final Duration PATIENCE = Duration.ofMinutes(10);

  private final Simulation sim;
  private final Plan plan;
  private final Site site;
  private final Books books;
  private final SimProcess driver;
  private final List<Change> sent = new ArrayList<>();
  private final List<Entry> fed = new ArrayList<>();
  private int keys;

  /** How often a small load is bundled. Otherwise it takes the path of a large one. */
  double bundleChance = 0.6;

  /** Runs just after each acknowledgement. */
  Runnable onAcknowledgement = () -> {};

  /**
   * If set, a change counts only once a gateway has confirmed it, and this says who is a member.
   */
  BooleanSupplier isMember;

  /** What ends each program that has run since the last hold. */
  private final List<Runnable> kills = new ArrayList<>();

  private boolean held;

  Loader(World world, Site site, Books books, SimProcess driver) {
    this.sim = world.sim;
    this.plan = world.plan;
    this.site = site;
    this.books = books;
    this.driver = driver;
  }

  /** Does one thing at random, and sometimes dies while doing it. */
  void act() {
    int size =
        sim.random().nextInt(1 + sim.pick(List.of(3, 20, plan.records().get(site.number) / 4)));
    switch (sim.random().nextInt(22)) {
      case 0, 1, 2, 3, 4 -> storeUnreliably(load(size));
      case 5 -> storeUnreliably(deletion(size));
      case 6 -> storeUnreliably(thinning());
      case 7 -> {
        // The same rows under a new key must count again.
        Change earlier = sent.isEmpty() ? load(size) : sim.pick(sent);
        storeUnreliably(change(earlier.deletion(), earlier.rows()));
      }
      case 8 -> loadAnIdTwice(load(size + 1));
      case 9 -> expire(anyTime() - SPAN_MILLIS / 2);
      case 11 ->
          keepFor(
              sim.chance(0.5) ? Duration.ZERO : sim.millis(SPAN_MILLIS / 2.0, SPAN_MILLIS),
              PATIENCE);
      case 12 -> retireOrReadmit(sim.pick(site.hosts).name);
      case 10 -> attempt(sim.millis(0, 20_000), Loader::compact);
      case 14, 15 -> undo();
      case 19, 20, 21 -> feed();
      case 16 ->
          attempt(
              sim.millis(0, 20_000), sim.chance(0.4) ? Loader::endUndoAndCompact : Loader::compact);
      case 17, 18 -> sendLate(sim.chance(0.7) ? load(size) : deletion(size));
      default -> {
        // The same key must not.
        Change earlier = sent.isEmpty() ? load(size) : sim.pick(sent);
        storeUnreliably(books.committed(earlier) ? earlier : load(size));
      }
    }
  }

  Change change(boolean deletion, List<Row> rows) {
    return new Change(site.name + "-load-" + ++keys, deletion, rows);
  }

  Change load(int size) {
    boolean narrow = sim.chance(plan.layout() % 2 == 0 ? 1 : 0.1);
    boolean timed = sim.chance(0.5);
    Map<RecordId, Row> rows = new LinkedHashMap<>();
    for (int i = 0; i < size; i++) {
      double[] values =
          plan.shape().draw(sim.random(), plan.layout(), site.number, plan.schema().size());
      for (int f = 0; narrow && f < values.length; f++) {
        values[f] = (float) values[f];
      }
      RecordId id = anyId();
      rows.put(id, new Row(id, values, timed ? anyTime() : Batch.NO_TIME));
    }
    return change(false, List.copyOf(rows.values()));
  }

  private Change deletion(int size) {
    List<RecordId> stored = List.copyOf(books.rowsAt(books.position()).keySet());
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      RecordId id = stored.isEmpty() || sim.chance(0.2) ? anyId() : sim.pick(stored);
      rows.add(new Row(id, new double[0], Batch.NO_TIME));
    }
    return change(true, rows);
  }

  /** Takes away the records nearest to one, which are the witnesses of any bound on it. */
  private Change thinning() {
    List<Row> stored = List.copyOf(books.rowsAt(books.position()).values());
    if (stored.isEmpty()) {
      return deletion(1);
    }
    Row spared = sim.pick(stored);
    return change(
        true,
        stored.stream()
            .filter(row -> !row.id().equals(spared.id()))
            .sorted(
                Comparator.comparingDouble(
                    row -> Score.squaredDistance(row.values(), spared.values())))
            .limit(sim.pick(List.of(1, 2, 3, 5, 10, 20)))
            .map(row -> new Row(row.id(), new double[0], Batch.NO_TIME))
            .toList());
  }

  private long anyTime() {
    return SimProcess.EPOCH.toEpochMilli() + sim.random().nextLong(-SPAN_MILLIS, SPAN_MILLIS);
  }

  /** From few enough ids that loads replace rows and banks share ids. */
  private RecordId anyId() {
    int range = 10 + 2 * plan.records().get(site.number);
    long number = sim.random().nextLong(-range, range);
    if (plan.schema().textIds()) {
      return RecordId.of(
          List.of("", "é", "\uFFFD", "\uD83D\uDE00").get((int) (number & 3)) + number);
    }
    return RecordId.of(number % 7 == 0 ? Long.MAX_VALUE + number : number);
  }

  /** Repeats a change under its key until it is acknowledged. */
  void store(Change change) {
    books.intend(change);
    sent.add(change);
    resume(change);
  }

  private void storeUnreliably(Change change) {
    if (sim.chance(0.7)) {
      store(change);
      return;
    }
    if (!storeOnce(change, sim.millis(0, 100))) {
      sim.mark("loader died");
      driver.sleep(sim.millis(0, 5000));
      if (sim.chance(0.7)) {
        resume(change);
      }
    }
  }

  /** Sends a change from one program, and says whether it was acknowledged in that one's life. */
  boolean storeOnce(Change change, Duration life) {
    books.intend(change);
    return tryToStore(change, life);
  }

  private void resume(Change change) {
    while (!tryToStore(change, PATIENCE)) {
      driver.sleep(sim.millis(100, 3000));
    }
  }

  /** Sends a change as over HTTP, with an etag or none. Another may pass it on its way. */
  private void sendLate(Change change) {
    books.intend(change);
    int losses = books.losses;
    Optional<String> etag =
        sim.chance(0.7) ? attempt(PATIENCE, BankClient::etag) : Optional.empty();
    if (books.losses > losses) {
      return;
    }
    long seen = etag.map(text -> Etags.parse(text).getPosition()).orElse(0L);
    if (etag.isPresent()) {
      books.requireUnchanged(change, seen);
    } else {
      books.requireNew(change);
    }
    var correction =
        driver.fork(
            "correction",
            () -> {
              driver.sleep(sim.millis(0, 60));
              Change other =
                  sim.chance(0.5)
                      ? load(2)
                      : change(
                          sim.chance(0.3) || change.deletion(),
                          change.rows().stream().limit(1).toList());
              storeUnreliably(other);
              return sim.chance(0.3)
                  && attempt(
                          PATIENCE, sim.chance(0.5) ? Loader::endUndoAndCompact : Loader::compact)
                      .isPresent();
            });
    driver.sleep(sim.millis(0, sim.chance(0.5) ? 60 : 3000));
    try {
      tryToStore(
          change.key(),
          PATIENCE,
          client -> send(etag.map(client::ifMatch).orElseGet(client::onlyNew), change));
    } catch (Conflict e) {
      sim.check(
          books.losses > losses
              || ((etag.isEmpty() || books.position() > seen) && books.mayHaveRival(change, seen)),
          "%s was refused though nothing had changed: %s",
          change.key(),
          e.getMessage());
      sim.mark("late load refused");
    }
    driver.join(correction);
  }

  private boolean tryToStore(Change change, Duration life) {
    return tryToStore(change.key(), life, client -> send(client, change));
  }

  private boolean tryToStore(String key, Duration life, Function<BankClient, LoadReceipt> program) {
    Runnable ended = books.loaders.begin(key);
    try {
      return change(
          life,
          program,
          receipt -> {
            books.acknowledge(key, receipt);
            sim.mark("load acknowledged");
            onAcknowledgement.run();
          });
    } finally {
      ended.run();
    }
  }

  /** Runs a program that changes the records, and says whether that was acknowledged. */
  private boolean change(
      Duration life,
      Function<BankClient, LoadReceipt> program,
      Consumer<LoadReceipt> acknowledged) {
    int losses = books.losses;
    boolean member = isMember != null && isMember.getAsBoolean();
    Optional<LoadReceipt> receipt =
        run(
            life,
            process -> {
              LoadReceipt stored = program.apply(site.client(process));
              if (isMember != null) {
                site.confirmer(process, !member).confirm(stored.getKey(), stored.getPosition());
              }
              return stored;
            });
    // The receipt may be of either history.
    if (receipt.isPresent() && books.losses == losses) {
      if (member) {
        books.confirm(receipt.get().getPosition());
      } else {
        books.acknowledgeBeforeJoining(receipt.get().getPosition());
      }
      acknowledged.accept(receipt.get());
    }
    return receipt.isPresent();
  }

  private LoadReceipt send(BankClient bundling, Change change) {
    BankClient client = sim.chance(bundleChance) ? bundling : bundling.withoutBundles();
    try (Load load = change.deletion() ? client.delete(change.key()) : client.load(change.key())) {
      int size = change.rows().size();
      int cut = sim.random().nextInt(size + 1);
      Change selected = change.select(plan.schema(), load.schema());
      if (!change.deletion() && load.schema().size() < plan.schema().size()) {
        sim.mark("load without a dropped feature");
      }
      load.add(selected.batch(plan.schema(), 0, cut));
      load.add(selected.batch(plan.schema(), cut, size));
      return load.commit();
    } catch (Refusal e) {
      throw passing(e);
    }
  }

  /** An earlier attempt that met full disks gave up its ticket, and that may arrive late. */
  private static RuntimeException passing(Refusal e) {
    return e.getMessage().contains("aborted") || e.getMessage().contains("now needs")
        ? new Unavailable(e.getMessage())
        : e;
  }

  /** Loads a file of changes, sometimes while some of its ids are changed by hand. */
  private void feed() {
    var change = new VersionedChange(site.name + "-load-" + ++keys, entries());
    books.intend(change);
    fed.addAll(change.entries());
    var feeding =
        driver.fork(
            "feed",
            () -> {
              Duration life = sim.chance(0.8) ? PATIENCE : sim.millis(0, 200);
              for (;
                  !tryToStore(change.key(), life, client -> send(client, change));
                  life = PATIENCE) {
                driver.sleep(sim.millis(100, 3000));
              }
              return change;
            });
    if (sim.chance(0.5)) {
      driver.sleep(sim.millis(0, 60));
      Row model = load(1).rows().getFirst();
      store(
          change(
              sim.chance(0.5),
              List.of(new Row(sim.pick(fed).row().id(), model.values(), model.time()))));
    }
    driver.join(feeding);
  }

  /** New entries, earlier ones again, and others for their ids, from few enough versions to tie. */
  private List<Entry> entries() {
    Map<List<Object>, Entry> entries = new LinkedHashMap<>();
    for (Row row : load(1 + sim.random().nextInt(12)).rows()) {
      RecordId id = fed.isEmpty() || sim.chance(0.3) ? row.id() : sim.pick(fed).row().id();
      Entry entry =
          fed.isEmpty() || sim.chance(0.7)
              ? new Entry(
                  new Row(id, row.values(), anyTime()), sim.random().nextInt(3), sim.chance(0.2))
              : sim.pick(fed);
      entries.put(List.of(entry.row().id(), entry.version()), entry);
    }
    return List.copyOf(entries.values());
  }

  private LoadReceipt send(BankClient client, VersionedChange change) {
    try (Load load = client.load(change.key());
        // So few rows never reach a file.
        VersionedLoad rows =
            client.versioned(
                VersionRules.getDefaultInstance(), load.schema(), true, Path.of("unused"))) {
      rows.add(change.batch(plan.schema(), load.schema()));
      return rows.commit(load, 0, books.versions.hearer(load));
    } catch (Refusal e) {
      throw passing(e);
    }
  }

  /** Undoes one of the newest loads, sometimes while another load is under way. */
  private void undo() {
    List<String> keys = books.newestKeys(3);
    if (keys.isEmpty()) {
      return;
    }
    String key = sim.pick(keys);
    var undo =
        driver.fork("undo", () -> tryToUndo(key, sim.chance(0.8) ? PATIENCE : sim.millis(0, 200)));
    if (sim.chance(0.4)) {
      driver.sleep(sim.millis(0, 30));
      store(
          sim.chance(0.5) && !sent.isEmpty()
              ? change(sent.getLast().deletion(), sent.getLast().rows())
              : load(2));
    }
    driver.join(undo);
  }

  /** Says whether the undo was acknowledged. */
  boolean tryToUndo(String key, Duration life) {
    long asked = books.position();
    int losses = books.losses;
    try {
      return change(
          life,
          client -> client.undo(key).receipt(),
          receipt -> {
            books.acknowledge(receipt.getPosition());
            onAcknowledgement.run();
          });
    } catch (Refusal e) {
      // The load in its way may have been undone since, and an earlier abort may arrive late.
      sim.check(
          books.losses > losses
              || !books.couldUndoSince(key, asked)
              || e.getMessage().contains("aborted")
              || e.getMessage().contains("now needs"),
          "The undo of %s was refused: %s",
          key,
          e.getMessage());
      sim.mark("undo refused");
      return false;
    }
  }

  private void loadAnIdTwice(Change good) {
    List<Row> rows = new ArrayList<>(good.rows());
    rows.add(sim.pick(rows));
    try {
      var receipt = attempt(PATIENCE, client -> send(client, change(false, rows)));
      sim.check(receipt.isEmpty(), "A load with an id twice was acknowledged");
    } catch (Refusal e) {
      sim.mark("bad load refused");
    }
  }

  void expire(long before) {
    change(
        PATIENCE,
        client -> client.expire(Instant.ofEpochMilli(before)),
        receipt -> books.acknowledge(receipt.getPosition()));
  }

  void keepFor(Duration age, Duration life) {
    Runnable ended = books.keepers.begin(Books.keepRule(age.toMillis()));
    attempt(
        life,
        client -> {
          client.keepFor(age);
          return age;
        });
    ended.run();
  }

  private void retireOrReadmit(String machine) {
    boolean retire = sim.chance(0.6);
    try {
      attempt(
          PATIENCE,
          client -> {
            if (retire) {
              client.retireMachine(machine);
              sim.mark("machine retired");
            } else {
              client.readmitMachine(machine);
            }
            return machine;
          });
      sim.note((retire ? "retire " : "readmit ") + machine);
    } catch (Refusal e) {
      sim.note(e.getMessage()); // It is one of the last three, or has not joined yet.
    }
  }

  LoadReceipt newestReceipt() {
    return attempt(PATIENCE, client -> client.loads(1).getFirst()).orElseThrow();
  }

  void compactAll() {
    sim.check(attempt(PATIENCE, Loader::endUndoAndCompact).isPresent(), "No compaction");
  }

  static boolean endUndoAndCompact(BankClient client) {
    client.endUndo();
    return compact(client);
  }

  static boolean compact(BankClient client) {
    try {
      client.compact();
    } catch (Refusal e) {
      // Another compaction or a new pin came first.
      return false;
    }
    return true;
  }

  /** Runs a program that is killed if it lives too long. Empty if it gave no answer. */
  <T> Optional<T> attempt(Duration life, Function<BankClient, T> program) {
    return run(life, process -> program.apply(site.client(process)));
  }

  /** Kills the programs that run, and starts no other until the result is run. */
  Runnable hold() {
    held = true;
    kills.forEach(Runnable::run);
    kills.clear();
    return () -> held = false;
  }

  private <T> Optional<T> run(Duration life, Function<SimProcess, T> program) {
    while (held) {
      driver.sleep(Duration.ofSeconds(1));
    }
    SimProcess process = sim.process(site.clientName());
    var result = process.fork("client", () -> program.apply(process));
    kills.add(
        () -> {
          // At once, or it could begin a load before its driver wakes.
          if (result.completeExceptionally(new Unavailable("Killed."))) {
            process.crash();
          }
        });
    try {
      return driver.await(result, life) ? Optional.of(driver.join(result)) : Optional.empty();
    } catch (Unavailable e) {
      sim.note(process.name() + ": " + e.getMessage());
      return Optional.empty();
    } finally {
      process.crash();
    }
  }
}
