package aloof.storage.replica;

import aloof.model.LiveRows;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.SnapshotPin;
import aloof.solve.shard.Holdings;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import aloof.storage.replica.SchemaFit.Stored;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's records at a position. The catalog alone says which pieces those are, and the node
 * answers only with all of them in hand. That one rule covers empty, old and damaged disks.
 *
 * <p>A row that is dead at one position is dead at all later ones, whatever is compacted around it.
 * So an answer starts from an earlier one, and joins only the ids of the pieces that are new.
 */
public final class NodeHoldings implements Holdings {
  /** Under a stream of loads, the newest position is prepared this often. */
  private static final Duration PREPARE_AT_LEAST_EVERY = Duration.ofSeconds(10);

  /** A night with late records also reads the last night's snapshot, and others may lie between. */
  private static final int PINS_KEPT = 4;

  /** A piece's dead rows, which include those with an event time before {@code expiredBefore}. */
  private record Known(LiveRows live, long expiredBefore) {}

  private final String self;
  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final Scheduler scheduler;

  /** A run, the indexer and the preparation often want the same answer, which one then makes. */
  private final SerialQueue joins;

  /** By partition, position and the name of the piece. */
  private final Map<Integer, NavigableMap<Long, Map<String, Known>>> answers = new HashMap<>();

  private final Map<Integer, Long> lastReads = new ConcurrentHashMap<>();
  private long history;
  private long revisionSeen;
  private long revisionPrepared;
  private long preparedAt;

  public NodeHoldings(
      String self, CatalogCache follower, PieceFetcher fetcher, Scheduler scheduler) {
    this.self = self;
    this.follower = follower;
    this.fetcher = fetcher;
    this.scheduler = scheduler;
    this.joins = new SerialQueue(scheduler);
    this.preparedAt = scheduler.nanos() - PREPARE_AT_LEAST_EVERY.toNanos();
  }

  @Override
  public List<LiveRows> read(long position, List<Integer> partitions, Schema schema) {
    return readPinned(position, partitions, new SchemaFit(schema)::view);
  }

  @Override
  public List<LiveRows> readGiven(long position, List<Integer> partitions, Schema schema) {
    return readPinned(position, partitions, new SchemaFit(schema)::given);
  }

  private List<LiveRows> readPinned(
      long position, List<Integer> partitions, Function<List<Stored>, List<LiveRows>> fit) {
    partitions.forEach(partition -> lastReads.put(partition, scheduler.nanos()));
    return follower.withView(
        position,
        partitions,
        known -> {
          // A lost history's view may have reached the position too, but lacks its pin.
          CatalogView view = known.isPinned(position) ? known : follower.latest(partitions);
          if (view.nextReadable(position) != position) {
            throw new Refusal("The snapshot at position " + position + " is unknown or retired.");
          }
          return fit.apply(read(view, position, partitions));
        });
  }

  /** Like {@link #read}, for a position that no snapshot need have pinned. */
  public List<LiveRows> readUnpinned(long position, List<Integer> partitions, Schema schema) {
    partitions.forEach(partition -> lastReads.put(partition, scheduler.nanos()));
    long history = follower.reaching(position, partitions).head().getHistory();
    return readRecent(history, position, partitions)
        .map(new SchemaFit(schema)::view)
        .orElseThrow(
            () ->
                new Refusal(
                    "The bank's records changed meanwhile. Try again, or name a snapshot."));
  }

  /**
   * Also for a position that was the newest a moment ago, unless a compaction has merged past it.
   * Empty too in another history, where the position may have other records.
   */
  Optional<List<Stored>> readRecent(long history, long position, List<Integer> partitions) {
    return follower.withView(
        history,
        position,
        partitions,
        view ->
            view.head().getHistory() == history
                    && (view.nextReadable(position) == position
                        || partitions.stream()
                            .allMatch(p -> view.partition(p).getCompactedThrough() <= position))
                ? Optional.of(read(view, position, partitions))
                : Optional.empty());
  }

  /**
   * Works out the newest dead rows before a run asks for them, in the partitions that a run would
   * ask this node about. For one thread.
   */
  public void prepare() {
    List<Integer> partitions = follower.ledBy(self);
    CatalogView view = follower.current(partitions);
    long revision = view.head().getRevision();
    boolean calm =
        revision == revisionSeen
            || scheduler.nanos() - preparedAt >= PREPARE_AT_LEAST_EVERY.toNanos();
    revisionSeen = revision;
    if (revision != revisionPrepared && calm) {
      // Fetching pieces is left to the repair, which keeps to its pace.
      List<Integer> whole =
          partitions.stream()
              .filter(p -> fetcher.missing(view.pieces(p, Long.MAX_VALUE)).isEmpty())
              .toList();
      read(view, view.head().getPosition(), whole);
      preparedAt = scheduler.nanos();
      revisionPrepared = whole.size() == partitions.size() ? revision : 0;
    }
  }

  List<Stored> read(CatalogView view, long position, List<Integer> partitions) {
    List<List<ListedPiece>> listed = fetcher.visible(view, partitions, position);
    return joins.take(
        () -> {
          var rows = new AtomicReferenceArray<List<Stored>>(partitions.size());
          scheduler.parallel(
              partitions.size(),
              i -> rows.set(i, answer(view, position, partitions.get(i), listed.get(i))));
          return IntStream.range(0, rows.length())
              .mapToObj(rows::get)
              .flatMap(List::stream)
              .toList();
        });
  }

  /** The same without a join of ids, so rows that are dead but not yet erased count as live. */
  List<Stored> readUnjoined(CatalogView view, int partition) {
    return fetcher
        .visible(view, List.of(partition), view.head().getPosition())
        .getFirst()
        .reversed()
        .stream()
        .filter(listed -> !listed.piece().tombstones())
        .map(listed -> stored(view, listed, new LiveRows(listed.piece(), listed.piece().erased())))
        .toList();
  }

  private static Stored stored(CatalogView view, ListedPiece listed, LiveRows live) {
    listed.piece().checkResidence();
    int columns = listed.ref().getColumns();
    return new Stored(live, listed.piece(), columns, BankSchemas.stored(view.head(), columns));
  }

  /** The pieces come newest first, and the answer oldest first. */
  private List<Stored> answer(
      CatalogView view, long position, int partition, List<ListedPiece> listed) {
    Map<String, Known> earlier = earlier(view, partition, position);
    List<Piece> pieces = ListedPiece.pieces(listed);
    BitSet[] died = new BitSet[pieces.size()];
    long[] expiredBefore = new long[pieces.size()];
    BitSet fresh = new BitSet();
    for (int i = 0; i < died.length; i++) {
      Known known = earlier.get(pieces.get(i).name());
      expiredBefore[i] = view.expiredBefore(listed.get(i).ref(), position);
      died[i] =
          pieces
              .get(i)
              .between(known == null ? Long.MIN_VALUE : known.expiredBefore(), expiredBefore[i]);
      fresh.set(i, known == null);
    }
    IdJoin.run(pieces, fresh, (_, _, older, row) -> died[older].set(row));
    Map<String, Known> answer = new HashMap<>();
    List<Stored> rows = new ArrayList<>();
    for (int i = died.length - 1; i >= 0; i--) {
      Piece piece = pieces.get(i);
      LiveRows live = merge(earlier.get(piece.name()), piece, died[i]);
      answer.put(piece.name(), new Known(live, expiredBefore[i]));
      if (!piece.tombstones() && live.count() > 0) {
        rows.add(stored(view, listed.get(i), live));
      }
    }
    remember(view, partition, position, answer);
    return rows;
  }

  /** The same object as before, if nothing has changed. */
  private static LiveRows merge(@Nullable Known known, Piece piece, BitSet died) {
    if (known != null && died.isEmpty() && known.live().rows().equals(piece)) {
      return known.live();
    }
    if (known != null) {
      died.or(known.live().dead());
    }
    died.or(piece.erased());
    return new LiveRows(piece, died);
  }

  /** A row that was dead in a lost history may be live in this one. */
  private synchronized void follow(CatalogView view) {
    if (history != view.head().getHistory()) {
      history = view.head().getHistory();
      answers.clear();
    }
  }

  private synchronized Map<String, Known> earlier(CatalogView view, int partition, long position) {
    follow(view);
    var answer = answers.getOrDefault(partition, new TreeMap<>()).floorEntry(position);
    return answer == null ? Map.of() : answer.getValue();
  }

  /**
   * Keeps this answer, the two newest, and the best for the newest snapshots. A load may have been
   * prepared before this node hears of the snapshot that was cut just before it.
   */
  private synchronized void remember(
      CatalogView view, int partition, long position, Map<String, Known> answer) {
    follow(view);
    var kept = answers.computeIfAbsent(partition, _ -> new TreeMap<>());
    kept.put(position, answer);
    List<Long> forPins =
        view.head().getPinsList().reversed().stream()
            .map(SnapshotPin::getPosition)
            .distinct()
            .limit(PINS_KEPT)
            .map(kept::floorKey)
            .filter(Objects::nonNull)
            .toList();
    kept.descendingKeySet().stream()
        .skip(2)
        .filter(old -> old != position && !forPins.contains(old))
        .toList()
        .forEach(kept::remove);
  }

  /** Whether a run has asked for the partition within this many nanoseconds. */
  boolean readWithin(int partition, long nanos) {
    Long last = lastReads.get(partition);
    return last != null && scheduler.nanos() - last < nanos;
  }

  /** Lets go of what is known about a partition that has moved away. */
  synchronized void forget(int partition) {
    answers.remove(partition);
  }
}
