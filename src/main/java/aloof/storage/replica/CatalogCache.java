package aloof.storage.replica;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.NodeHeartbeatReply;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogDeltas;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.Placement;
import aloof.storage.load.Target;
import aloof.storage.piece.PieceName;
import aloof.task.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's knowledge of the catalog, for the partitions it has had to do with. It is never stored,
 * so a node with an old disk can't act on an old catalog. If the node outlives its catalog's
 * members' data, it starts over as soon as it hears of another history.
 */
public final class CatalogCache {
  private static final int ATTEMPTS = 3;

  private final Schema schema;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final AtomicReference<@Nullable CompletableFuture<CatalogView>> refreshing =
      new AtomicReference<>();
  private volatile CatalogView view = CatalogView.empty();
  private long heardRevision;
  private long heardHistory;
  private List<String> down = List.of();
  private List<String> full = List.of();

  public CatalogCache(Schema schema, BankCaller peers, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.schema = schema;
    this.peers = peers;
  }

  /** Never blocks, and never goes back within one history. */
  public CatalogView view() {
    return view;
  }

  public synchronized List<String> down() {
    return down;
  }

  /** As new as the last heartbeat's answer. */
  Target target() {
    CatalogView known = current(List.of());
    return new Target(
        known.placement(), down(), known.head().getPosition(), known.head().getHistory());
  }

  /** The partitions for which a machine is the first holder that is up. */
  List<Integer> ledBy(String machine) {
    return firstHeldBy(machine, down(), List.of());
  }

  /** The same, but a full machine comes last, since it can't fetch the pieces to rewrite. */
  List<Integer> compactedBy(String machine) {
    return compactedBy(machine, down());
  }

  /** The same, by another's word on who is down. */
  List<Integer> compactedBy(String machine, List<String> silent) {
    return firstHeldBy(machine, silent, full());
  }

  private synchronized List<String> full() {
    return full;
  }

  private List<Integer> firstHeldBy(String machine, List<String> silent, List<String> last) {
    Placement placement = current(List.of()).placement();
    List<String> passedOver = Stream.concat(silent.stream(), last.stream()).toList();
    return placement.partitionsOf(machine).stream()
        .filter(
            p ->
                placement
                    .firstUp(p, passedOver)
                    .or(() -> placement.firstUp(p, silent))
                    .filter(m -> m.getName().equals(machine))
                    .isPresent())
        .toList();
  }

  /**
   * Works on a view that has reached the position, and again on the latest if that fails: a copy
   * may have just turned out damaged, or a compaction may have replaced a piece.
   */
  <T> T withView(long position, Collection<Integer> partitions, Function<CatalogView, T> work) {
    return retrying(reaching(position, partitions), partitions, work);
  }

  /**
   * For a caller that has the position from the catalog itself. It may know of a new history before
   * this node's next heartbeat does, and a lost history's view has passed the same positions.
   */
  <T> T withView(
      long history, long position, Collection<Integer> partitions, Function<CatalogView, T> work) {
    CatalogView known = reaching(position, partitions);
    return retrying(
        known.head().getHistory() == history ? known : latest(partitions), partitions, work);
  }

  /** The same, beginning with this view. */
  <T> T retrying(CatalogView known, Collection<Integer> partitions, Function<CatalogView, T> work) {
    for (int attempt = 1; ; attempt++) {
      try {
        return work.apply(known);
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        known = latest(partitions);
      }
    }
  }

  public synchronized void hear(NodeHeartbeatReply reply) {
    if (reply.getRevision() > 0 && reply.getHistory() != heardHistory) {
      if (!reply.getCurrent()) {
        return;
      }
      heardHistory = reply.getHistory();
      heardRevision = 0;
      if (view.head().getHistory() != heardHistory) {
        view = CatalogView.empty();
      }
    }
    if (reply.getRevision() >= heardRevision) {
      heardRevision = reply.getRevision();
      down = reply.getDownList();
      full = reply.getFullList();
    }
  }

  private synchronized long heardRevision() {
    return heardRevision;
  }

  /** A view of these partitions that is as new as the last heartbeat's answer. */
  public CatalogView current(Collection<Integer> partitions) {
    long revision = Math.max(1, heardRevision());
    return atLeast(CatalogQuery.newBuilder().setMinRevision(revision), partitions);
  }

  /** A view of these partitions that has reached the position. */
  CatalogView reaching(long position, Collection<Integer> partitions) {
    return atLeast(
        CatalogQuery.newBuilder().setMinRevision(1).setMinPosition(position), partitions);
  }

  /** Many calls want a newer view at the same moment, and one answer mostly serves them all. */
  private CatalogView atLeast(CatalogQuery.Builder query, Collection<Integer> partitions) {
    while (true) {
      CatalogView known = view;
      if (known.head().getRevision() >= query.getMinRevision()
          && known.head().getPosition() >= query.getMinPosition()
          && covers(known, partitions)) {
        return known;
      }
      CompletableFuture<CatalogView> mine = new CompletableFuture<>();
      CompletableFuture<CatalogView> running = refreshing.compareAndExchange(null, mine);
      if (running == null) {
        try {
          return refresh(query, partitions);
        } catch (RuntimeException e) {
          mine.completeExceptionally(e);
          throw e;
        } finally {
          refreshing.set(null);
          mine.complete(view);
        }
      }
      scheduler.join(running);
    }
  }

  /** A view of these partitions with everything that was committed before this call. */
  CatalogView latest(Collection<Integer> partitions) {
    return refresh(CatalogQuery.newBuilder().setLatest(true), partitions);
  }

  private static boolean covers(CatalogView view, Collection<Integer> partitions) {
    return view.partitions().keySet().containsAll(partitions);
  }

  /**
   * Throws if a file that its holders lack is listed only in an outdated view. Then it is not lost,
   * and not worth a search of the whole bank.
   */
  void requireStillNeeded(PieceRef file) {
    CatalogView now = latest(file.getBundle() ? List.of() : List.of(file.getPartition()));
    List<PieceRef> listed =
        file.getBundle()
            ? now.head().getBundlesList()
            : now.partition(file.getPartition()).getPiecesList();
    PieceName name = PieceName.of(file);
    if (now.ended(name.ticket()) && listed.stream().map(PieceName::of).noneMatch(name::equals)) {
      throw new Unavailable("The bank's files changed meanwhile.");
    }
  }

  /**
   * A first view comes from a member that has caught up. One that has just started has the state
   * that it last saved, whose files may be long gone. Histories have no order, so it also takes
   * such a member to say which is the newer.
   */
  private CatalogView refresh(CatalogQuery.Builder query, Collection<Integer> partitions) {
    return Optional.of(view)
        .filter(known -> known.head().getRevision() > 0)
        .flatMap(known -> refresh(known, query.clone(), partitions))
        .or(() -> refresh(CatalogView.empty(), query.setLatest(true), partitions))
        .orElseThrow();
  }

  /** Empty if the base is of another history than the catalog. */
  private Optional<CatalogView> refresh(
      CatalogView base, CatalogQuery.Builder query, Collection<Integer> partitions) {
    query
        .setWithWrites(true)
        .setMinRevision(Math.max(query.getMinRevision(), base.head().getRevision()));
    SortedMap<Integer, PartitionPieces> lists = new TreeMap<>(base.partitions());
    SortedSet<Integer> wanted = new TreeSet<>(partitions);
    wanted.addAll(lists.keySet());
    for (int partition : wanted) {
      PartitionPieces known = lists.getOrDefault(partition, PartitionPieces.getDefaultInstance());
      query.addKnown(CatalogDeltas.known(partition, known));
    }
    CatalogUpdate update = peers.readCatalog(CatalogDeltas.knowing(base.head(), query));
    if (base.head().getRevision() > 0
        && base.head().getHistory() != update.getHead().getHistory()) {
      return Optional.empty();
    }
    if (update.getHead().getRevision() < query.getMinRevision()
        || update.getHead().getPosition() < query.getMinPosition()) {
      throw new Unavailable("The catalog is behind what this machine was told.");
    }
    if (!update.getHead().getSchema().equals(schema.toMessage())) {
      throw new Refusal("This machine's schema differs from the one its bank was founded with.");
    }
    if (!lists.isEmpty() && Catalog.life(base.head()) != Catalog.life(update.getHead())) {
      // If the catalog went back, other lists may have the same revisions.
      var bare =
          new CatalogView(update.getHead(), CatalogView.empty().placement(), new TreeMap<>());
      return refresh(bare, query.clearKnown(), wanted);
    }
    update
        .getPartitionsList()
        .forEach(list -> lists.merge(list.getPartition(), list, CatalogDeltas::whole));
    CatalogHead head = CatalogDeltas.whole(base.head(), update);
    CatalogView fresh = new CatalogView(head, base.placement().update(head.getLayout()), lists);
    synchronized (this) {
      if (fresh.head().getHistory() != view.head().getHistory()
          || fresh.head().getRevision() >= view.head().getRevision()) {
        view = fresh;
      }
    }
    return Optional.of(fresh);
  }
}
