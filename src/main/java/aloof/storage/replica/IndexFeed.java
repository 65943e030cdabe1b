package aloof.storage.replica;

import aloof.chore.Night;
import aloof.chore.Stage;
import aloof.index.store.IndexedNode;
import aloof.index.store.Shard;
import aloof.model.Schema;
import aloof.solve.bank.Machines;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.Placement;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells the indexer what its node holds and does. */
public final class IndexFeed implements IndexedNode {
  /** A node that stores this much within this time is being loaded, and for as long after. */
  private static final long LOAD_BYTES = 1 << 20;

  private static final Duration LOAD_TIME = Duration.ofSeconds(3);

  /**
   * While a load is open, a lull this long is its check, or the bank waiting for its slowest
   * machine. An index that was built then would be overgrown at once.
   */
  private static final Duration LULL = Duration.ofMinutes(3);

  private final String self;

  private final PieceStore store;
  private final SliceCache slices;
  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final NodeHoldings holdings;
  private final Night night;
  private final Scheduler scheduler;
  private final Memo<Set<String>> names = new Memo<>();
  private final Memo<Map<String, BitSet>> erased = new Memo<>();
  private long countedBytes;
  private long countedAt;
  private long loadedAt;

  public IndexFeed(
      String self,
      PieceStore store,
      SliceCache slices,
      CatalogCache follower,
      PieceFetcher fetcher,
      NodeHoldings holdings,
      Night night,
      Scheduler scheduler) {
    this.self = self;

    this.store = store;
    this.slices = slices;
    this.follower = follower;
    this.fetcher = fetcher;
    this.holdings = holdings;
    this.night = night;
    this.scheduler = scheduler;
    countedAt = scheduler.nanos();
    loadedAt = countedAt - LULL.toNanos();
  }

  /** Together those for which it is the first choice, then groups for which it is the second. */
  @Override
  public List<List<Integer>> shards() {
    Placement placement = follower.current(List.of()).placement();
    return Stream.concat(
            Stream.of(ranking(placement, 0)),
            Machines.byCopies(ranking(placement, 1), placement::holders).stream())
        .filter(partitions -> !partitions.isEmpty())
        .toList();
  }

  private List<Integer> ranking(Placement placement, int rank) {
    return placement.partitionsOf(self).stream()
        .filter(
            p -> rank < placement.copies() && placement.holders(p).get(rank).getName().equals(self))
        .toList();
  }

  @Override
  public long revision(List<Integer> partitions) {
    CatalogView view = follower.current(partitions);
    return view.head().getPosition()
        + view.head().getSchemas().getInForce().getVersion()
        + partitions.stream().mapToLong(p -> view.partition(p).getRevision()).sum();
  }

  @Override
  public Schema schema() {
    return BankSchemas.inForce(follower.current(List.of()).head());
  }

  /** Fetching what is missing is left to the repair, which keeps to its pace. */
  @Override
  public Optional<Shard> newest(List<Integer> partitions) {
    // Other machines may spread and delete a bundle that this one's view still lists.
    return follower.retrying(
        follower.current(partitions), partitions, view -> newest(view, partitions, true));
  }

  /** Only where it answers for the partition does the node know the dead rows anyway. */
  @Override
  public Optional<Shard> listed(int partition) {
    List<Integer> partitions = List.of(partition);
    boolean leads = follower.ledBy(self).contains(partition);
    return follower.retrying(
        follower.current(partitions), partitions, view -> newest(view, partitions, leads));
  }

  private Optional<Shard> newest(CatalogView view, List<Integer> partitions, boolean joined) {
    long position = view.head().getPosition();
    if (partitions.stream().anyMatch(p -> !fetcher.missing(view.pieces(p, position)).isEmpty())) {
      return Optional.empty();
    }
    // So many are about to be spread, which brings their rows here anyway.
    if (slices.missing(view, partitions, position).size() >= SpreadTimer.ENOUGH_BUNDLES) {
      return Optional.empty();
    }
    Schema schema = BankSchemas.inForce(view.head());
    var fit = new SchemaFit(schema);
    List<SchemaFit.Stored> pieces =
        joined
            ? holdings.read(view, position, partitions)
            : holdings.readUnjoined(view, partitions.getFirst());
    return fit.fits(pieces)
        ? Optional.of(new Shard(partitions, position, fit.view(pieces), schema))
        : Optional.empty();
  }

  @Override
  public Set<String> pieces() {
    List<String> sliced = slices.names().toList();
    return names.get(
        List.of(store.changes(), sliced),
        () ->
            Stream.concat(store.names().stream().map(PieceName::toString), sliced.stream())
                .collect(Collectors.toSet()));
  }

  @Override
  public Map<String, BitSet> erased() {
    return erased.get(store.changes(), store::erased);
  }

  @Override
  public boolean hasSlices(List<Integer> partitions) {
    CatalogView view = follower.current(partitions);
    return partitions.stream().anyMatch(p -> !view.bundles(p, Long.MAX_VALUE).isEmpty());
  }

  @Override
  public Stage stage() {
    return night.stage();
  }

  @Override
  public synchronized boolean isLoading() {
    long stored = store.storedBytes() + slices.receivedBytes();
    boolean much = stored - countedBytes >= LOAD_BYTES;
    if (much || scheduler.nanos() - countedAt > LOAD_TIME.toNanos()) {
      loadedAt = much ? scheduler.nanos() : loadedAt;
      countedBytes = stored;
      countedAt = scheduler.nanos();
    }
    boolean open =
        follower.view().head().getOpenTicketsList().stream()
            .anyMatch(ticket -> !ticket.getKey().isEmpty());
    return scheduler.nanos() - loadedAt <= (open ? LULL : LOAD_TIME).toNanos();
  }
}
