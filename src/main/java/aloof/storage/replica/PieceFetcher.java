package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.Piece;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import aloof.task.Scheduler;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/** Gets a node the pieces it needs, from its own disk or else from the bank's other machines. */
public final class PieceFetcher {
  /** The fault is this machine's disk, and no other source would help. */
  static final class CannotStore extends Unavailable {
    CannotStore(String self, IOException cause) {
      super(self + " can't store a copy: " + cause.getMessage(), cause);
    }
  }

  final Misses misses;

  private final String self;
  private final PieceStore store;
  private final SliceCache slices;
  private final CatalogCache follower;
  private final BankCaller peers;

  public PieceFetcher(
      String self,
      PieceStore store,
      SliceCache slices,
      CatalogCache follower,
      BankCaller peers,
      Scheduler scheduler) {
    this.misses = new Misses(scheduler);
    this.slices = slices;
    this.self = self;
    this.store = store;
    this.follower = follower;
    this.peers = peers;
  }

  List<PieceRef> missing(List<PieceRef> pieces) {
    return pieces.stream().filter(piece -> !store.holds(piece)).toList();
  }

  /** Fetches those of one partition's pieces that are missing or known to be damaged. */
  void ensure(CatalogView view, List<PieceRef> pieces) {
    PieceLists.batches(missing(pieces)).forEach(batch -> fetch(view, batch, _ -> {}));
  }

  List<Piece> open(CatalogView view, List<PieceRef> pieces) {
    ensure(view, pieces);
    List<Piece> opened = pieces.stream().map(store::open).toList();
    opened.forEach(piece -> piece.setPartitions(view.placement().partitions()));
    return opened;
  }

  /** For each partition, the pieces of records that a position sees, newest first. */
  List<List<ListedPiece>> visible(CatalogView view, List<Integer> partitions, long position) {
    slices.ensure(self, view, partitions, position);
    return partitions.stream().map(p -> open(view, p, position, false)).toList();
  }

  /** A partition's pieces of stamps, newest first. */
  List<ListedPiece> stamps(CatalogView view, int partition) {
    List<PieceRef> refs =
        view.pieces(partition, Long.MAX_VALUE).stream()
            .filter(ref -> ref.getStamps() && !ref.getHistory())
            .toList();
    return Streams.zip(
            refs.stream(),
            open(view, refs).stream(),
            (ref, piece) -> new ListedPiece(ref, piece, false))
        .toList();
  }

  /** All of a partition's pieces, newest first, and then those of its history. */
  List<ListedPiece> all(CatalogView view, int partition) {
    slices.ensure(self, view, List.of(partition), Long.MAX_VALUE);
    return open(view, partition, Long.MAX_VALUE, true);
  }

  private List<ListedPiece> open(CatalogView view, int partition, long position, boolean all) {
    List<PieceRef> refs =
        view.pieces(partition, position).stream()
            .filter(ref -> all || !(ref.getHistory() || ref.getStamps()))
            .toList();
    List<ListedPiece> listed = new ArrayList<>(slices.open(view, partition, position));
    List<Piece> pieces = open(view, refs);
    for (int i = 0; i < refs.size(); i++) {
      listed.add(new ListedPiece(refs.get(i), pieces.get(i), false));
    }
    listed.sort(Comparator.comparing(ListedPiece::ref, CatalogView.READING_ORDER));
    return listed;
  }

  /** Fetches one of {@link PieceLists#batches}, all of one partition. */
  void fetch(CatalogView view, List<PieceRef> batch, LongConsumer pacing) {
    int partition = batch.getFirst().getPartition();
    int holders = view.placement().copies() - (view.placement().holds(self, partition) ? 1 : 0);
    int asked = 0;
    BankMachine silent = null;
    List<BankMachine> sources = view.placement().ranked(partition);
    for (BankMachine source : peers.bestFirst(sources, follower.down())) {
      List<PieceRef> wanted =
          missing(batch).stream().filter(ref -> misses.mayAsk(source.getName(), ref)).toList();
      if (!wanted.isEmpty() && !source.getName().equals(self)) {
        if (asked == 0) {
          pacing.accept(PieceLists.bytes(wanted));
        }
        if (!fetchFrom(source, missing(wanted))
            && view.placement().holds(source.getName(), partition)) {
          silent = source;
        }
        if (++asked == holders) {
          missing(batch).stream().findFirst().ifPresent(follower::requireStillNeeded);
        }
      }
    }
    List<PieceRef> missing = missing(batch);
    if (!missing.isEmpty()) {
      throw silent == null ? lost(missing.getFirst()) : unanswered(silent, missing.getFirst());
    }
  }

  static Unavailable lost(PieceRef file) {
    return new Unavailable("No running machine has a sound copy of " + PieceName.of(file) + ".");
  }

  /** A holder that is down, or refuses calls after its start, may well have the file. */
  static Unavailable unanswered(BankMachine holder, PieceRef file) {
    return new Unavailable(
        "%s doesn't answer, and no other machine has sent %s."
            .formatted(holder.getName(), PieceName.of(file)));
  }

  /** Says whether it answered. */
  private boolean fetchFrom(BankMachine source, List<PieceRef> pieces) {
    List<PieceFile> files;
    try {
      files =
          peers
              .call(
                  source.getAddress(),
                  BankCalls.FETCH,
                  PieceLists.refs(pieces),
                  BankCalls.TRANSFER_TIMEOUT)
              .getFilesList();
    } catch (Unavailable _) {
      return false; // No miss: it is asked as soon as it is back.
    }
    try {
      if (!files.isEmpty()) {
        store.put(files);
      }
    } catch (IOException e) {
      throw new CannotStore(self, e);
    }
    files.forEach(file -> misses.forget(file.getRef()));
    missing(pieces).forEach(piece -> misses.note(source.getName(), piece));
    return true;
  }
}
