package aloof.storage.replica;

import aloof.model.Rows;
import aloof.proto.CatalogHead;
import aloof.proto.PieceRef;
import aloof.proto.UndoReply;
import aloof.proto.UndoRequest;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.BankSchemas;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.load.Magnitudes;
import aloof.storage.load.Uploader;
import aloof.storage.piece.SharedIds;
import aloof.storage.replica.CompactionPlan.Kind;
import aloof.task.Scheduler;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part of an undo: it puts back the previous version of each id that the load wrote. */
public final class Undoer {

  private final CatalogCache follower;
  private final PieceFetcher fetcher;
  private final BankCaller peers;
  private final Scheduler scheduler;

  public Undoer(
      CatalogCache follower, PieceFetcher fetcher, BankCaller peers, Scheduler scheduler) {

    this.follower = follower;
    this.fetcher = fetcher;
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
    var reply = UndoReply.newBuilder().setEarliestMillis(Rows.NO_TIME);
    var returning = new Returning(view.head());
    Set<Long> skipped = Set.copyOf(request.getSkippedList());
    var uploader = new Uploader(request.getTicket(), false, follower::target, peers, scheduler);
    long salt = scheduler.randomLong();
    List<PieceRef> written = new ArrayList<>();
    for (int partition : request.getPartitionsList()) {
      List<ListedPiece> pieces = fetcher.all(view, partition);
      Versions versions =
          new Versions(pieces, request.getLoad(), skipped, new SharedIds(), (_, _, _, _) -> {});
      var rows = new PieceWriter(view.head(), Kind.ROWS, partition, uploader, salt);
      var tombstones = new PieceWriter(view.head(), Kind.TOMBSTONES, partition, uploader, salt);
      Lives lives = new Lives(view, pieces, Set.copyOf(request.getCancelledList()));
      BitSet[] untouched =
          request.getExpiry()
              ? expired(versions, lives, request.getLoad())
              : untouched(versions, lives, request.getLoad());
      Lives before = lives.without(Sets.union(skipped, Set.of(request.getLoad())));
      for (int piece = 0; piece < pieces.size(); piece++) {
        // A stamp goes back like a row, so that its source's row is taken again, but isn't counted.
        boolean records = !pieces.get(piece).piece().stamps();
        reply.setUntouched(reply.getUntouched() + (records ? untouched[piece].cardinality() : 0));
        if (request.getTicket() != 0) {
          for (int row : untouched[piece].stream().toArray()) {
            Versions.Place place = new Versions.Place(piece, row);
            LiveRow earlier = before.row(request.getExpiry() ? place : versions.previous(place));
            if (earlier != null) {
              if (records) {
                returning.add(earlier);
              }
              earlier.addTo(rows);
            } else {
              // Also if it has no row now, or undoing this undo would overlook the id.
              tombstones.add(pieces.get(piece), row, Rows.NO_TIME, PieceWriter.NO_ORIGIN);
            }
            if (records) {
              count(lives.row(place), earlier, reply);
            }
          }
        }
      }
      written.addAll(rows.finish());
      written.addAll(tombstones.finish());
    }
    return reply
        .setWritten(uploader.written(written))
        .addAllEmptyFeatures(returning.empty)
        .putAllLargest(returning.largest())
        .build();
  }

  /** By piece, the newest versions of the load's ids that no later load in force has written. */
  private static BitSet[] untouched(Versions versions, Lives lives, long load) {
    BitSet[] own = written(versions, lives, origin -> origin == load);
    BitSet[] touched = written(versions, lives, origin -> origin != load);
    for (int piece = 0; piece < own.length; piece++) {
      own[piece].andNot(touched[piece]);
    }
    return own;
  }

  /** By piece, the rows that only this expiry has removed. A later load of an id stands. */
  private static BitSet[] expired(Versions versions, Lives lives, long expiry) {
    BitSet[] touched = written(versions, lives, _ -> true);
    BitSet[] expired = lives.noRows();
    Lives before = lives.without(Set.of(expiry));
    for (int piece = 0; piece < expired.length; piece++) {
      BitSet recent = versions.recent(piece);
      for (int row = 0; row < lives.pieces.get(piece).piece().count(); row++) {
        Versions.Place newest = new Versions.Place(piece, row);
        if (versions.isNewest(newest) && !touched[piece].get(row)) {
          Versions.Place last = recent.get(row) ? versions.previous(newest) : newest;
          if (last != null && lives.row(last) == null && before.row(last) != null) {
            expired[last.piece()].set(last.row());
          }
        }
      }
    }
    return expired;
  }

  /** By piece, the newest versions of the ids that some loads in force have written. */
  private static BitSet[] written(Versions versions, Lives lives, LongPredicate loads) {
    BitSet[] written = lives.noRows();
    for (int piece = 0; piece < written.length; piece++) {
      for (int row : versions.recent(piece).stream().toArray()) {
        Versions.Place place = new Versions.Place(piece, row);
        long origin = versions.origin(place);
        if (!lives.cancelled.contains(origin) && loads.test(origin)) {
          Versions.Place newest = versions.newest(place);
          written[newest.piece()].set(newest.row());
        }
      }
    }
    return written;
  }

  private record LiveRow(ListedPiece piece, int row, long time) {
    boolean sameAs(LiveRow other) {
      return time == other.time
          && Arrays.equals(values(), other.values())
          && Arrays.equals(
              piece.piece().attributes(row), other.piece.piece().attributes(other.row));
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

  /**
   * What is empty, and how large the values are, in the rows that come back. The catalog judges
   * that at the commit, since the schema may change until then.
   */
  private static final class Returning {
    final Set<String> empty = new TreeSet<>();
    private final CatalogHead head;

    /** By the number of a piece's columns. */
    private final Map<Integer, Magnitudes> magnitudes = new TreeMap<>();

    Returning(CatalogHead head) {
      this.head = head;
    }

    void add(LiveRow row) {
      Magnitudes sizes =
          magnitudes.computeIfAbsent(
              row.piece.ref().getColumns(),
              number -> new Magnitudes(BankSchemas.columns(head, number)));
      double[] values = row.values();
      for (int column = 0; column < values.length; column++) {
        sizes.add(column, values[column]);
        if (Double.isNaN(values[column])) {
          empty.add(sizes.columns().features().get(column).name());
        }
      }
    }

    Map<String, Double> largest() {
      Map<String, Double> largest = new TreeMap<>();
      for (Magnitudes sizes : magnitudes.values()) {
        sizes.byName().forEach((name, size) -> largest.merge(name, size, Math::max));
      }
      return largest;
    }
  }

  /** A partition's rows as they would be without the changes at the cancelled positions. */
  private static final class Lives {
    private final CatalogView view;
    private final List<ListedPiece> pieces;
    private final Set<Long> cancelled;
    private final long[] expiredBefore;

    Lives(CatalogView view, List<ListedPiece> pieces, Set<Long> cancelled) {
      this.view = view;
      this.pieces = pieces;
      this.cancelled = cancelled;
      expiredBefore =
          pieces.stream()
              .mapToLong(
                  each -> view.expiredBefore(each.ref(), view.head().getPosition(), cancelled))
              .toArray();
    }

    Lives without(Set<Long> positions) {
      return new Lives(view, pieces, Sets.union(cancelled, positions));
    }

    BitSet[] noRows() {
      return Stream.generate(BitSet::new).limit(pieces.size()).toArray(BitSet[]::new);
    }

    /** Null for no version, a tombstone, and a row that has expired by now. */
    @Nullable LiveRow row(Versions.@Nullable Place place) {
      if (place == null || pieces.get(place.piece()).piece().tombstones()) {
        return null;
      }
      ListedPiece listed = pieces.get(place.piece());
      long time = listed.piece().time(place.row());
      return time < expiredBefore[place.piece()] ? null : new LiveRow(listed, place.row(), time);
    }
  }

  private static long time(@Nullable LiveRow row) {
    return row == null ? Rows.NO_TIME : row.time;
  }

  private static void count(
      @Nullable LiveRow now, @Nullable LiveRow before, UndoReply.Builder counts) {
    counts.setEarliestMillis(Longs.min(counts.getEarliestMillis(), time(now), time(before)));
    if (before != null && now != null) {
      counts.setReplaced(counts.getReplaced() + 1);
      counts.setUnchanged(counts.getUnchanged() + (before.sameAs(now) ? 1 : 0));
    } else if (before != null) {
      counts.setAdded(counts.getAdded() + 1);
    } else if (now != null) {
      counts.setRemoved(counts.getRemoved() + 1);
    }
  }
}
