package aloof.sim;

import aloof.gateway.Gateway;
import aloof.ledger.History;
import aloof.ledger.RunResult;
import aloof.ledger.Schemas;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankTally;
import aloof.proto.DisclosureBatch;
import aloof.proto.Lateness;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.TimeWindow;
import aloof.storage.piece.Batch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks, after every event, all that any coordinator or gateway would show a reader. A list is
 * compared with brute force at the moment it first appears.
 */
final class Referee {
  /** A history goes back only when a backup replaces it. */
  private record Life(History history, long lastRestore) {}

  private record Scoring(long snapshot, int neighbors, long before, List<String> without) {}

  final Beginnings beginnings;
  private final Simulation sim;
  private final World world;
  private final List<Books> books;
  private final Map<Life, Long> seenRevisions = new HashMap<>();
  private final Set<Long> interimLedgers = new HashSet<>();
  private final NavigableMap<Long, Map<String, Long>> positions = new TreeMap<>();
  private final Set<Long> lostSnapshots = new HashSet<>();
  private final Map<Long, Schema> schemas = new HashMap<>();
  private final Map<Long, RunResult> ended = new HashMap<>();
  private final Map<Long, Long> endedAt = new HashMap<>();
  private final SetMultimap<Long, Long> runsOfSnapshot = HashMultimap.create();
  private final Map<String, Long> runOfKey = new HashMap<>();
  private final Map<Scoring, List<Entry>> rankings = new HashMap<>();

  /** By bank and run: how many losses the bank had had when it last showed the run's end. */
  private final Table<String, Long, Integer> received = TreeBasedTable.create();

  /** For each snapshot, the positions that had been acknowledged when it was asked for. */
  private final Map<Long, Map<String, Long>> owed = new HashMap<>();

  Referee(World world) {
    this.sim = world.sim;
    this.world = world;
    this.beginnings = new Beginnings(sim);
    this.books = world.sites.stream().map(site -> new Books(world, site)).toList();
    sim.always(
        () -> {
          // Only the process that has just run can have changed.
          History history = sim.active == null ? null : world.histories.get(sim.active.name());
          if (history != null) {
            inspect(history, world.host(sim.active.name()).group.lastRestore(sim.active.name()));
          }
        });
  }

  Books books(World.Site site) {
    return books.get(site.number);
  }

  /** Each bank's highest acknowledged position. */
  Map<String, Long> acknowledged() {
    return world.sites.stream()
        .collect(Collectors.toMap(site -> site.name, site -> books(site).acknowledged()));
  }

  /** A snapshot must hold all that was acknowledged before it was asked for. */
  void owes(long version, Map<String, Long> acknowledged) {
    owed.put(version, acknowledged);
    checkDebt(version);
  }

  /** The versions that have been ready, in rising order. */
  List<Long> snapshots() {
    return List.copyOf(Sets.difference(positions.keySet(), lostSnapshots));
  }

  /** Whether a run was ever started under the key. */
  boolean began(String key) {
    return runOfKey.containsKey(key);
  }

  /** How a run ended, or null if it has not. */
  RunResult ended(long run) {
    return ended.get(run);
  }

  /** An end that only the lost coordinators knew of binds nobody. */
  void forgetEndsThatNoBankShowed() {
    ended.keySet().retainAll(received.columnKeySet());
  }

  /** No client asks for those any more. */
  void forgetSnapshotsNotIn(History rebuilt) {
    positions.keySet().stream()
        .filter(
            version ->
                rebuilt.snapshot(version).filter(cut -> cut.getPositionsCount() > 0).isEmpty())
        .forEach(lostSnapshots::add);
  }

  /** The lists that a gateway of the bank has shown, since the bank last lost data. */
  List<RunResult> listsReceivedBy(World.Site site) {
    return Maps.filterValues(received.row(site.name), losses -> losses == books(site).losses)
        .keySet()
        .stream()
        .map(ended::get)
        .filter(run -> run.hasList())
        .toList();
  }

  /** What emptied coordinators have told a bank before their restore is to be forgotten. */
  void disregard(History emptied) {
    interimLedgers.add(emptied.ledgerId());
  }

  private void inspect(History history, long lastRestore) {
    Life life = new Life(history, lastRestore);
    if (interimLedgers.contains(history.ledgerId())) {
      seenRevisions.remove(life);
      return;
    }
    Long before = seenRevisions.get(life);
    long revision = history.revision();
    if (before != null && before == revision) {
      return;
    }
    sim.check(before == null || before < revision, "A history went back to revision %d", revision);
    seenRevisions.put(life, revision);
    beginnings.note(history);
    checkSchemas(history);
    sim.check(
        history.latest().filter(run -> run.getQuestion().getWithoutCount() > 0).isEmpty(),
        "A provisional list is the latest");
    for (SnapshotRecord snapshot : history.snapshots(Integer.MAX_VALUE)) {
      beginnings.note(snapshot);
      if (snapshot.getPositionsCount() > 0) {
        checkSnapshot(snapshot);
      }
    }
    history
        .runs(Integer.MAX_VALUE)
        .forEach(
            run -> checkRun(new RunResult(run, history.list(run), world.plan.schema().textIds())));
    for (World.Site site : world.sites) {
      site.gateways.values().stream()
          .filter(gateway -> gateway.history().equals(history))
          .forEach(
              gateway -> {
                checkOwnLists(site, gateway);
                noteReceived(site, history);
              });
    }
  }

  private void noteReceived(World.Site site, History copy) {
    copy.runs(Integer.MAX_VALUE).stream()
        .filter(run -> run.getStatus() != RunRecord.Status.RUNNING)
        .forEach(run -> received.put(site.name, run.getQuestion().getRun(), books(site).losses));
  }

  /** A gateway that shows a run has its bank's list too, unless it has lost data since. */
  private void checkOwnLists(World.Site site, Gateway gateway) {
    for (RunRecord run : gateway.history().runs(Integer.MAX_VALUE)) {
      Question question = run.getQuestion();
      if (question.getPerBank() > 0 && RunResult.hasList(run)) {
        List<Entry> expected = Pool.own(ranking(question), site.name, question.getPerBank());
        sim.check(
            gateway
                .ownLists()
                .find(run)
                .map(expected::equals)
                .orElse(books(site).lostSince(beginnings.of(run))),
            "The own list of %s in run %d is missing or differs from brute force",
            site.name,
            question.getRun());
        sim.check(
            gateway.ownLists().find(run).isEmpty()
                || gateway
                    .ownLists()
                    .latePlaces(run)
                    .equals(latePlaces(question, site.name, expected)),
            "The own list of %s in run %d marks other records as late",
            site.name,
            question.getRun());
        sim.mark(
            expected.size() < question.getPerBank()
                ? "short own list checked"
                : "own list checked");
      }
    }
  }

  private void checkSchemas(History history) {
    var versions =
        Schemas.orFirst(history.status().getSchemasList(), world.plan.schema().toMessage());
    for (SnapshotRecord snapshot : history.snapshots(Integer.MAX_VALUE)) {
      // A bank may get a snapshot a page before its schema, and a ledger only lists forgotten ones.
      if (snapshot.getBanksCount() > 0
          && Schemas.versionOf(snapshot) <= versions.size()
          && !(history.isForgotten(snapshot.getVersion())
              && history.isGone(snapshot.getVersion()))) {
        var version =
            snapshot.hasForgottenSchema()
                ? snapshot.getForgottenSchema()
                : versions.get(Schemas.versionOf(snapshot) - 1);
        Schema schema = Schema.from(version.getSchema());
        sim.check(
            schemas.computeIfAbsent(snapshot.getVersion(), _ -> schema).equals(schema),
            "Snapshot %d changed its schema",
            snapshot.getVersion());
      }
    }
  }

  private void checkSnapshot(SnapshotRecord snapshot) {
    long version = snapshot.getVersion();
    Map<String, Long> pinned = new TreeMap<>();
    for (int i = 0; i < snapshot.getBanksCount(); i++) {
      pinned.put(snapshot.getBanks(i), snapshot.getPositions(i));
    }
    Map<String, Long> first = positions.putIfAbsent(version, pinned);
    if (first != null) {
      sim.check(first.equals(pinned), "Snapshot %d moved from %s to %s", version, first, pinned);
      return;
    }
    sim.note("snapshot " + version + " is at " + pinned);
    checkDebt(version);
    positions.headMap(version).values().forEach(earlier -> checkOrder(earlier, pinned, version));
    positions.tailMap(version).values().forEach(later -> checkOrder(pinned, later, version));
  }

  private void checkDebt(long version) {
    if (owed.containsKey(version) && positions.containsKey(version)) {
      sim.mark("snapshot covers what was acknowledged");
      checkOrder(owed.get(version), positions.get(version), version);
    }
  }

  private void checkOrder(Map<String, Long> low, Map<String, Long> high, long version) {
    for (String bank : Sets.intersection(high.keySet(), low.keySet())) {
      sim.check(
          low.get(bank) <= high.get(bank), "Snapshot %d: %s lacks some of %s", version, high, low);
    }
  }

  /** Also checks what a client was told. */
  void checkRun(RunResult shown) {
    // The absent banks are no part of the run, and change with the members.
    RunRecord run = shown.run().toBuilder().clearAbsent().build();
    RunResult result = new RunResult(run, shown.list(), shown.textIds());
    long id = run.getQuestion().getRun();
    beginnings.note(run);
    runsOfSnapshot.put(run.getQuestion().getSnapshot(), id);
    runsOfSnapshot.put(run.getQuestion().getWindow().getAfter(), id);
    sim.check(
        runOfKey.computeIfAbsent(run.getKey(), _ -> id) == id, "%s began two runs", run.getKey());
    sim.check(result.hasList() || result.list().isEmpty(), "Run %d shows a partial list", id);
    if (run.getStatus() == RunRecord.Status.RUNNING) {
      return;
    }
    RunResult first = ended.putIfAbsent(id, result);
    if (first != null) {
      sim.check(first.equals(result), "Run %d ended twice: %s, then %s", id, first, result);
      return;
    }
    endedAt.put(id, sim.nanos());
    sim.note("run " + id + " is " + run.getStatus() + " " + run.getReason());
    sim.mark("run " + run.getStatus());
    sim.check(run.getStatus() != RunRecord.Status.FAILED, "Run %d failed: %s", id, run.getReason());
    if (result.hasList()) {
      checkList(run, result.list());
    }
  }

  private void checkList(RunRecord run, List<Entry> list) {
    Question question = run.getQuestion();
    sim.check(
        positions.containsKey(question.getSnapshot()), "A list has no snapshot: %s", question);
    sim.check(
        Lists.transform(run.getTally().getBanksList(), BankTally::getBank)
            .equals(List.copyOf(banks(question))),
        "Run %d names other banks than its question",
        question.getRun());
    sim.check(
        (run.getStatus() == RunRecord.Status.PROVISIONAL) == (question.getWithoutCount() > 0),
        "Only a list that leaves a bank out is provisional, and always: %s",
        run);
    Pool pool = pool(question);
    List<Entry> expected = ranking(question).stream().limit(question.getTop()).toList();
    for (int rank = 0; rank < Math.max(list.size(), expected.size()); rank++) {
      sim.check(
          rank < list.size() && rank < expected.size() && list.get(rank).equals(expected.get(rank)),
          "Run %d differs from brute force at rank %d: %s, not %s",
          question.getRun(),
          rank + 1,
          describe(list, rank),
          describe(expected, rank));
    }
    sim.check(
        run.getDigest().equals(Entry.digest(list)), "Run %d has a wrong digest", question.getRun());
    sim.check(
        RunResult.records(run) == pool.size(),
        "Run %d counted %d of %d records",
        question.getRun(),
        RunResult.records(run),
        pool.size());
    run.getTally().getBanksList().forEach(bank -> checkLateness(question, bank, list));
    sim.mark("list checked, " + question.getMethod());
    run.getTally().getProgress().getRungsList().stream()
        .filter(rung -> rung.getSettled() > 0)
        .forEach(rung -> sim.mark("settled by " + rung.getName()));
    if (question.hasWindow()) {
      sim.mark(
          list.isEmpty()
              ? "empty window checked"
              : "windowed list checked, " + question.getMethod());
    }
    if (question.hasNeighborsBefore()) {
      sim.mark("list with older neighbors checked");
    }
    if (!schemaOf(question.getSnapshot()).equals(world.plan.schema())) {
      sim.mark("list of a later schema");
    }
  }

  private String describe(List<Entry> list, int rank) {
    if (rank >= list.size()) {
      return "nothing";
    }
    Entry entry = list.get(rank);
    return entry.bank() + "/" + world.plan.schema().format(entry.id()) + ":" + entry.score();
  }

  boolean abandoned(long snapshot) {
    return world.histories.values().stream()
        .flatMap(history -> history.snapshot(snapshot).stream())
        .anyMatch(known -> known.getState() == SnapshotRecord.State.ABANDONED);
  }

  /** Whether a run on the snapshot was under way at some time since then. */
  boolean usedSince(long snapshot, long nanos) {
    return runsOfSnapshot.get(snapshot).stream()
        .anyMatch(run -> endedAt.getOrDefault(run, Long.MAX_VALUE) >= nanos);
  }

  /** Whether the snapshot has been seen ready. */
  boolean knows(long snapshot) {
    return positions.containsKey(snapshot);
  }

  /** All the records that a question can list, in their true order. */
  List<Entry> ranking(Question question) {
    long snapshot = question.getSnapshot();
    List<Entry> all =
        rankings.computeIfAbsent(
            new Scoring(
                snapshot,
                question.getNeighbors(),
                question.getNeighborsBefore(),
                question.getWithoutList()),
            _ -> pool(question).ranking(question.toBuilder().clearWindow().build()));
    if (!question.hasWindow()) {
      return all;
    }
    TimeWindow window = question.getWindow();
    long until = window.hasUntil() ? window.getUntil() : Batch.NO_TIME;
    Map<String, Map<RecordId, Change.Row>> rows = new HashMap<>();
    var arrived = Maps.toMap(banks(question), bank -> arrivals(question, bank));
    positions
        .get(snapshot)
        .forEach(
            (bank, position) -> rows.put(bank, books(world.site(bank)).rowsOf(snapshot, position)));
    return all.stream()
        .filter(
            entry -> {
              long time = rows.get(entry.bank()).get(entry.id()).time();
              return time < window.getSince()
                  ? time >= window.getSince() - window.getLateMillis()
                      && arrived.get(entry.bank()).containsKey(entry.id())
                  : time < until;
            })
        .toList();
  }

  /**
   * A bank's records from before the window that its {@code after} lacked, or held with other
   * values or another time.
   */
  private Map<RecordId, Change.Row> arrivals(Question question, String bank) {
    long after = question.getWindow().getAfter();
    if (after == 0 || !positions.get(after).containsKey(bank)) {
      return Map.of();
    }
    long snapshot = question.getSnapshot();
    Schema schema = schemaOf(snapshot);
    Books own = books(world.site(bank));
    Map<RecordId, Change.Row> held = own.rowsOf(after, positions.get(after).get(bank));
    Function<Change.Row, List<?>> content =
        row ->
            List.of(
                row.time(),
                Arrays.stream(SchemaChanges.select(row.values(), world.plan.schema(), schema))
                    .mapToObj(value -> value + 0.0)
                    .toList());
    return Map.copyOf(
        Maps.filterValues(
            own.rowsOf(snapshot, positions.get(snapshot).get(bank)),
            row ->
                row.time() < question.getWindow().getSince()
                    && !(held.containsKey(row.id())
                        && content.apply(held.get(row.id())).equals(content.apply(row)))));
  }

  private List<Integer> latePlaces(Question question, String bank, List<Entry> list) {
    Set<RecordId> arrived = arrivals(question, bank).keySet();
    return IntStream.range(0, list.size())
        .filter(i -> list.get(i).bank().equals(bank) && arrived.contains(list.get(i).id()))
        .boxed()
        .toList();
  }

  private void checkLateness(Question question, BankTally bank, List<Entry> list) {
    TimeWindow window = question.getWindow();
    var arrived = arrivals(question, bank.getBank()).values();
    long later =
        arrived.stream()
            .filter(row -> row.time() < window.getSince() - window.getLateMillis())
            .count();
    Lateness expected =
        Lateness.newBuilder()
            .setRecords(arrived.size() - later)
            .setLaterRecords(later)
            .addAllPlaces(latePlaces(question, bank.getBank(), list))
            .build();
    sim.check(
        bank.getLateness().equals(expected),
        "Run %d has %s, not %s",
        question.getRun(),
        bank,
        expected);
    if (expected.getPlacesCount() > 0) {
      sim.mark("late record listed");
    }
    if (later > 0) {
      sim.mark("later record counted");
    }
  }

  Schema schemaOf(long snapshot) {
    return schemas.get(snapshot);
  }

  /**
   * By the referee's own books: how often the batches that count sent a record with values that one
   * of their run's members had not been sent. Their order matters, since runs with different
   * members can overlap.
   */
  long newDisclosures(
      World.Site site,
      List<DisclosureBatch> batches,
      LongFunction<Optional<RunRecord>> runs,
      Predicate<DisclosureBatch> counts) {
    SetMultimap<List<?>, String> recipients = HashMultimap.create();
    long count = 0;
    for (DisclosureBatch batch : batches) {
      List<RecordId> ids = batch.getIdsList().stream().map(RecordId::new).toList();
      RunRecord run = runs.apply(batch.getRun()).orElse(null);
      if (run == null || ids.isEmpty()) {
        continue;
      }
      long snapshot = run.getQuestion().getSnapshot();
      var rows = books(site).rowsOf(snapshot, positions.get(snapshot).get(site.name));
      Schema schema = schemaOf(snapshot);
      double[] scales = schema.scales();
      for (RecordId id : ids) {
        double[] sent =
            Pool.transform(
                schema, SchemaChanges.select(rows.get(id).values(), world.plan.schema(), schema));
        Arrays.setAll(sent, f -> sent[f] / scales[f]); // A rescaled record is new again.
        List<?> version = List.of(id, Doubles.asList(sent));
        count += recipients.putAll(version, banks(run.getQuestion())) && counts.test(batch) ? 1 : 0;
      }
    }
    return count;
  }

  private Set<String> banks(Question question) {
    return Sets.filter(
        positions.get(question.getSnapshot()).keySet(),
        bank -> !question.getWithoutList().contains(bank));
  }

  Pool pool(Question question) {
    return pool(question.getSnapshot(), banks(question).stream().map(world::site).toList());
  }

  Pool pool(long snapshot, List<World.Site> sites) {
    Schema schema = schemaOf(snapshot);
    Pool pool = new Pool(schema.scales());
    for (var site : sites) {
      Long position = positions.get(snapshot).get(site.name);
      if (position != null) {
        books(site)
            .rowsOf(snapshot, position)
            .forEach(
                (id, row) -> {
                  pool.put(
                      site.name,
                      id,
                      SchemaChanges.select(row.values(), world.plan.schema(), schema));
                  if (row.time() != Batch.NO_TIME) {
                    pool.date(site.name, id, row.time());
                  }
                });
      }
    }
    return pool;
  }
}
