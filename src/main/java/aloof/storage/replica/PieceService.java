package aloof.storage.replica;

import aloof.proto.HeldPieces;
import aloof.proto.PieceFiles;
import aloof.proto.PieceRef;
import aloof.proto.PieceRefs;
import aloof.proto.PutPiecesReply;
import aloof.proto.PutPiecesReply.Outcome;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.BankCalls;
import aloof.storage.piece.PieceName;
import aloof.storage.piece.PieceStore;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** A node's answers to those who store pieces on it or fetch them from it. */
public final class PieceService {
  /** A slow disk would otherwise gather every loader's pieces in this node's heap. */
  private static final long MAX_WAITING_BYTES = 128 << 20;

  private static final System.Logger LOG = System.getLogger("aloof.storage");

  private final PieceStore store;
  private final CatalogCache follower;
  private final Sweeper sweeper;
  private final AtomicLong waitingBytes = new AtomicLong();

  public PieceService(PieceStore store, CatalogCache follower, Sweeper sweeper) {
    this.sweeper = sweeper;
    this.store = store;
    this.follower = follower;
  }

  public void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.PING, (_, nothing) -> nothing);
    endpoint.serve(
        BankCalls.PUT, (_, files) -> PutPiecesReply.newBuilder().setOutcome(put(files)).build());
    endpoint.serve(BankCalls.HELD, (_, refs) -> held(refs));
    endpoint.serve(BankCalls.FETCH, (_, refs) -> fetch(refs));
  }

  private Outcome put(PieceFiles files) {
    long bytes = files.getSerializedSize();
    try {
      if (waitingBytes.addAndGet(bytes) > MAX_WAITING_BYTES) {
        return Outcome.BUSY;
      }
      try {
        store.put(files.getFilesList());
      } catch (IOException _) {
        // A load that has just been aborted may be what fills the disk.
        sweeper.reclaim();
        store.put(files.getFilesList());
      }
      return Outcome.STORED;
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "A piece was not stored: " + e.getMessage());
      return Outcome.DISK_FAILED;
    } finally {
      waitingBytes.addAndGet(-bytes);
    }
  }

  private HeldPieces held(PieceRefs refs) {
    // Read first: a deletion decided under an older layout has by then taken effect.
    var held = HeldPieces.newBuilder().setLayoutEpoch(follower.view().placement().epoch());
    for (PieceRef ref : refs.getPiecesList()) {
      store.readVerified(PieceName.of(ref)).ifPresent(_ -> held.addPieces(ref));
    }
    return held.build();
  }

  private PieceFiles fetch(PieceRefs refs) {
    var files = PieceFiles.newBuilder();
    for (PieceRef ref : refs.getPiecesList()) {
      store
          .readVerified(PieceName.of(ref))
          .ifPresent(bytes -> files.addFilesBuilder().setRef(ref).setBytes(bytes));
    }
    return files.build();
  }
}
