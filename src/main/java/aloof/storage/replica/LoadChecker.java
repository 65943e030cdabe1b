package aloof.storage.replica;

import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.BundleSlice;
import aloof.proto.LoadCheckReply;
import aloof.proto.LoadCheckRequest;
import aloof.proto.PieceRef;
import aloof.proto.RivalQuery;
import aloof.proto.SliceCheckReplies;
import aloof.proto.SliceCheckRequest;
import aloof.proto.SliceChecks;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.load.LoadReview;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.StoredKeys;
import aloof.task.Scheduler;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Compares a load's pieces with each other and with what is stored, before its commit. The loader
 * can't, since it keeps no ids: this is where an id that it sent twice, far apart, is refused. The
 * keeper of a bundle has each slice compared by a holder of its partition.
 */
public final class LoadChecker {
  /** With more than this to fetch first, another holder answers sooner. */
  private static final long MAX_QUICK_FETCH_BYTES = 32 << 20;

  /** A smaller bank is for trials, and gets its filters when a load needs them. */
  private static final int FILTERING_MACHINES = 3;

  private final Schema schema;
  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final SliceCache slices;
  private final SliceSender sender;
  private final Scheduler scheduler;
  private final Map<Integer, StoredKeys> storedKeys = new ConcurrentHashMap<>();

  /** The same for hundreds of a night's checks, and dearer than any one of them. */
  private volatile Memo<List<List<ListedPiece>>> listing = new Memo<>();

  public LoadChecker(
      Schema schema,
      CatalogCache follower,
      PieceFetcher fetcher,
      SliceCache slices,
      SliceSender sender,
      Scheduler scheduler) {
    this.schema = schema;
    this.follower = follower;
    this.fetcher = fetcher;
    this.slices = slices;
    this.sender = sender;
    this.scheduler = scheduler;
  }

  public void serve(Endpoint endpoint) {
    new VersionJudge(follower, fetcher).serve(endpoint);
    endpoint.serve(BankCalls.CHECK, (_, request) -> check(request));
    endpoint.serve(BankCalls.CHECK_SLICES, (_, request) -> checkSlices(request));
  }

  /**
   * Readies the filters of the partitions whose loads this machine checks. {@code giveWay} may
   * throw.
   */
  public void prepare(String self, Runnable giveWay) {
    // Its slices may have been spread since.
    listing = new Memo<>();
    storedKeys.values().forEach(StoredKeys::release);
    List<Integer> partitions = follower.ledBy(self);
    CatalogView view = follower.current(partitions);
    if (view.head().getLayout().getMachinesCount() < FILTERING_MACHINES) {
      return;
    }
    for (int partition : partitions) {
      giveWay.run();
      List<PieceRef> refs =
          view.pieces(partition, Long.MAX_VALUE).stream()
              .filter(ref -> !ref.getHistory() && !ref.getStamps())
              .toList();
      if (fetcher.missing(refs).isEmpty()) {
        storedKeys(partition).prepare(fetcher.open(view, refs));
      }
    }
  }

  private StoredKeys storedKeys(int partition) {
    return storedKeys.computeIfAbsent(partition, _ -> new StoredKeys());
  }

  private LoadCheckReply check(LoadCheckRequest request) {
    List<PieceRef> compared = request.getCompare() ? request.getPiecesList() : List.of();
    Map<Integer, List<PieceRef>> plain =
        PieceLists.byPartition(compared.stream().filter(ref -> !ref.getBundle()).toList());
    List<BundleSlice> bundled = new ArrayList<>();
    LoadCheckReply own =
        follower.withView(
            request.getHistory(),
            request.getMinPosition(),
            plain.keySet(),
            view -> {
              bundled.clear();
              if (view.ended(request.getTicket())) {
                // The pieces may be gone. The commit will tell whether the load was aborted or is
                // done.
                return LoadCheckReply.getDefaultInstance();
              }
              requireQuick(view, request.getPiecesList(), plain.keySet(), request.getPatient());
              PieceLists.byPartition(request.getPiecesList())
                  .values()
                  .forEach(refs -> fetcher.ensure(view, refs));
              compared.stream()
                  .filter(PieceRef::getBundle)
                  .forEach(bundle -> bundled.addAll(slices.cutForCheck(bundle)));
              return compare(
                  view,
                  request.getPatient(),
                  new TreeMap<>(Maps.transformValues(plain, refs -> fetcher.open(view, refs))),
                  request.getRivals());
            });
    return LoadReview.sum(Stream.of(own, haveCompared(bundled, request)));
  }

  private LoadCheckReply haveCompared(List<BundleSlice> bundled, LoadCheckRequest request) {
    return sender.send(
        SliceCheckRequest.newBuilder()
            .addAllSlices(bundled)
            .setMinPosition(request.getMinPosition())
            .setHistory(request.getHistory())
            .setPatient(request.getPatient())
            .setRivals(request.getRivals())
            .build());
  }

  private SliceCheckReplies checkSlices(SliceChecks request) {
    var replies = SliceCheckReplies.newBuilder();
    request.getChecksList().forEach(check -> replies.addReplies(checkSlices(check)));
    return replies.build();
  }

  private LoadCheckReply checkSlices(SliceCheckRequest request) {
    SortedMap<Integer, List<Piece>> fresh = new TreeMap<>();
    request
        .getSlicesList()
        .forEach(slice -> fresh.put(SliceSender.partition(slice), List.of(slices.add(slice))));
    return follower.withView(
        request.getHistory(),
        request.getMinPosition(),
        fresh.keySet(),
        view -> compare(view, request.getPatient(), fresh, request.getRivals()));
  }

  private void requireQuick(
      CatalogView view, List<PieceRef> fresh, Set<Integer> compared, boolean patient) {
    List<PieceRef> needed = new ArrayList<>(fresh);
    compared.forEach(partition -> needed.addAll(view.pieces(partition, Long.MAX_VALUE)));
    if (!patient && PieceLists.bytes(fetcher.missing(needed)) > MAX_QUICK_FETCH_BYTES) {
      throw new Unavailable("The machines are still catching up.");
    }
  }

  private LoadCheckReply compare(
      CatalogView view, boolean patient, SortedMap<Integer, List<Piece>> fresh, RivalQuery rivals) {
    if (fresh.isEmpty()) {
      return LoadCheckReply.getDefaultInstance();
    }
    List<Integer> partitions = List.copyOf(fresh.keySet());
    try {
      List<List<ListedPiece>> stored =
          listing.get(
              List.of(view, partitions),
              () -> {
                requireQuick(view, List.of(), fresh.keySet(), patient);
                return fetcher.visible(view, partitions, view.head().getPosition());
              });
      return compare(view, fresh, new ArrayList<>(stored), rivals);
    } catch (Unavailable e) {
      // A piece may have turned out damaged, and is fetched when it is listed again.
      listing = new Memo<>();
      throw e;
    }
  }

  private LoadCheckReply compare(
      CatalogView view,
      SortedMap<Integer, List<Piece>> fresh,
      List<List<ListedPiece>> stored,
      RivalQuery rivals) {
    List<Integer> partitions = List.copyOf(fresh.keySet());
    List<List<Piece>> own = List.copyOf(fresh.values());
    boolean counting = rivals.equals(RivalQuery.getDefaultInstance());
    for (int i = 0; i < own.size() && !counting; i++) {
      if (own.get(i).stream().anyMatch(Piece::stamps)) {
        stored.set(i, withStamps(view, partitions.get(i), stored.get(i)));
      }
    }
    LoadCheckReply[] counts = new LoadCheckReply[own.size()];
    var later = new Rivals(view, rivals);
    scheduler.parallel(
        counts.length,
        i ->
            counts[i] =
                counting
                    ? compare(view, partitions.get(i), own.get(i), stored.get(i))
                    : LoadCheckReply.newBuilder()
                        .setContested(later.touch(own.get(i), stored.get(i)))
                        .build());
    return LoadReview.sum(Arrays.stream(counts));
  }

  /** A load may stamp an id without writing its record, so its stamps can have rivals too. */
  private List<ListedPiece> withStamps(CatalogView view, int partition, List<ListedPiece> records) {
    return Stream.concat(records.stream(), fetcher.stamps(view, partition).stream()).toList();
  }

  private LoadCheckReply compare(
      CatalogView view, int partition, List<Piece> own, List<ListedPiece> listed) {
    List<Piece> fresh = own.stream().filter(piece -> !piece.stamps()).toList();
    List<ListedPiece> stored =
        storedKeys(partition).sharing(fresh, ListedPiece.pieces(listed)).stream()
            .mapToObj(listed::get)
            .toList();
    List<Piece> all = new ArrayList<>(fresh);
    all.addAll(ListedPiece.pieces(stored));
    var counts =
        LoadCheckReply.newBuilder()
            .setEarliestMillis(
                fresh.stream().mapToLong(Piece::earliest).reduce(Rows.NO_TIME, Math::min));
    if (all.size() == 1) {
      // As for most of a large bank's slices. No piece of a load has an id twice.
      return counts.build();
    }
    Map<Integer, BitSet> hit = new HashMap<>();
    Map<Integer, BitSet> deleted = new HashMap<>();
    IdJoin.run(
        all,
        fresh.size(),
        storedKeys(partition),
        (newer, _, older, row) -> {
          if (older < fresh.size()) {
            if (!all.get(older).tombstones()) {
              throw PieceBuilder.repeated(schema, all.get(older).id(row));
            }
            counts.setRepeats(counts.getRepeats() + 1);
          } else if (newer < fresh.size() && !all.get(older).tombstones()) {
            hit.computeIfAbsent(older - fresh.size(), _ -> new BitSet()).set(row);
            deleted
                .computeIfAbsent(older - fresh.size(), _ -> new BitSet())
                .set(row, all.get(newer).tombstones());
          }
        });
    hit.forEach(
        (index, rows) -> {
          ListedPiece old = stored.get(index);
          rows.andNot(
              old.piece().olderThan(view.expiredBefore(old.ref(), view.head().getPosition())));
          BitSet removed = Objects.requireNonNull(deleted.get(index));
          removed.and(rows);
          counts.setRemoved(counts.getRemoved() + removed.cardinality());
          if (old.piece().earliest() < counts.getEarliestMillis()) {
            counts.setEarliestMillis(
                rows.stream()
                    .mapToLong(old.piece()::time)
                    .reduce(counts.getEarliestMillis(), Math::min));
          }
        });
    return counts.setReplaced(hit.values().stream().mapToLong(BitSet::cardinality).sum()).build();
  }
}
