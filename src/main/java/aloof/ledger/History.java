package aloof.ledger;

import aloof.model.Entry;
import aloof.proto.HistoryPage;
import aloof.proto.PackedList;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs, snapshots and committed lists. The ledger holds the original and each bank a copy. Every
 * change raises the revision, so a copy catches up by taking the pages after its own. Thread-safe.
 */
public final class History {
  private final NavigableMap<Long, RunRecord> runs = new TreeMap<>();
  private final NavigableMap<Long, RunRecord> running = new TreeMap<>();
  private final NavigableMap<Long, SnapshotRecord> snapshots = new TreeMap<>();
  private final NavigableMap<Long, SnapshotRecord> kept = new TreeMap<>();
  private final NavigableMap<Long, Message> byRevision = new TreeMap<>();

  /** Serialized, because years of lists stay in memory. Equal lists are held once. */
  private final Map<String, ByteString> lists = new HashMap<>();

  private @Nullable RunRecord latestCommitted;
  private long ledgerId;
  private long revision;

  /** A question without an audit's suspects, which only a running run's record holds. */
  public static Question brief(Question question) {
    return question.hasAudit()
        ? question.toBuilder().setAudit(question.getAudit().toBuilder().clearSuspects()).build()
        : question;
  }

  /** 0 until the ledger is founded. */
  public synchronized long ledgerId() {
    return ledgerId;
  }

  public synchronized long revision() {
    return revision;
  }

  public synchronized Optional<RunRecord> run(long run) {
    return Optional.ofNullable(runs.get(run));
  }

  /** Newest first. */
  public synchronized List<RunRecord> runs(int limit) {
    return runs.descendingMap().values().stream().limit(limit).toList();
  }

  /** Oldest first. */
  public synchronized List<RunRecord> running() {
    return List.copyOf(running.values());
  }

  public synchronized boolean isRunning(long run) {
    return running.containsKey(run);
  }

  /** The run that was committed last. */
  public synchronized Optional<RunRecord> latestCommitted() {
    return Optional.ofNullable(latestCommitted);
  }

  /** The run that ended last, with a list or without. Audits don't count. */
  public synchronized Optional<RunRecord> lastEnded() {
    for (Message change : byRevision.descendingMap().values()) {
      if (change instanceof RunRecord run
          && run.getStatus() != RunRecord.Status.RUNNING
          && !run.getQuestion().hasAudit()) {
        return Optional.of(run);
      }
    }
    return Optional.empty();
  }

  /** Empty unless the run is committed. */
  public List<Entry> list(RunRecord run) {
    return Stored.unpack(packedList(run));
  }

  public PackedList packedList(RunRecord run) {
    return Stored.parse(PackedList.parser(), storedList(run));
  }

  private synchronized ByteString storedList(RunRecord run) {
    return lists.getOrDefault(run.getDigest(), ByteString.EMPTY);
  }

  public synchronized Optional<SnapshotRecord> snapshot(long version) {
    return Optional.ofNullable(snapshots.get(version));
  }

  /** Newest first. */
  public synchronized List<SnapshotRecord> snapshots(int limit) {
    return snapshots.descendingMap().values().stream().limit(limit).toList();
  }

  /** The snapshots that are being cut, or that are ready, oldest first. */
  public synchronized List<SnapshotRecord> kept(SnapshotRecord.State state) {
    return kept.values().stream().filter(snapshot -> snapshot.getState() == state).toList();
  }

  /** Whether the snapshot is known to be abandoned or retired. */
  public synchronized boolean isGone(long version) {
    return snapshots.containsKey(version) && !kept.containsKey(version);
  }

  /** The changes after a revision, ending with the one that passes {@code maxBytes}. */
  public synchronized HistoryPage page(long after, long maxBytes) {
    HistoryPage.Builder page =
        HistoryPage.newBuilder().setLedgerId(ledgerId).setAfter(after).setRevision(after);
    Set<String> digests = new HashSet<>();
    long bytes = 0;
    for (var change : byRevision.tailMap(after, false).entrySet()) {
      if (bytes > maxBytes) {
        break;
      }
      page.setRevision(change.getKey());
      bytes += change.getValue().getSerializedSize();
      if (change.getValue() instanceof RunRecord run) {
        page.addRuns(run);
        if (!run.getDigest().isEmpty() && digests.add(run.getDigest())) {
          page.addListsBuilder().setDigest(run.getDigest()).setPacked(storedList(run));
          bytes += storedList(run).size();
        }
      } else {
        page.addSnapshots((SnapshotRecord) change.getValue());
      }
    }
    return page.build();
  }

  // The rest is for the state machine that owns this history.

  public synchronized void found(long id) {
    ledgerId = id;
  }

  public synchronized void change(RunRecord.Builder run) {
    put(run.setRevision(++revision).build());
  }

  public synchronized void change(SnapshotRecord.Builder snapshot) {
    put(snapshot.setRevision(++revision).build());
  }

  public synchronized void commit(RunRecord.Builder run, PackedList list) {
    lists.putIfAbsent(run.getDigest(), list.toByteString());
    change(run);
  }

  /** Takes a page, unless it is old news or would leave a gap. */
  public synchronized void merge(HistoryPage page) {
    if (page.getAfter() > revision || page.getRevision() < revision) {
      return;
    }
    ledgerId = page.getLedgerId();
    page.getListsList().forEach(list -> lists.putIfAbsent(list.getDigest(), list.getPacked()));
    page.getRunsList().forEach(this::put);
    page.getSnapshotsList().forEach(this::put);
    revision = page.getRevision();
  }

  public synchronized void replace(HistoryPage whole) {
    Stream.of(runs, running, snapshots, kept, byRevision, lists).forEach(Map::clear);
    latestCommitted = null;
    revision = 0;
    merge(whole);
  }

  private void put(RunRecord run) {
    long id = run.getQuestion().getRun();
    RunRecord old = runs.put(id, run);
    if (old != null) {
      byRevision.remove(old.getRevision());
    }
    byRevision.put(run.getRevision(), run);
    if (run.getStatus() == RunRecord.Status.RUNNING) {
      running.put(id, run);
    } else {
      running.remove(id);
    }
    if (run.getStatus() == RunRecord.Status.COMMITTED
        && (latestCommitted == null || latestCommitted.getRevision() < run.getRevision())) {
      latestCommitted = run;
    }
  }

  private void put(SnapshotRecord snapshot) {
    SnapshotRecord old = snapshots.put(snapshot.getVersion(), snapshot);
    if (old != null) {
      byRevision.remove(old.getRevision());
    }
    byRevision.put(snapshot.getRevision(), snapshot);
    switch (snapshot.getState()) {
      case CUTTING, READY -> kept.put(snapshot.getVersion(), snapshot);
      default -> kept.remove(snapshot.getVersion());
    }
  }
}
