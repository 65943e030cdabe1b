package aloof.storage.replica;

import aloof.chore.Deadline;
import aloof.chore.Night;
import aloof.model.Unavailable;
import aloof.proto.NodeReport;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.LongConsumer;

/** Keeps a node's copies complete and sound: it finds damage, and fetches what is missing. */
public final class Repairer {
  private static final long SCRUB_NANOS_PER_BYTE = 125;
  private static final long SCRUB_LEAST_BYTES = 4096;
  private static final Duration SCRUB_LEAST_SLEEP = Duration.ofMillis(100);
  private static final Duration SCRUB_POLL = Duration.ofSeconds(3);
  private static final Duration THIRD_COPY_DELAY = Duration.ofMinutes(2);
  private static final Duration SCRUB_DELAY = Duration.ofMinutes(15);

  /** A silent run is given up early, since damage stays hidden meanwhile. */
  private static final Duration SCRUB_SILENT_RUN = Duration.ofMinutes(1);

  private final String self;
  private final PieceStore store;
  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final Throttle pace;
  private final Deadline scrubs;
  private final ThirdCopies thirds;
  private final Scheduler scheduler;
  private final Memo<NodeReport> inventory = new Memo<>();
  private final Memo<List<PieceRef>> absent = new Memo<>();
  private volatile boolean cannotStore;

  public Repairer(
      String self,
      PieceStore store,
      CatalogCache follower,
      PieceFetcher fetcher,
      Throttle pace,
      Night night,
      Scheduler scheduler) {
    this.self = self;
    this.store = store;
    this.follower = follower;
    this.fetcher = fetcher;
    this.pace = pace;
    thirds = new ThirdCopies(self, night.deadline(THIRD_COPY_DELAY));
    scrubs = new Deadline(() -> night.stage(SCRUB_SILENT_RUN), SCRUB_DELAY, scheduler);
    this.scheduler = scheduler;
  }

  /** Fetches what this node should hold and doesn't. */
  public void restore(LongConsumer pacing) {
    restore(pacing, false);
  }

  /**
   * @param all also a night's {@link ThirdCopies}
   */
  private void restore(LongConsumer pacing, boolean all) {
    List<Integer> own = follower.current(List.of()).placement().partitionsOf(self);
    fetcher.misses.sweep();
    Unavailable failure = null;
    boolean refused = false;
    List<String> down = follower.down();
    for (int partition : own) {
      CatalogView view = follower.current(own);
      if (inventory(view).getMissing() == 0) {
        thirds.noteWhole(view, down);
        break;
      }
      Set<PieceName> waiting = all ? Set.of() : thirds.mayWait(absent(view, own), view, down);
      if (waiting.size() == inventory(view).getMissing()) {
        break;
      }
      // Oldest first, because a run that needs the same partition fetches from the other end.
      List<PieceRef> missing =
          fetcher.missing(view.partition(partition).getPiecesList()).stream()
              .filter(piece -> !waiting.contains(PieceName.of(piece)))
              .toList();
      for (List<PieceRef> batch : PieceLists.batches(missing)) {
        try {
          fetcher.fetch(view, batch, pacing);
        } catch (Unavailable e) {
          failure = e;
          refused |= e instanceof PieceFetcher.CannotStore;
          if (refused) {
            cannotStore = true;
          }
        }
      }
    }
    cannotStore = refused;
    if (failure != null) {
      throw failure;
    }
    restoreOthers();
  }

  /** A damaged file is not among them, since it may have been one of only two copies. */
  private List<PieceRef> absent(CatalogView view, List<Integer> own) {
    return absent.get(
        List.of(store.changes(), view, own),
        () -> {
          Set<PieceName> files = Set.copyOf(store.names());
          return own.stream()
              .flatMap(partition -> view.partition(partition).getPiecesList().stream())
              .filter(piece -> !files.contains(PieceName.of(piece)))
              .toList();
        });
  }

  /**
   * Replaces damaged files that this node is not listed for: a spare copy, and an open load's
   * piece, which the load counts as stored. One that no machine has sound waits for its deletion,
   * or for the load's resumption.
   */
  private void restoreOthers() {
    for (PieceName name : store.damagedNames()) {
      if (name.partition() < follower.view().placement().partitions()) {
        CatalogView view = follower.current(List.of(name.partition()));
        Optional<PieceRef> listed = listed(view, name);
        if (!view.ended(name.ticket()) || listed.isPresent()) {
          try {
            fetcher.fetch(view, List.of(listed.orElse(name.toRef())), _ -> {});
          } catch (Unavailable _) {
            // No holder's copy is at stake, so a scrub doesn't fail for it.
          }
        }
      }
    }
  }

  private static Optional<PieceRef> listed(CatalogView view, PieceName name) {
    return view.partition(name.partition()).getPiecesList().stream()
        .filter(piece -> PieceName.of(piece).equals(name))
        .findFirst();
  }

  /** Replaces the damaged files that may hold erased rows, since those can't be wiped, or fails. */
  public void replaceUnerased() {
    for (PieceName name : store.damagedNames()) {
      if (name.partition() < follower.view().placement().partitions()) {
        CatalogView view = follower.latest(List.of(name.partition()));
        try {
          listed(view, name)
              .filter(piece -> !piece.getErased().isEmpty())
              .ifPresent(piece -> fetcher.fetch(view, List.of(piece), _ -> {}));
        } catch (Unavailable e) {
          throw new Unavailable(
              "The damaged %s on %s may still hold erased rows. %s"
                  .formatted(name.file(), self, e.getMessage()),
              e);
        }
      }
    }
  }

  /** Reads every file at 8 MB/s between nights, then rests for ten times as long. */
  public void scrubSlowly() {
    long allBytes = 0;
    long owedNanos = 0;
    for (PieceName name : store.names()) {
      while (!scrubs.admits()) {
        scheduler.sleep(SCRUB_POLL);
      }
      scrubs.caughtUp();
      long bytes = Math.max(SCRUB_LEAST_BYTES, store.scrub(name));
      pace.spend(bytes);
      allBytes += bytes;
      owedNanos += bytes * SCRUB_NANOS_PER_BYTE;
      if (owedNanos > SCRUB_LEAST_SLEEP.toNanos()) {
        scheduler.sleep(Duration.ofNanos(owedNanos));
        owedNanos = 0;
      }
    }
    scheduler.sleep(Duration.ofNanos(10 * allBytes * SCRUB_NANOS_PER_BYTE));
  }

  /** The report counts only the repairs made during this call. */
  public NodeReport scrubNow() {
    long before = store.repairedCount();
    store.names().forEach(store::scrub);
    follower.latest(List.of());
    fetcher.misses.forgetAll();
    return follower.withView(
        0,
        List.of(),
        _ -> {
          lookForPutBackFiles();
          restore(_ -> {}, true);
          return report().toBuilder().setRepaired(store.repairedCount() - before).build();
        });
  }

  private void lookForPutBackFiles() {
    List<Integer> own = follower.view().placement().partitionsOf(self);
    CatalogView view = follower.current(own);
    for (int partition : own) {
      fetcher.missing(view.partition(partition).getPiecesList()).stream()
          .map(PieceName::of)
          .forEach(store::lookFor);
    }
  }

  /** Never blocks on another machine. */
  public NodeReport report() {
    return inventory(follower.view()).toBuilder()
        .setFreeBytes(store.freeBytes())
        .setCannotStore(cannotStore)
        .build();
  }

  private NodeReport inventory(CatalogView view) {
    return inventory.get(List.of(store.changes(), view), () -> count(view));
  }

  private NodeReport count(CatalogView view) {
    var report =
        NodeReport.newBuilder()
            .setRevision(view.head().getRevision())
            .setHistory(view.head().getHistory())
            .setDamaged(store.damagedCount())
            .setRepaired(store.repairedCount());
    SortedSet<Integer> stored = store.partitions();
    for (PartitionPieces partition : view.partitions().values()) {
      boolean holder = view.placement().holds(self, partition.getPartition());
      // A member knows every partition of its bank, and reports at each heartbeat.
      if (!stored.remove(partition.getPartition()) && !holder) {
        continue;
      }
      List<PieceRef> all = partition.getPiecesList();
      List<PieceRef> missing = fetcher.missing(all);
      report
          .setPieces(report.getPieces() + all.size() - missing.size())
          .setBytes(report.getBytes() + PieceLists.bytes(all) - PieceLists.bytes(missing));
      if (holder) {
        report.setMissing(report.getMissing() + missing.size());
      }
      report
          .addPartitionsBuilder()
          .setPartition(partition.getPartition())
          .addAllLacking(Lists.transform(missing, PieceLists::fingerprint));
    }
    stored.forEach(
        partition -> report.addPartitionsBuilder().setPartition(partition).setUnread(true));
    return report.build();
  }
}
