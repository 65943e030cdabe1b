package aloof.solve.proof;

import aloof.chore.Yielding;
import aloof.index.store.IndexedNode;
import aloof.index.store.Shard;
import aloof.index.store.Shelf;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Unavailable;
import aloof.proto.ProofPart;
import aloof.proto.ProofReply;
import aloof.proto.ProofRequest;
import aloof.task.Scheduler;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A node's proofs, in a file for each partition. Whoever answers for a partition in a run changes
 * its copy, and the other holders fetch that. If two change theirs at once, one's changes are lost,
 * which only costs work. Safe for many threads.
 */
public final class ProofStore {
  /** The nodes that hold each partition. */
  public interface Holders {
    Holders NONE =
        new Holders() {
          @Override
          public List<String> of(int partition) {
            return List.of();
          }

          @Override
          public CompletableFuture<ProofReply> call(String node, ProofRequest request) {
            throw new IllegalStateException("no holders");
          }
        };

    List<String> of(int partition);

    /**
     * Calls {@link #handle}. It fails at once for a node that is down, and soon for a silent one.
     */
    CompletableFuture<ProofReply> call(String node, ProofRequest request);
  }

  private static final int PART_BYTES = 4 << 20;
  private static final long WARM_UP_VALUES = 20_000_000;

  /** A run that has a copy waits no longer than this to hear of a newer one. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  /** Each change is offered to all holders, so once one has answered, another seldom has more. */
  private static final Duration GRACE = Duration.ofMillis(20);

  /** Within this time of an erasure, every running holder has tidied its own copy. */
  private static final Duration ALL_TIDY = Duration.ofMinutes(1);

  private final String self;
  private final @Nullable Shelf shelf;
  private final Holders holders;
  private final Scheduler scheduler;
  private final Map<Integer, ProofFile> files = new ConcurrentSkipListMap<>();

  /** For each other holder, the files whose last change it has yet to fetch. */
  private final SetMultimap<String, Integer> behind = TreeMultimap.create();

  /** The pieces that a file named, and the node's erased rows, when it was tidied. */
  private record Tidied(Set<String> pieces, Map<String, BitSet> erased) {}

  /** For each file that has not changed since. */
  private final Map<Integer, Tidied> named = new ConcurrentHashMap<>();

  private record Erasure(IndexedNode node, long at) {}

  private volatile @Nullable Erasure lastErasure;

  public ProofStore(String self, @Nullable Shelf shelf, Holders holders, Scheduler scheduler) {
    this.self = self;
    this.shelf = shelf;
    this.holders = holders;
    this.scheduler = scheduler;
  }

  /** A store that ends with its user, and needs no {@link #save}. */
  public static ProofStore inMemory(Scheduler scheduler) {
    return new ProofStore("", null, Holders.NONE, scheduler);
  }

  /**
   * Has the search for moved rows compiled, which a first night would otherwise do on its arrivals
   * while all its lists wait. It ends early once {@code inTheWay} holds.
   */
  public static void warmUp(Rows rows, double[] scales, BooleanSupplier inTheWay) {
    var piece = new LiveRows(rows, new BitSet());
    var wanted = LongHashSet.from(Prints.of(rows.scaled(0, scales)));
    for (long done = 0; done < WARM_UP_VALUES && !inTheWay.getAsBoolean(); ) {
      var _ = Prints.find(piece, scales, wanted);
      done += (long) rows.count() * scales.length;
    }
  }

  ProofFile file(int partition) {
    return files.computeIfAbsent(
        partition, _ -> new ProofFile(Integer.toString(partition), shelf, scheduler));
  }

  private List<String> others(int partition) {
    return holders.of(partition).stream().filter(node -> !node.equals(self)).toList();
  }

  /** Fetches any newer copies, as after a stand-in has answered or a disk was lost. */
  void catchUp(Collection<Integer> partitions) {
    SetMultimap<String, Integer> shared = TreeMultimap.create();
    partitions.forEach(partition -> others(partition).forEach(node -> shared.put(node, partition)));
    Map<String, CompletableFuture<?>> fetches =
        Maps.toMap(
            shared.keySet(),
            node ->
                scheduler.fork(
                    "fetch proofs", Executors.callable(() -> fetch(shared.get(node), node))));
    List<CompletableFuture<?>> needed = new ArrayList<>();
    boolean lacking = false;
    for (int partition : partitions) {
      // If another node is the first choice, this one stands in because that is silent or slow.
      List<CompletableFuture<?>> awaited =
          holders.of(partition).stream()
              .skip(1)
              .<CompletableFuture<?>>flatMap(node -> Stream.ofNullable(fetches.get(node)))
              .toList();
      boolean lacks = file(partition).version() == 0;
      needed.add(lacks ? allOf(awaited) : firstSuccess(awaited));
      lacking |= lacks;
    }
    if (scheduler.await(allOf(needed), PATIENCE.multipliedBy(lacking ? 6 : 1))) {
      scheduler.await(allOf(fetches.values()), lacking ? PATIENCE : GRACE);
    }
  }

  private static CompletableFuture<?> allOf(Collection<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** It also ends once all have failed. */
  private static CompletableFuture<?> firstSuccess(List<CompletableFuture<?>> futures) {
    CompletableFuture<Void> first = new CompletableFuture<>();
    for (CompletableFuture<?> future : futures) {
      var _ = future.thenRun(() -> first.complete(null));
    }
    return CompletableFuture.anyOf(first, allOf(futures));
  }

  /** One call for all, since a call for each was most of the calls of a small run. */
  private void fetch(Collection<Integer> partitions, String node) {
    var request = ProofRequest.newBuilder().addAllPartitions(partitions);
    partitions.forEach(partition -> request.addVersions(file(partition).version()));
    scheduler.join(holders.call(node, request.build())).getPartsList().stream()
        .map(first -> scheduler.fork("keep proofs", () -> keep(first, node)))
        .toList()
        .forEach(scheduler::join);
  }

  /** Fetches the rest of a file, and says whether it replaced this node's. */
  private boolean keep(ProofPart first, String node) {
    int partition = first.getPartition();
    var request = ProofRequest.newBuilder().addPartitions(partition).addVersions(0);
    ByteString bytes = first.getBytes();
    while (bytes.size() < first.getSize()) {
      ProofReply reply =
          scheduler.join(holders.call(node, request.setOffset(bytes.size()).build()));
      ProofPart next =
          reply.getPartsCount() == 0 ? ProofPart.getDefaultInstance() : reply.getParts(0);
      // Tidying changes a file under the same version.
      if (next.getChecksum() != first.getChecksum() || next.getSize() != first.getSize()) {
        throw new Unavailable("The proofs changed while they were fetched.");
      }
      bytes = bytes.concat(next.getBytes());
    }
    boolean replaced =
        !bytes.isEmpty()
            && file(partition)
                .replace(bytes, first.getVersion(), fetched -> fitToStore(fetched, partition));
    if (replaced) {
      named.remove(partition);
    }
    return replaced;
  }

  private ByteString fitToStore(ByteString fetched, int partition) {
    Erasure erasure = lastErasure;
    if (erasure == null || scheduler.nanos() - erasure.at > ALL_TIDY.toNanos()) {
      return fetched;
    }
    return ProofFile.edited(
        fetched,
        table ->
            withoutErased(
                tidied(table, partition, erasure.node, scheduler), erasure.node.erased()));
  }

  public ProofReply handle(ProofRequest request) {
    if (!request.getSource().isEmpty()) {
      fetch(request.getPartitionsList(), request.getSource());
      return ProofReply.getDefaultInstance();
    }
    var reply = ProofReply.newBuilder();
    int count = request.getPartitionsCount();
    for (int p = 0; p < count; p++) {
      int partition = request.getPartitions(p);
      if (file(partition).version() > request.getVersions(p)) {
        reply.addParts(
            file(partition).read(request.getOffset(), PART_BYTES / count).setPartition(partition));
      }
    }
    return reply.build();
  }

  /** Writes what runs have changed, and has the other holders fetch it. For one thread. */
  public void save() {
    long start = scheduler.nanos();
    files.forEach(
        (partition, file) -> {
          if (file.save()) {
            named.remove(partition);
            others(partition).forEach(node -> behind.put(node, partition));
          }
        });
    long writing = scheduler.nanos() - start;
    Maps.toMap(behind.keySet(), node -> offer(behind.get(node), node))
        .forEach(
            (node, call) -> {
              boolean fetched = scheduler.join(call);
              behind.get(node).removeIf(partition -> fetched || !others(partition).contains(node));
            });
    // A long first run adds proofs all the time, and each write is of whole files.
    scheduler.sleep(Duration.ofNanos(9 * writing));
  }

  private CompletableFuture<Boolean> offer(Collection<Integer> partitions, String node) {
    return holders
        .call(node, ProofRequest.newBuilder().addAllPartitions(partitions).setSource(self).build())
        .handle((_, failure) -> failure == null);
  }

  /** Tidies, and keeps the copies of holders that are behind from bringing anything back. */
  public void erase(IndexedNode node) {
    lastErasure = new Erasure(node, scheduler.nanos());
    // A copy that is being stored just now is not yet marked as changed.
    named.clear();
    tidy(node, () -> false);
  }

  /**
   * Erases the parts of records that the node no longer has, once it has followed those that only
   * moved. It also hands over the files of partitions that have gone to other nodes.
   *
   * @param inTheWay when to throw {@link aloof.chore.GaveWay}. Files that are done stay so
   */
  public void tidy(IndexedNode node, BooleanSupplier inTheWay) {
    var background = new Yielding(scheduler, 1, inTheWay);
    Set<String> saved = Objects.requireNonNull(shelf).names();
    Set<String> stored = saved.isEmpty() ? Set.of() : node.pieces();
    Map<String, BitSet> erased = node.erased();
    for (int partition : Iterables.transform(saved, Integer::valueOf)) {
      List<String> holding = holders.of(partition);
      Tidied last = named.get(partition);
      if (holding.isEmpty()) {
        // The node has yet to hear from the catalog.
        return;
      }
      if (!holding.contains(self)
          && holding.stream().allMatch(other -> scheduler.join(offer(List.of(partition), other)))) {
        file(partition).delete();
      } else if (last == null || !stored.containsAll(last.pieces) || !erased.equals(last.erased)) {
        background.check();
        ProofTable table =
            file(partition)
                .rewrite(old -> withoutErased(tidied(old, partition, node, background), erased));
        named.put(
            partition,
            new Tidied(Set.copyOf(Lists.transform(table.pieces, Part.PieceId::name)), erased));
      }
    }
  }

  private static ProofTable withoutErased(ProofTable table, Map<String, BitSet> erased) {
    List<BitSet> rows =
        table.pieces.stream()
            .map(piece -> erased.getOrDefault(piece.name(), new BitSet()))
            .toList();
    IntPredicate gone = part -> rows.get(table.piece(part)).get(table.row(part));
    return IntStream.range(0, table.size()).anyMatch(gone)
        ? table.without(_ -> false, gone)
        : table;
  }

  private ProofTable tidied(ProofTable table, int partition, IndexedNode node, Scheduler cores) {
    Set<String> stored = new HashSet<>(node.pieces());
    Predicate<Part.PieceId> gone = piece -> !stored.contains(piece.name());
    List<Boolean> lacks = table.pieces.stream().map(gone::test).toList();
    if (!lacks.contains(true)) {
      return table;
    }
    ProofTable followed = table;
    if (holders.of(partition).contains(self)
        && IntStream.range(0, table.size())
            .anyMatch(part -> table.idle(part) == 0 && lacks.get(table.piece(part)))) {
      Optional<Shard> newest = node.listed(partition);
      if (newest.isEmpty()) {
        // The node has yet to fetch its pieces.
        return table;
      }
      newest.get().pieces().forEach(piece -> stored.add(piece.rows().name()));
      followed = new LiveParts(table, newest.get().schema(), newest.get().pieces()).followed(cores);
    }
    return followed.without(gone, _ -> false);
  }
}
