package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.proto.UndoReply;
import aloof.proto.UndoRequest;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.load.Uploader;
import aloof.storage.replica.CompactionPlan.Kind;
import aloof.task.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part of an undo: it puts back the previous version of each id that the load wrote. */
public final class Undoer {

  private final CatalogCache follower;
  private final Copies copies;
  private final BankCaller peers;
  private final Scheduler scheduler;

  public Undoer(CatalogCache follower, Copies copies, BankCaller peers, Scheduler scheduler) {

    this.follower = follower;
    this.copies = copies;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(
        BankCalls.UNDO,
        (_, request) ->
            follower.withView(
                request.getHistory(),
                request.getMinPosition(),
                request.getPartitionsList(),
                view -> undo(view, request)));
  }

  private UndoReply undo(CatalogView view, UndoRequest request) {
    if (request.getLoad() < view.undoableFrom()) {
      throw Catalog.tooLateToUndo();
    }
    var reply = UndoReply.newBuilder();
    var uploader = new Uploader(request.getTicket(), false, follower::target, peers, scheduler);
    List<PieceRef> written = new ArrayList<>();
    for (int partition : request.getPartitionsList()) {
      List<ListedPiece> pieces = copies.all(view, partition);
      Versions versions = new Versions(pieces, request.getLoad(), (_, _, _, _) -> {});
      var rows = new PieceWriter(view.head(), Kind.ROWS, partition, uploader);
      var tombstones = new PieceWriter(view.head(), Kind.TOMBSTONES, partition, uploader);
      BitSet[] untouched = untouched(versions, pieces.size(), request);
      for (int piece = 0; piece < pieces.size(); piece++) {
        reply.setUntouched(reply.getUntouched() + untouched[piece].cardinality());
        if (request.getTicket() != 0) {
          for (int row : untouched[piece].stream().toArray()) {
            Versions.Place place = new Versions.Place(piece, row);
            takeBack(
                live(view, pieces, place),
                live(view, pieces, versions.previous(place)),
                rows,
                tombstones,
                reply);
          }
        }
      }
      written.addAll(rows.finish());
      written.addAll(tombstones.finish());
    }
    return reply.setWritten(uploader.written(written)).build();
  }

  /** By piece, the newest versions of the load's ids that no later load in force has written. */
  private static BitSet[] untouched(Versions versions, int pieces, UndoRequest request) {
    Set<Long> cancelled = Set.copyOf(request.getCancelledList());
    BitSet[] own = Stream.generate(BitSet::new).limit(pieces).toArray(BitSet[]::new);
    BitSet[] touched = Stream.generate(BitSet::new).limit(pieces).toArray(BitSet[]::new);
    for (int piece = 0; piece < pieces; piece++) {
      for (int row : versions.recent(piece).stream().toArray()) {
        Versions.Place place = new Versions.Place(piece, row);
        Versions.Place newest = versions.newest(place);
        long origin = versions.origin(place);
        if (!cancelled.contains(origin)) {
          (origin == request.getLoad() ? own : touched)[newest.piece()].set(newest.row());
        }
      }
    }
    for (int piece = 0; piece < pieces; piece++) {
      own[piece].andNot(touched[piece]);
    }
    return own;
  }

  private record LiveRow(ListedPiece piece, int row, long time) {
    boolean sameAs(LiveRow other) {
      return time == other.time && Arrays.equals(values(), other.values());
    }

    private double[] values() {
      double[] values = new double[piece.piece().features()];
      piece.piece().read(row, 1, values);
      return values;
    }

    void addTo(PieceWriter writer) {
      writer.add(piece, row, time, PieceWriter.NO_ORIGIN);
    }
  }

  /** Null for no version, a tombstone, and a row that has expired by now. */
  private static @Nullable LiveRow live(
      CatalogView view, List<ListedPiece> pieces, Versions.@Nullable Place place) {
    if (place == null || pieces.get(place.piece()).piece().tombstones()) {
      return null;
    }
    ListedPiece listed = pieces.get(place.piece());
    long time = listed.piece().time(place.row());
    return time < view.expiredBefore(listed.ref(), view.head().getPosition())
        ? null
        : new LiveRow(listed, place.row(), time);
  }

  private static void takeBack(
      @Nullable LiveRow now,
      @Nullable LiveRow before,
      PieceWriter rows,
      PieceWriter tombstones,
      UndoReply.Builder counts) {
    if (before != null && now != null) {
      before.addTo(rows);
      counts.setReplaced(counts.getReplaced() + 1);
      counts.setUnchanged(counts.getUnchanged() + (before.sameAs(now) ? 1 : 0));
    } else if (before != null) {
      before.addTo(rows);
      counts.setAdded(counts.getAdded() + 1);
    } else if (now != null) {
      now.addTo(tombstones);
      counts.setRemoved(counts.getRemoved() + 1);
    }
  }
}
