package aloof.sim;

import aloof.ledger.Ledger;
import aloof.model.RecordId;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogResult;
import aloof.proto.LedgerCommand;
import aloof.proto.LoadReceipt;
import aloof.proto.PieceRef;
import aloof.proto.SavedCatalog;
import aloof.sim.Change.Row;
import aloof.sim.VersionBook.State;
import aloof.sim.VersionedChange.Entry;
import aloof.sim.World.Site;
import aloof.storage.piece.PieceName;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one bank must hold at each position. The rows are those that clients meant to store. Only
 * the order of changes is read from the bank's log, so that a lost reply leaves nothing in doubt.
 */
final class Books {
  /** What a position changes. A skip to it changes nothing, and has no change. */
  private record Step(long position, Consumer<Map<RecordId, Row>> change) {}

  /** The keep rule's expiry. A bank that loses it makes it again, and is not behind. */
  private record RuleExpiry(long before) implements Consumer<Map<RecordId, Row>> {
    @Override
    public void accept(Map<RecordId, Row> rows) {
      rows.values().removeIf(row -> row.time() < before);
    }
  }

  /**
   * The positions of the loads for which one has passed over rows. If others overtook it, the log
   * doesn't tell which of them its rulings saw.
   */
  private record Grounds(Set<Long> sure, Set<Long> possible) {
    static final Grounds NONE = new Grounds(Set.of(), Set.of());
  }

  /** A step that also changes which entry last won for some ids. Null stands for none. */
  private record Versioned(
      Consumer<Map<RecordId, Row>> change, Map<RecordId, Entry> taken, Grounds grounds)
      implements Consumer<Map<RecordId, Row>> {
    @Override
    public void accept(Map<RecordId, Row> rows) {
      change.accept(rows);
    }
  }

  /** The books at one moment. */
  record Image(
      List<Step> steps,
      Map<String, LoadReceipt> receipts,
      Set<String> listedFiles,
      Set<Long> pins,
      long keepMillis,
      Map<Long, Set<RecordId>> touched,
      Map<Long, Long> expiries,
      Map<PieceRef, BitSet> unspread,
      long undoableFrom) {
    static final Image EMPTY =
        new Image(List.of(), Map.of(), Set.of(), Set.of(), 0, Map.of(), Map.of(), Map.of(), 0);
  }

  private final Simulation sim;
  private final World world;
  private final Site site;
  private final Map<String, Change> intended = new HashMap<>();
  private final Map<String, LoadReceipt> receipts = new HashMap<>();
  private final Map<String, Long> positionAtIntent = new HashMap<>();
  private final List<Step> steps = new ArrayList<>();

  /** By key: what must hold of a change's ids when it commits. */
  private final Map<String, Predicate<Set<RecordId>>> preconditions = new HashMap<>();

  /** What each snapshot was pinned on. It stays when the bank loses that history. */
  private final Map<Long, List<Step>> pinnedSteps = new HashMap<>();

  /**
   * The confirmed changes that the bank had before its losses, until the operator accepts those.
   */
  private final Set<Step> reported = new HashSet<>();

  /**
   * Those that it had stored but not confirmed. Old machines may still tell the ledger of them
   * after a loss is accepted.
   */
  private final Set<Step> stored = new HashSet<>();

  /** Whether the bank has ever been put back as a whole. */
  boolean rolledBack;

  /** How often it was, so that a client can tell that what it knew is gone. */
  int losses;

  final Senders loaders;
  final Senders keepers;
  final VersionBook versions;

  /** The books of the backup that is being restored. */
  Image restoring;

  private final Set<String> listedFiles = new TreeSet<>();
  private final Set<Long> pins = new TreeSet<>();

  /** By position: the ids that each load touched, and the time before which each expiry removed. */
  private final NavigableMap<Long, Set<RecordId>> touched = new TreeMap<>();

  private final NavigableMap<Long, Long> expiries = new TreeMap<>();

  /** The listed bundles, and the partitions that have yet to take over their slices. */
  private final Map<PieceRef, BitSet> unspread = new LinkedHashMap<>();

  // In the simulation's nanoseconds.
  private long lostAt = -1;
  private long behindAt = -1;

  private long undoableFrom;
  private long expiryRepeatedAt = -1;
  private long keepMillis;
  private long acknowledged;
  private long confirmed;
  private long beforeJoining;

  Books(World world, Site site) {
    this.sim = world.sim;
    this.world = world;
    this.site = site;
    loaders = new Senders(sim);
    keepers = new Senders(sim);
    versions = new VersionBook(sim);
    site.group.observe(this::applied);
    world.ledger.observe(
        (machine, command, _) -> {
          if (machine.equals(Ledger.NAME)
              && LedgerCommand.parseFrom(command).getSettings().getAcceptLoss().equals(site.name)) {
            noteIfBehind();
            reported.clear();
          }
        });
  }

  Image image() {
    return new Image(
        List.copyOf(steps),
        Map.copyOf(receipts),
        Set.copyOf(listedFiles),
        Set.copyOf(pins),
        keepMillis,
        Map.copyOf(touched),
        Map.copyOf(expiries),
        copy(unspread),
        undoableFrom);
  }

  private static Map<PieceRef, BitSet> copy(Map<PieceRef, BitSet> bundles) {
    return new LinkedHashMap<>(
        Maps.transformValues(bundles, partitions -> (BitSet) partitions.clone()));
  }

  /** Follows a bank that is put back. */
  void restore(Image image) {
    noteIfBehind();
    rolledBack = true;
    losses++;
    lostAt = sim.nanos();
    loaders.forget();
    keepers.forget();
    positionAtIntent.replaceAll((_, _) -> -1L);
    steps.stream()
        .filter(step -> step.change != null && !(step.change instanceof RuleExpiry))
        .forEach(step -> (step.position <= confirmed ? reported : stored).add(step));
    Stream.of(steps, listedFiles, pins, receipts.keySet()).forEach(Collection::clear);
    steps.addAll(image.steps);
    receipts.putAll(image.receipts);
    listedFiles.addAll(image.listedFiles);
    pins.addAll(image.pins);
    keepMillis = image.keepMillis;
    Stream.of(touched, expiries, unspread).forEach(Map::clear);
    touched.putAll(image.touched);
    expiries.putAll(image.expiries);
    unspread.putAll(copy(image.unspread));
    undoableFrom = image.undoableFrom;
    acknowledged = position();
    confirmed = 0;
    beforeJoining = 0;
  }

  /** Another copy of the bank has acknowledged a load, and the coordinators have heard of it. */
  void missLoad() {
    rolledBack = true;
    reported.add(new Step(Long.MAX_VALUE, _ -> {}));
  }

  /** Whether it lacks something that it had reported, and the operator hasn't accepted that. */
  boolean isBehind() {
    return !steps.containsAll(reported);
  }

  boolean mayBeBehind() {
    return isBehind() || !steps.containsAll(stored);
  }

  boolean lostSince(long nanos) {
    return lostAt >= nanos;
  }

  boolean mayHaveBeenBehindSince(long nanos) {
    return mayBeBehind() || behindAt >= nanos;
  }

  private void noteIfBehind() {
    if (mayBeBehind()) {
      behindAt = sim.nanos();
    }
  }

  /** The ledger learns only from a restored bank's first report that it is whole again. */
  void reopen() {
    behindAt = sim.nanos();
  }

  /** Call it once the loss is accepted and no other copy runs. */
  void forgetUnconfirmed() {
    noteIfBehind();
    stored.clear();
  }

  /** Only an intended change may ever commit. */
  void intend(Change change) {
    intended.put(change.key(), change);
    positionAtIntent.put(change.key(), position());
  }

  /** The change may commit only in the history that has this position, and over nothing later. */
  void requireUnchanged(Change change, long seen) {
    List<Step> base = steps.stream().filter(step -> step.position == seen).toList();
    preconditions.put(change.key(), ids -> steps.containsAll(base) && untouchedAfter(seen, ids));
  }

  /** The change may commit only if the bank neither holds nor remembers one of its ids. */
  void requireNew(Change change) {
    preconditions.put(
        change.key(),
        ids ->
            Collections.disjoint(rowsAt(position()).keySet(), ids)
                && untouchedAfter(undoableFrom - 1, ids));
  }

  /** Whether its records may have changed after a position, or the traces since then are gone. */
  boolean mayHaveRival(Change change, long seen) {
    Set<RecordId> ids = change.rows().stream().map(Row::id).collect(Collectors.toSet());
    // The bank keeps no trace of the ids that a feed has passed over, which may be any that it
    // knew.
    boolean fed =
        receipts.values().stream().anyMatch(load -> load.hasGrounds() && load.getPosition() > seen);
    return !untouchedAfter(fed ? 0 : seen, ids)
        || expiries.higherKey(seen) != null
        || expiryRepeatedAt >= seen
        || undoableFrom > seen;
  }

  private boolean untouchedAfter(long position, Set<RecordId> ids) {
    return touched.tailMap(position, false).values().stream()
        .allMatch(later -> Collections.disjoint(later, ids));
  }

  void intend(VersionedChange change) {
    versions.intend(change);
    positionAtIntent.put(change.key(), position());
  }

  void acknowledge(String key, LoadReceipt receipt) {
    sim.check(
        receipt.equals(receipts.get(key)),
        "%s was acknowledged with %s, but the catalog committed %s",
        key,
        receipt,
        receipts.get(key));
    acknowledge(receipt.getPosition());
  }

  void acknowledge(long position) {
    sim.check(
        position <= position(), "%s acknowledged the future position %d", site.name, position);
    acknowledged = Math.max(acknowledged, position);
  }

  /** The ledger must know of this position, so that no list can lack it unnoticed. */
  void confirm(long position) {
    confirmed = Math.max(confirmed, position);
  }

  void acknowledgeBeforeJoining(long position) {
    beforeJoining = Math.max(beforeJoining, position);
  }

  /** If it is lost while this holds, nobody can know what it had acknowledged. */
  boolean awaitsTheLedger() {
    return beforeJoining > confirmed;
  }

  boolean committed(Change change) {
    return receipts.containsKey(change.key());
  }

  /** The highest position that a client has been told of. */
  long acknowledged() {
    return acknowledged;
  }

  long position() {
    return steps.isEmpty() ? 0 : steps.getLast().position;
  }

  Map<RecordId, Row> rowsAt(long position) {
    sim.check(position <= position(), "%s has no position %d", site.name, position);
    return rows(steps, position);
  }

  Map<RecordId, Row> rowsOf(long snapshot, long position) {
    List<Step> pinned = pinnedSteps.get(snapshot);
    sim.check(
        pinned != null && position == (pinned.isEmpty() ? 0 : pinned.getLast().position),
        "%s did not pin snapshot %d at %d",
        site.name,
        snapshot,
        position);
    return rows(pinned, position);
  }

  /** False if the bank was removed before the snapshot was taken. */
  boolean hasPinned(long snapshot) {
    return pinnedSteps.containsKey(snapshot);
  }

  /** What the bank pinned for a snapshot, which the ledger may not have heard yet. */
  Map<RecordId, Row> pinnedRows(long snapshot) {
    return rows(pinnedSteps.get(snapshot), Long.MAX_VALUE);
  }

  private static Map<RecordId, Row> rows(List<Step> steps, long position) {
    Map<RecordId, Row> rows = new LinkedHashMap<>();
    steps.stream()
        .filter(step -> step.position <= position && step.change != null)
        .forEach(step -> step.change.accept(rows));
    return rows;
  }

  /** The files of the pieces that its catalog has committed and not replaced. */
  List<String> listedFiles() {
    return List.copyOf(listedFiles);
  }

  /** The committed pieces that lack their full number of sound, durable copies on the disks. */
  List<String> shortOfCopies() {
    int full = Math.min(3, site.hosts.size());
    return listedFiles.stream()
        .filter(
            file ->
                site.hosts.stream()
                        .filter(host -> host.disk.holdsDurably(file) && !host.disk.damaged(file))
                        .count()
                    < full)
        .toList();
  }

  private void applied(String machine, ByteString bytes, ByteString reply) throws IOException {
    if (machine.equals(SimRaft.RESTORE)) {
      restore(restoring);
      steps.add(new Step(SavedCatalog.parseFrom(reply).getHead().getPosition(), null));
    }
    if (!machine.equals("catalog")) {
      return;
    }
    applied(CatalogCommand.parseFrom(bytes), CatalogResult.parseFrom(reply));
  }

  private void applied(CatalogCommand command, CatalogResult result) {
    if (command.hasBatch()) {
      sim.mark("commands shared an entry");
      for (int i = 0; i < result.getBatchCount(); i++) {
        if (!result.getBatch(i).hasRefusal()) {
          applied(command.getBatch().getCommands(i), result.getBatch(i));
        }
      }
    } else if (result.getOvertaken()) {
      sim.mark(
          command.getCommit().getReceipt().getUndoes() > 0
              ? "undo overtaken"
              : "command overtaken");
    } else if (command.hasCommit()) {
      commit(command.getCommit(), result.getReceipt());
    } else if (command.hasSwaps()) {
      sim.mark("compaction");
      if (command.getSwaps().getSwapsList().stream()
          .anyMatch(swap -> swap.getErasuresCount() > 0)) {
        sim.mark("rows erased in place");
      }
      command.getSwaps().getSwapsList().forEach(this::swap);
      checkDurable(command.getSwaps().getWritten());
    } else if (command.hasEndUndo()) {
      undoableFrom = Math.max(undoableFrom, command.getEndUndo());
    } else if (command.hasExpire() && result.getPosition() > position()) {
      long before = command.getExpire().getBeforeMillis();
      long met = rowsAt(position()).values().stream().filter(row -> row.time() < before).count();
      sim.check(result.getReceipt().getRows() == met, "An expiry of %d rows gave %s", met, result);
      expire(
          result.getPosition(), before, rows -> rows.values().removeIf(row -> row.time() < before));
    } else if (command.hasExpire()) {
      expiryRepeatedAt = position();
    } else if (command.hasKeepMillis()) {
      long millis = command.getKeepMillis();
      keepers.applied(keepRule(millis));
      if (millis != keepMillis) {
        append(result.getPosition() + 1, _ -> {});
      }
      keepMillis = millis;
    } else if (command.getSkipTo() > position()) {
      sim.mark("positions skipped");
      steps.add(new Step(command.getSkipTo(), null));
    } else if (command.hasPinSnapshot() && pins.add(command.getPinSnapshot())) {
      sim.check(!isBehind(), "%s pinned a snapshot while it was behind", site.name);
      if (keepMillis > 0) {
        long early =
            command.getTimeMillis() - SimProcess.EPOCH.plusNanos(sim.nanos()).toEpochMilli();
        sim.check(
            early <= Nemesis.MAX_SKEW_MILLIS, "%s expired rows %d ms early", site.name, early);
        long before = command.getTimeMillis() - keepMillis;
        expire(result.getPosition(), before, new RuleExpiry(before));
      }
      pinnedSteps.put(command.getPinSnapshot(), List.copyOf(steps));
    }
  }

  static String keepRule(long millis) {
    return "The rule to keep " + millis + " ms";
  }

  private void swap(CatalogCommand.Swap swap) {
    swap.getInputsList().forEach(p -> listedFiles.remove(PieceName.of(p).file()));
    unspread.forEach(
        (bundle, partitions) -> {
          if (bundle.getPosition() <= swap.getSpreadThrough()) {
            partitions.clear(swap.getPartition());
          }
          if (partitions.isEmpty() && listedFiles.remove(PieceName.of(bundle).file())) {
            sim.mark("bundle spread");
          }
        });
  }

  /** The keys of the newest loads, undos among them. */
  List<String> newestKeys(int count) {
    return newest(count).stream().map(LoadReceipt::getKey).toList();
  }

  private List<LoadReceipt> newest(int count) {
    return receipts.values().stream()
        .sorted(Comparator.comparingLong(LoadReceipt::getPosition).reversed())
        .limit(count)
        .toList();
  }

  /** Whether an undo was possible at this position and at every later one. */
  boolean couldUndoSince(String key, long position) {
    long load = receipts.get(key).getPosition();
    return steps.stream()
        .filter(step -> step.position >= position)
        .allMatch(
            step ->
                canUndo(load, step.position)
                    && keepsGrounds(load, step.position, Grounds::possible));
  }

  private boolean canUndo(long load, long at) {
    var standing = new TreeMap<>(touched.subMap(load, false, at, true));
    for (LoadReceipt undo : newest(receipts.size())) {
      if (undo.getUndoes() > load && standing.remove(undo.getPosition()) != null) {
        standing.remove(undo.getUndoes());
      }
    }
    return load >= undoableFrom
        && receipts.values().stream()
            .noneMatch(undo -> undo.getUndoes() == load && standing.containsKey(undo.getPosition()))
        && standing.values().stream()
            .allMatch(later -> Collections.disjoint(later, touched.get(load)));
  }

  /**
   * Whether, after this undo, each load that stands has its grounds as they stood at its commit.
   */
  private boolean keepsGrounds(long undone, long at, Function<Grounds, Set<Long>> which) {
    long flipped = root(undone);
    LongPredicate willStand = load -> stands(load, at) != (load == flipped);
    return steps.stream()
        .noneMatch(
            step ->
                step.position <= at
                    && step.change instanceof Versioned versioned
                    && which.apply(versioned.grounds).stream()
                        .filter(ground -> ground == flipped || step.position == flipped)
                        .anyMatch(
                            ground ->
                                willStand.test(step.position)
                                    && willStand.test(ground) != stands(ground, step.position)));
  }

  private long root(long position) {
    return receipts.values().stream()
        .filter(undo -> undo.getPosition() == position && undo.getUndoes() > 0)
        .findAny()
        .map(undo -> root(undo.getUndoes()))
        .orElse(position);
  }

  private boolean stands(long load, long at) {
    long undos =
        receipts.values().stream()
            .filter(undo -> undo.getUndoes() > 0 && undo.getPosition() <= at)
            .filter(undo -> root(undo.getPosition()) == load)
            .count();
    return undos % 2 == 0;
  }

  private void undo(LoadReceipt receipt) {
    long load = receipt.getUndoes();
    sim.mark("undo");
    sim.check(
        canUndo(load, position()) && keepsGrounds(load, position(), Grounds::sure),
        "%s undid position %d, which it had to refuse",
        site.name,
        load);
    Map<RecordId, Row> now = rowsAt(position());
    Map<RecordId, Row> before = rowsAt(load - 1);
    expiries
        .tailMap(load)
        .values()
        .forEach(time -> before.values().removeIf(row -> row.time() < time));
    List<RecordId> ids =
        touched.get(load).stream()
            .filter(id -> now.containsKey(id) || before.containsKey(id))
            .sorted()
            .toList();
    sim.check(receipt.getRows() == ids.size(), "An undo of %d rows gave %s", ids.size(), receipt);
    touched.put(receipt.getPosition(), touched.get(load));
    Map<RecordId, Entry> takenBefore = takenAt(load - 1);
    Map<RecordId, Entry> taken = new HashMap<>();
    touched.get(load).forEach(id -> taken.put(id, takenBefore.get(id)));
    append(
        receipt.getPosition(),
        new Versioned(
            rows -> ids.forEach(id -> rows.compute(id, (_, _) -> before.get(id))),
            taken,
            Grounds.NONE));
  }

  private Map<RecordId, Entry> takenAt(long position) {
    Map<RecordId, Entry> taken = new HashMap<>();
    for (Step step : steps) {
      if (step.position <= position && step.change instanceof Versioned versioned) {
        taken.putAll(versioned.taken);
      }
    }
    return taken;
  }

  private void commitVersioned(LoadReceipt receipt) {
    long intent = positionAtIntent.get(receipt.getKey());
    List<Long> since =
        Stream.concat(Stream.of(intent), steps.stream().map(Step::position).filter(p -> p > intent))
            .toList();
    Map<RecordId, Entry> takenNow = takenAt(position());
    Map<RecordId, Entry> taken =
        versions.check(
            receipt,
            since.stream().map(at -> new State(rowsAt(at), takenAt(at))).toList(),
            since.stream().map(at -> new State(withoutRuleAfter(at), takenNow)).toList());
    loaders.applied(receipt.getKey());
    Grounds grounds = grounds(receipt.getKey(), taken.keySet(), intent);
    touched.put(receipt.getPosition(), taken.keySet());
    append(
        receipt.getPosition(),
        new Versioned(
            rows -> taken.forEach((id, entry) -> rows.compute(id, (_, _) -> entry.result())),
            taken,
            grounds));
  }

  private Grounds grounds(String key, Set<RecordId> taken, long intent) {
    Map<RecordId, Entry> lost = Maps.filterKeys(versions.offered(key), id -> !taken.contains(id));
    Map<RecordId, Entry> stamps = takenAt(position());
    Set<RecordId> ties =
        Sets.filter(lost.keySet(), id -> VersionBook.isTie(lost.get(id), stamps.get(id)));
    // The other ties differ only if the schema has changed.
    Set<RecordId> lostByHand =
        Sets.filter(ties, id -> !stamps.get(id).row().equals(lost.get(id).result()));
    var grounds = new Grounds(new HashSet<>(), new HashSet<>());
    for (LoadReceipt load : receipts.values()) {
      Set<RecordId> ids = touched.getOrDefault(load.getPosition(), Set.of());
      if (load.getUndoes() > 0 || Collections.disjoint(ids, lost.keySet())) {
        continue;
      }
      boolean sure =
          load.hasPassedOver()
              ? load.getPosition() <= intent
              : intent == position() && !Collections.disjoint(ids, lostByHand);
      if (sure) {
        grounds.sure.add(load.getPosition());
      }
      if (sure || intent != position() || !Collections.disjoint(ids, ties)) {
        grounds.possible.add(load.getPosition());
      }
    }
    return grounds;
  }

  /** No load gives way to the keep rule, which the next snapshot applies again. */
  private Map<RecordId, Row> withoutRuleAfter(long position) {
    return rows(
        steps.stream()
            .filter(step -> step.position <= position || !(step.change instanceof RuleExpiry))
            .toList(),
        Long.MAX_VALUE);
  }

  private void expire(long position, long before, Consumer<Map<RecordId, Row>> change) {
    expiries.put(position, before);
    sim.mark("expiry");
    append(position, change);
  }

  private void commit(CatalogCommand.Commit commit, LoadReceipt receipt) {
    String key = receipt.getKey();
    LoadReceipt first = receipts.putIfAbsent(key, receipt);
    if (first != null) {
      sim.mark("load committed twice");
      sim.check(first.equals(receipt), "%s was applied twice", key);
      return;
    }
    sim.note(key + " commits at position " + receipt.getPosition());
    checkDurable(commit.getWritten());
    if (receipt.getUndoes() > 0) {
      undo(receipt);
      return;
    }
    if (receipt.hasPassedOver()) {
      commitVersioned(receipt);
      return;
    }
    Change change = intended.get(key);
    sim.check(change != null, "%s committed, though it was bad or aborted", key);
    loaders.applied(key);
    Set<RecordId> ids = change.rows().stream().map(Row::id).collect(Collectors.toSet());
    if (preconditions.containsKey(key)) {
      sim.check(preconditions.get(key).test(ids), "%s overruled what its sender had not seen", key);
      sim.mark("late load taken");
    }
    touched.put(receipt.getPosition(), ids);
    for (PieceRef piece : commit.getWritten().getPiecesList()) {
      sim.mark(piece.getBundle() ? "bundle loaded" : "piece loaded");
      if (piece.getBundle()) {
        unspread.put(
            piece.toBuilder().setPosition(receipt.getPosition()).build(),
            BitSet.valueOf(piece.getSpans().toByteArray()));
      }
    }
    // A receipt's counts are exact unless another change overtook the load.
    if (positionAtIntent.get(key) == position()) {
      var stored = rowsAt(position());
      long met = change.rows().stream().map(Row::id).distinct().filter(stored::containsKey).count();
      sim.check(receipt.getReplaced() == met, "%s met %d stored rows: %s", key, met, receipt);
    }
    append(
        receipt.getPosition(),
        rows ->
            change
                .rows()
                .forEach(row -> rows.compute(row.id(), (_, _) -> change.deletion() ? null : row)));
  }

  private void append(long position, Consumer<Map<RecordId, Row>> step) {
    sim.check(position == position() + 1, "%s skipped to position %d", site.name, position);
    steps.add(new Step(position, step));
  }

  /** Committed pieces must survive a loss of power everywhere and of any one machine. */
  private void checkDurable(CatalogCommand.Written written) {
    int needed = Math.min(2, world.plan.nodes().get(site.number)) - (site.harmed ? 1 : 0);
    for (var piece : written.getPiecesList()) {
      String file = PieceName.of(piece).file();
      listedFiles.add(file);
      long copies = site.hosts.stream().filter(host -> host.disk.holdsDurably(file)).count();
      sim.check(
          copies >= needed, "%s committed %s with %d durable copies", site.name, file, copies);
    }
  }
}
