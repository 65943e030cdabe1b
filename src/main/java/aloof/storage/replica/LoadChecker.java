package aloof.storage.replica;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.LoadCheckReply;
import aloof.proto.LoadCheckRequest;
import aloof.proto.PieceRef;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceBuilder;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Compares a load's pieces with each other and with what is stored, before its commit. The loader
 * can't, since it keeps no ids: this is where an id that it sent twice, far apart, is refused.
 */
public final class LoadChecker {
  /** With more than this to fetch first, another holder answers sooner. */
  private static final long MAX_QUICK_FETCH_BYTES = 32 << 20;

  /** One lookup costs about as much as joining this many rows. */
  private static final int ROWS_PER_LOOKUP = 64;

  /** A partition's pieces: first the load's own, then the stored ones from newest to oldest. */
  private record Pieces(CatalogView view, List<PieceRef> refs, List<Piece> all, int fresh) {}

  private final Schema schema;
  private final CatalogCache follower;
  private final Copies copies;
  private final Scheduler scheduler;

  public LoadChecker(Schema schema, CatalogCache follower, Copies copies, Scheduler scheduler) {
    this.schema = schema;
    this.follower = follower;
    this.copies = copies;
    this.scheduler = scheduler;
  }

  public LoadCheckReply check(LoadCheckRequest request) {
    Set<Integer> compared = PieceLists.byPartition(request.getCompareList()).keySet();
    try {
      return check(follower.reaching(request.getMinPosition(), compared), request);
    } catch (Unavailable e) {
      // A copy has just turned out damaged, or a compaction has replaced a piece.
      return check(follower.latest(compared), request);
    }
  }

  private LoadCheckReply check(CatalogView view, LoadCheckRequest request) {
    if (view.ended(request.getTicket())) {
      // The pieces may be gone. The commit will tell whether the load was aborted or is done.
      return LoadCheckReply.getDefaultInstance();
    }
    long toFetch = PieceLists.bytes(copies.missing(request.getKeepList()));
    Map<Integer, List<PieceRef>> fresh = PieceLists.byPartition(request.getCompareList());
    for (var partition : fresh.entrySet()) {
      toFetch += PieceLists.bytes(copies.missing(withStored(view, partition.getValue())));
    }
    if (toFetch > MAX_QUICK_FETCH_BYTES && !request.getPatient()) {
      throw new Unavailable("The machines are still catching up.");
    }
    PieceLists.byPartition(request.getKeepList())
        .values()
        .forEach(refs -> copies.ensure(view, refs));
    List<Pieces> partitions = new ArrayList<>();
    for (List<PieceRef> own : fresh.values()) {
      List<PieceRef> refs = withStored(view, own);
      partitions.add(new Pieces(view, refs, copies.open(view, refs), own.size()));
    }
    AtomicLong replaced = new AtomicLong();
    scheduler.parallel(partitions.size(), i -> replaced.addAndGet(replaced(partitions.get(i))));
    return LoadCheckReply.newBuilder().setReplaced(replaced.get()).build();
  }

  private static List<PieceRef> withStored(CatalogView view, List<PieceRef> fresh) {
    List<PieceRef> refs = new ArrayList<>(fresh);
    refs.addAll(view.pieces(fresh.getFirst().getPartition(), view.head().getPosition()));
    return refs;
  }

  private long replaced(Pieces pieces) {
    List<Piece> all = pieces.all();
    Map<Integer, BitSet> hit = new HashMap<>();
    IdJoin.Matches matches =
        (newer, _, older, row) -> {
          if (older < pieces.fresh() && !all.get(older).tombstones()) {
            throw PieceBuilder.repeated(schema, all.get(older).id(row));
          }
          if (newer < pieces.fresh() && !all.get(older).tombstones()) {
            hit.computeIfAbsent(older, _ -> new BitSet()).set(row);
          }
        };
    long lookups = (long) all.getFirst().count() * all.size();
    if (pieces.fresh() == 1
        && lookups * ROWS_PER_LOOKUP < all.stream().mapToLong(Piece::count).sum()) {
      lookUp(all, matches);
    } else {
      IdJoin.run(all, pieces.fresh(), matches);
    }
    CatalogView view = pieces.view();
    hit.forEach(
        (piece, rows) -> {
          long before = view.expiredBefore(pieces.refs().get(piece), view.head().getPosition());
          rows.andNot(all.get(piece).olderThan(before));
        });
    return hit.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  /** Matches each row of the first piece with its newest stored version. */
  private static void lookUp(List<Piece> all, IdJoin.Matches matches) {
    for (int row = 0; row < all.getFirst().count(); row++) {
      RecordId id = all.getFirst().id(row);
      for (int older = 1; older < all.size(); older++) {
        int found = all.get(older).find(id);
        if (found >= 0) {
          matches.found(0, row, older, found);
          break;
        }
      }
    }
  }
}
