package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.BundleSlice;
import aloof.proto.BundleSlices;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.SliceQuery;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.Bundle;
import aloof.storage.piece.Damage;
import aloof.storage.piece.Packing;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The slices of bundles that a node has needed, on its heap. Most come with their load's check. The
 * bundles are the truth, so any other slice is fetched from a machine that keeps its bundle.
 */
public final class SliceCache {
  /** How long a slice waits for its load's commit. */
  private static final Duration UNLISTED_LIFE = Duration.ofMinutes(2);

  /** Room for a peak day's load of one machine. */
  private static final long MOST_PACKED_BYTES = 128 << 20;

  /** A bundle as it arrived. */
  private record Packed(PieceFile file, long arrivedAt) {}

  private record Key(PieceName bundle, int partition) {}

  private record Entry(PieceRef ref, Piece piece, long arrivedAt) {}

  private final PieceStore store;
  private final CatalogCache follower;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final SerialQueue fetches;
  private final AtomicLong receivedBytes = new AtomicLong();
  private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
  private final Map<PieceName, Packed> unchecked = new ConcurrentHashMap<>();

  public SliceCache(
      PieceStore store, CatalogCache follower, BankCaller peers, Scheduler scheduler) {
    this.store = store;
    this.follower = follower;
    this.peers = peers;
    this.scheduler = scheduler;
    this.fetches = new SerialQueue(scheduler);
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.SLICES, (_, query) -> cut(query));
  }

  /** From those of the bundles that this node has sound, in their order, until it is full. */
  private BundleSlices cut(SliceQuery query) {
    Set<Integer> partitions = Set.copyOf(query.getPartitionsList());
    List<BundleSlice> reply = new ArrayList<>();
    for (PieceRef bundle : query.getBundlesList()) {
      if (isFull(reply)) {
        break;
      }
      try {
        reply.addAll(cut(bundle, partitions::contains));
      } catch (Damage _) {
        // The caller asks the next machine.
      }
    }
    return BundleSlices.newBuilder().addAllSlices(reply).build();
  }

  private static boolean isFull(List<BundleSlice> reply) {
    return reply.stream().mapToLong(BundleSlice::getSerializedSize).sum() >= PieceBuilder.MAX_BYTES;
  }

  /** Keeps a bundle that was just stored, so that its check need not read it again. */
  void expectCheck(PieceFile bundle) {
    long kept = unchecked.values().stream().mapToLong(each -> each.file().getBytes().size()).sum();
    if (kept + bundle.getBytes().size() <= MOST_PACKED_BYTES) {
      unchecked.put(PieceName.of(bundle.getRef()), new Packed(bundle, scheduler.nanos()));
    }
  }

  /** All of a stored bundle's slices, packed for their way. */
  List<BundleSlice> cutForCheck(PieceRef bundle) {
    Packed arrived = unchecked.remove(PieceName.of(bundle));
    return arrived == null ? cut(bundle, _ -> true) : packed(bundle, Bundle.slices(arrived.file()));
  }

  private List<BundleSlice> cut(PieceRef bundle, IntPredicate partitions) {
    return packed(bundle, store.slices(PieceName.of(bundle), partitions));
  }

  private static List<BundleSlice> packed(PieceRef bundle, List<PieceFile> slices) {
    return slices.stream()
        .map(file -> BundleSlice.newBuilder().setBundle(bundle).setFile(Packing.pack(file)).build())
        .toList();
  }

  /** Verifies and keeps a slice. */
  Piece add(BundleSlice slice) {
    PieceFile file = PieceLists.detached(slice.getFile());
    PieceRef ref = file.getRef();
    receivedBytes.addAndGet(ref.getBytes());
    var fresh = new Entry(ref, Piece.of(file), scheduler.nanos());
    var key = new Key(PieceName.of(PieceLists.detached(slice.getBundle())), ref.getPartition());
    return entries.computeIfAbsent(key, _ -> fresh).piece();
  }

  /** The slices of a partition that a position sees. {@link #ensure} comes first. */
  List<ListedPiece> open(CatalogView view, int partition, long position) {
    List<ListedPiece> slices = new ArrayList<>();
    for (PieceRef bundle : view.bundles(partition, position)) {
      Entry entry = entries.get(new Key(PieceName.of(bundle), partition));
      if (entry == null) {
        throw PieceFetcher.lost(bundle);
      }
      slices.add(
          new ListedPiece(
              entry.ref().toBuilder()
                  .setPosition(bundle.getPosition())
                  .setColumns(bundle.getColumns())
                  .build(),
              entry.piece(),
              true));
    }
    return slices;
  }

  /** The bundles of which a slice that these partitions need is not here. */
  List<PieceRef> missing(CatalogView view, Collection<Integer> partitions, long position) {
    return partitions.stream()
        .flatMap(
            p ->
                view.bundles(p, position).stream()
                    .filter(b -> !entries.containsKey(new Key(PieceName.of(b), p))))
        .distinct()
        .toList();
  }

  /** Fetches what is {@link #missing}, as far as any machine has it. */
  void ensure(String self, CatalogView view, List<Integer> partitions, long position) {
    if (!missing(view, partitions, position).isEmpty()) {
      // In turn, since the checks of many loads want the same slices.
      fetches.take(() -> fetch(self, view, partitions, position));
    }
  }

  /**
   * After a restart of all, every machine refuses this call until the bank has its link, and takes
   * seconds over each refusal. So a node asks the others only once it would itself answer.
   */
  private void requireAnswer(BankMachine self) {
    var nothing = SliceQuery.getDefaultInstance();
    var _ = peers.call(self.getAddress(), BankCalls.SLICES, nothing, BankCalls.TRANSFER_TIMEOUT);
  }

  /**
   * Asks each bundle's best holder, all at once, then the next best for the rest. A late one is
   * waited for only once all holders have been asked, since a run may be waiting. What is left is
   * asked of each machine once, since going down each bundle's own order costs a bank's square.
   */
  private boolean fetch(String self, CatalogView view, List<Integer> partitions, long position) {
    Supplier<List<PieceRef>> missing = () -> missing(view, partitions, position);
    if (!missing.get().isEmpty()) {
      view.placement().machine(self).ifPresent(this::requireAnswer);
    }
    Map<Integer, List<BankMachine>> sources = new HashMap<>();
    List<CompletableFuture<Boolean>> asked = new ArrayList<>();
    for (int rank = 0; rank < view.placement().copies(); rank++) {
      Map<String, List<PieceRef>> plan = new TreeMap<>();
      for (PieceRef bundle : missing.get()) {
        BankMachine source =
            sources
                .computeIfAbsent(
                    bundle.getPartition(),
                    home -> peers.quickestFirst(view.placement(), home, follower.down()))
                .get(rank);
        plan.computeIfAbsent(source.getAddress(), _ -> new ArrayList<>()).add(bundle);
      }
      if (plan.isEmpty()) {
        return true;
      }
      List<CompletableFuture<Boolean>> calls = new ArrayList<>();
      plan.forEach((address, bundles) -> calls.add(ask(address, partitions, bundles)));
      asked.addAll(calls);
      if (rank < view.placement().copies() - 1) {
        scheduler.await(
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)), peers.headStart());
      }
    }
    List<PieceRef> rest = awaitAnswers(asked, missing);
    if (rest.isEmpty()) {
      return true;
    }
    follower.requireStillNeeded(rest.getFirst());
    Map<BankMachine, CompletableFuture<Boolean>> all =
        Maps.toMap(
            view.head().getLayout().getMachinesList(),
            machine -> ask(machine.getAddress(), partitions, rest));
    for (PieceRef bundle : awaitAnswers(new ArrayList<>(all.values()), missing)) {
      for (BankMachine holder : view.placement().holders(bundle.getPartition())) {
        if (!Objects.requireNonNull(all.get(holder)).resultNow()) {
          throw PieceFetcher.unanswered(holder, bundle);
        }
      }
    }
    return true;
  }

  /** Returns what is still missing. */
  private List<PieceRef> awaitAnswers(
      List<CompletableFuture<Boolean>> asked, Supplier<List<PieceRef>> missing) {
    while (!asked.isEmpty() && !missing.get().isEmpty()) {
      scheduler.join(CompletableFuture.anyOf(asked.toArray(CompletableFuture<?>[]::new)));
      asked.removeIf(CompletableFuture::isDone);
    }
    return missing.get();
  }

  private CompletableFuture<Boolean> ask(
      String address, List<Integer> partitions, List<PieceRef> bundles) {
    return scheduler.fork("slices", () -> fetchFrom(address, partitions, bundles));
  }

  private boolean fetchFrom(String address, List<Integer> partitions, List<PieceRef> bundles) {
    try {
      for (List<PieceRef> rest = bundles; !rest.isEmpty(); ) {
        var query = SliceQuery.newBuilder().addAllPartitions(partitions).addAllBundles(rest);
        List<BundleSlice> reply =
            peers
                .call(address, BankCalls.SLICES, query.build(), BankCalls.TRANSFER_TIMEOUT)
                .getSlicesList();
        reply.forEach(this::add);
        int served = isFull(reply) ? rest.indexOf(reply.getLast().getBundle()) + 1 : rest.size();
        rest = rest.subList(served, rest.size());
      }
      return true;
    } catch (Unavailable _) {
      return false;
    }
  }

  /** Since the process started. */
  long receivedBytes() {
    return receivedBytes.get();
  }

  /** The slices that are here, by the names that their rows have. */
  Stream<String> names() {
    return entries.values().stream().map(entry -> entry.piece().name());
  }

  /** Drops the slices of bundles that the catalog is done with, or has not listed for a while. */
  public void sweep() {
    CatalogView view = follower.view();
    unchecked
        .entrySet()
        .removeIf(
            bundle ->
                view.ended(bundle.getKey().ticket())
                    || scheduler.nanos() - bundle.getValue().arrivedAt() > UNLISTED_LIFE.toNanos());
    Set<PieceName> listed =
        view.head().getBundlesList().stream().map(PieceName::of).collect(Collectors.toSet());
    entries
        .entrySet()
        .removeIf(
            slice ->
                !listed.contains(slice.getKey().bundle())
                    && (view.ended(slice.getKey().bundle().ticket())
                        || scheduler.nanos() - slice.getValue().arrivedAt()
                            > UNLISTED_LIFE.toNanos()));
  }
}
