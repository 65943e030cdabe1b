package aloof.history;

import aloof.gateway.ConsortiumClient;
import aloof.ledger.RunJson;
import aloof.ledger.RunResult;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.SnapshotRecord;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What the clients of one check share: the cluster, the history and the snapshots they know. */
final class Session {
  /** The most runs or snapshots that the ledger lists at once. */
  static final int MOST_LISTED = 10_000;

  final ClusterFolder cluster;
  final Recorder history;
  final ConsortiumClient ledger;
  final Event.Setup setup;

  /** Ready, and not yet picked for retirement. */
  final NavigableSet<Long> snapshots = new ConcurrentSkipListSet<>();

  private final Set<Long> everPinned = ConcurrentHashMap.newKeySet();
  private final AtomicLong keys = new AtomicLong();
  private final long startedAt;

  Session(ClusterFolder cluster, Recorder history) {
    this.cluster = cluster;
    this.history = history;
    startedAt = history.now();
    ledger = new ConsortiumClient(cluster.operator(), cluster.coordinators(), cluster.scheduler());
    List<SnapshotRecord> newest = ledger.withPatience(Waits.PATIENCE).snapshots(1);
    setup =
        new Event.Setup(
            cluster.banks(),
            cluster.schema().scales(),
            cluster.schema().textIds(),
            newest.isEmpty() ? 0 : newest.getFirst().getVersion());
    history.add(setup);
  }

  BankClient bank(String bank) {
    return new BankClient(cluster.gateways(bank), cluster.bank(bank), cluster.scheduler());
  }

  String newKey(String kind) {
    return kind + keys.incrementAndGet() + "-" + Long.toString(startedAt, Character.MAX_RADIX);
  }

  /** Makes a request once. If it fails, that is recorded and the result is empty. */
  <T> Optional<T> attempt(String key, Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (Refusal | Unavailable e) {
      history.add(new Event.Failure(history.now(), key, e instanceof Refusal, e.getMessage()));
      return Optional.empty();
    }
  }

  /** Makes a request that nothing stands in the way of, and records it as stuck if it must. */
  void insist(String what, Runnable request) {
    boolean done =
        Waits.until(
            Waits.PATIENCE,
            () -> {
              request.run();
              return true;
            });
    if (!done) {
      history.add(new Event.Stuck(history.now(), what));
    }
  }

  Run show(String key, RunResult result) {
    return show(key, "ledger", RunJson.text(RunJson.of(result)));
  }

  Run show(String key, String source, String json) {
    Run run = History.JSON.readValue(json, Run.class);
    history.add(new Event.Shown(history.now(), key, source, run));
    return run;
  }

  /** Records a snapshot if all banks have pinned it, be it retired since or not. */
  void pinned(SnapshotRecord snapshot) {
    if (snapshot.getPositionsCount() == 0 || snapshot.getVersion() <= setup.earlierSnapshots()) {
      return;
    }
    Map<String, Long> positions = new TreeMap<>();
    for (int i = 0; i < snapshot.getPositionsCount(); i++) {
      positions.put(snapshot.getBanks(i), snapshot.getPositions(i));
    }
    String key = snapshot.getKey().isEmpty() ? null : snapshot.getKey();
    history.add(new Event.Pinned(history.now(), key, snapshot.getVersion(), positions));
    if (everPinned.add(snapshot.getVersion())) {
      snapshots.add(snapshot.getVersion());
    }
  }

  /** Records the recent snapshots that no client has seen yet. */
  void learnSnapshots(ConsortiumClient client) {
    client.snapshots(10).stream()
        .filter(snapshot -> !everPinned.contains(snapshot.getVersion()))
        .forEach(this::pinned);
  }
}
