package aloof.bank;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.PieceRefs;
import aloof.store.Piece;
import aloof.store.PieceBuilder;
import aloof.store.PieceName;
import aloof.store.PieceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Gets a node the pieces it needs, from its own disk or else from the bank's other machines. */
final class Copies {
  static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_BATCH_PIECES = 256;

  private final String self;
  private final PieceStore store;
  private final Follower follower;
  private final Peers peers;

  Copies(String self, PieceStore store, Follower follower, Peers peers) {
    this.self = self;
    this.store = store;
    this.follower = follower;
    this.peers = peers;
  }

  List<PieceRef> missing(List<PieceRef> pieces) {
    return pieces.stream().filter(piece -> !store.holds(PieceName.of(piece))).toList();
  }

  /** Fetches those of one partition's pieces that are missing or known to be damaged. */
  void ensure(View view, List<PieceRef> pieces) {
    batches(missing(pieces)).forEach(batch -> fetch(view, batch));
  }

  List<Piece> open(View view, List<PieceRef> pieces) {
    ensure(view, pieces);
    return pieces.stream().map(piece -> store.open(PieceName.of(piece))).toList();
  }

  /** Fetches one of {@link #batches}, all of one partition. */
  void fetch(View view, List<PieceRef> batch) {
    List<BankMachine> sources = view.placement().ranked(batch.getFirst().getPartition());
    for (BankMachine source : peers.bestFirst(sources, follower.down())) {
      List<PieceRef> missing = missing(batch);
      if (!missing.isEmpty() && !source.getName().equals(self)) {
        fetchFrom(source, missing);
      }
    }
    List<PieceRef> missing = missing(batch);
    if (!missing.isEmpty()) {
      throw new Unavailable(
          "No running machine has a sound copy of " + PieceName.of(missing.getFirst()) + ".");
    }
  }

  private void fetchFrom(BankMachine source, List<PieceRef> pieces) {
    List<PieceFile> files;
    try {
      files =
          peers
              .call(source.getAddress(), BankCalls.FETCH, refs(pieces), TRANSFER_TIMEOUT)
              .getFilesList();
    } catch (Unavailable e) {
      return; // The next machine may have them.
    }
    try {
      if (!files.isEmpty()) {
        store.put(files);
      }
    } catch (IOException e) {
      throw new Unavailable(self + " can't store a copy: " + e.getMessage(), e);
    }
  }

  static PieceRefs refs(List<PieceRef> pieces) {
    return PieceRefs.newBuilder().addAllPieces(pieces).build();
  }

  static Map<Integer, List<PieceRef>> byPartition(List<PieceRef> pieces) {
    return pieces.stream()
        .collect(Collectors.groupingBy(PieceRef::getPartition, TreeMap::new, Collectors.toList()));
  }

  static long bytes(List<PieceRef> pieces) {
    return pieces.stream().mapToLong(PieceRef::getBytes).sum();
  }

  /** Splits pieces into groups that fit one message. */
  static List<List<PieceRef>> batches(List<PieceRef> pieces) {
    List<List<PieceRef>> batches = new ArrayList<>();
    long bytes = 0;
    for (PieceRef piece : pieces) {
      if (batches.isEmpty()
          || bytes + piece.getBytes() > PieceBuilder.MAX_BYTES
          || batches.getLast().size() == MAX_BATCH_PIECES) {
        batches.add(new ArrayList<>());
        bytes = 0;
      }
      batches.getLast().add(piece);
      bytes += piece.getBytes();
    }
    return batches;
  }
}
