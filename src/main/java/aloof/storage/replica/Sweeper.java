package aloof.storage.replica;

import aloof.chore.Deadline;
import aloof.chore.Night;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.HeldPieces;
import aloof.proto.PieceRef;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The only class that destroys data: the pieces and rows that the catalog is done with, and spare
 * copies.
 */
public final class Sweeper {
  /** A copy that was fetched for a run stays this long after its last use. */
  private static final Duration SPARE_LIFE = Duration.ofMinutes(10);

  /** A run that loses a piece starts its work on this node again, so it gets this long to end. */
  private static final Duration RELEASE_DELAY = Duration.ofMinutes(5);

  private final String self;
  private final PieceStore store;
  private final CatalogCache follower;
  private final NodeHoldings holdings;
  private final BankCaller peers;
  private final Throttle pace;
  private final Deadline releases;
  private final SerialQueue sweeps;
  private final Memo<Map<Integer, List<PieceName>>> grouped = new Memo<>();
  private final Memo<Boolean> allListed = new Memo<>();
  private final Memo<List<PieceRef>> unwiped = new Memo<>();

  public Sweeper(
      String self,
      PieceStore store,
      CatalogCache follower,
      NodeHoldings holdings,
      BankCaller peers,
      Throttle pace,
      Night night,
      Scheduler scheduler) {
    this.self = self;
    this.store = store;
    this.follower = follower;
    this.holdings = holdings;
    this.peers = peers;
    this.pace = pace;
    this.releases = night.deadline(RELEASE_DELAY);
    this.sweeps = new SerialQueue(scheduler);
  }

  /**
   * Deletes the pieces of aborted loads, and those that a compaction has replaced, and wipes erased
   * rows.
   */
  public void sweep() {
    sweeps.take(
        () -> {
          dropUnlisted();
          boolean due = store.lingers() || !unwiped(follower::current).isEmpty();
          if (!due || releases.admits()) {
            store.release();
            wipe();
            releases.reset();
          }
          return this;
        });
  }

  /** Frees all the space that it can, now, whatever that costs a run. */
  public void reclaim() {
    follower.latest(List.of());
    sweeps.take(
        () -> {
          dropUnlisted();
          store.release();
          return this;
        });
  }

  /** Wipes the erased rows now, whatever that costs a run. */
  public void erase() {
    sweeps.take(
        () -> {
          wipe();
          return this;
        });
  }

  private void wipe() {
    try {
      store.finishWipes();
      // Rows that a lost history has erased may be live in the present one.
      if (!unwiped(follower::current).isEmpty()) {
        store.wipe(unwiped(follower::latest));
        store.release();
      }
    } catch (IOException e) {
      throw new Unavailable("Rows can't be erased: " + e.getMessage(), e);
    }
  }

  private List<PieceRef> unwiped(Function<Set<Integer>, CatalogView> views) {
    Set<Integer> partitions = filesByPartition().keySet();
    CatalogView view = views.apply(partitions);
    return unwiped.get(
        List.of(store.changes(), view, partitions),
        () ->
            store.unwiped(
                partitions.stream()
                    .flatMap(p -> view.partition(p).getPiecesList().stream())
                    .toList()));
  }

  private void dropUnlisted() {
    Map<Integer, List<PieceName>> files = filesByPartition();
    CatalogView view = follower.current(files.keySet());
    // The view may be of a lost history, whose tickets say nothing of the present one's.
    if (!allListed.get(List.of(view, files), () -> unlisted(files, view).isEmpty())) {
      delete(unlisted(files, follower.latest(files.keySet())), () -> true);
    }
  }

  private static List<PieceName> unlisted(Map<Integer, List<PieceName>> files, CatalogView view) {
    List<PieceName> unlisted = new ArrayList<>();
    files.forEach(
        (partition, names) -> {
          Set<PieceName> listed =
              view.partition(partition).getPiecesList().stream()
                  .map(PieceName::of)
                  .collect(Collectors.toSet());
          names.stream()
              .filter(name -> !listed.contains(name) && view.ended(name.ticket()))
              .forEach(unlisted::add);
        });
    return unlisted;
  }

  /** Deletes copies of other machines' partitions, once each holder has verified its own. */
  public void dropSpares() {
    Map<Integer, List<PieceName>> files = filesByPartition();
    CatalogView view = follower.current(files.keySet());
    Placement placement = view.placement();
    boolean retired =
        placement.machine(self).filter(m -> m.getState() == BankMachine.State.RETIRED).isPresent();
    for (var partition : files.entrySet()) {
      int p = partition.getKey();
      if (placement.holds(self, p)
          || (!retired && holdings.readWithin(p, SPARE_LIFE.toNanos()))
          || placement.holders(p).stream().anyMatch(m -> follower.down().contains(m.getName()))) {
        continue;
      }
      holdings.forget(p);
      Set<PieceName> here = new HashSet<>(partition.getValue());
      List<PieceRef> spares =
          view.partition(p).getPiecesList().stream()
              .filter(piece -> here.contains(PieceName.of(piece)))
              .toList();
      for (List<PieceRef> batch : PieceLists.batches(spares)) {
        List<PieceRef> safe = heldByAll(placement, batch);
        delete(
            safe.stream().map(PieceName::of).toList(),
            () -> follower.view().placement().epoch() == placement.epoch());
        if (safe.size() < batch.size()) {
          break; // The holders are still fetching.
        }
      }
    }
  }

  /**
   * Only a holder that knows the same layout counts. Otherwise two machines could each delete their
   * copy on the strength of the other's.
   */
  private List<PieceRef> heldByAll(Placement placement, List<PieceRef> batch) {
    pace.spend(PieceLists.bytes(batch));
    List<PieceRef> safe = new ArrayList<>(batch);
    for (BankMachine holder : placement.holders(batch.getFirst().getPartition())) {
      HeldPieces held =
          peers.call(
              holder.getAddress(),
              BankCalls.HELD,
              PieceLists.refs(safe),
              BankCalls.TRANSFER_TIMEOUT);
      safe.retainAll(held.getLayoutEpoch() == placement.epoch() ? held.getPiecesList() : List.of());
    }
    return safe;
  }

  /** Files that name a partition this bank doesn't have are not ours to judge. */
  private Map<Integer, List<PieceName>> filesByPartition() {
    int partitions = follower.current(List.of()).placement().partitions();
    return grouped.get(
        List.of(store.changes(), partitions),
        () ->
            store.names().stream()
                .filter(name -> name.partition() < partitions)
                .collect(
                    Collectors.groupingBy(
                        PieceName::partition, TreeMap::new, Collectors.toList())));
  }

  private void delete(List<PieceName> names, BooleanSupplier condition) {
    if (names.isEmpty()) {
      return;
    }

    try {
      for (PieceName name : names) {
        store.deleteIf(name, condition);
      }
      store.syncNames();
    } catch (IOException e) {
      throw new Unavailable("A piece can't be deleted: " + e.getMessage(), e);
    }
  }
}
