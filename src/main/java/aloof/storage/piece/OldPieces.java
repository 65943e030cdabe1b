package aloof.storage.piece;

import aloof.model.Unavailable;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Stores a folder's files of format 2 again, which gives them their {@link Seal}. */
final class OldPieces {
  private static final System.Logger LOG = System.getLogger("aloof.storage");

  /** Small files share a sync. A batch stays within the room that a full disk lends. */
  private static final int BATCH_BYTES = PieceBuilder.MAX_BYTES / 2;

  private OldPieces() {}

  static void sealAll(PieceStore store, Disk disk) {
    List<PieceFile> batch = new ArrayList<>();
    long bytes = 0;
    for (PieceName name : store.names()) {
      try {
        if (isOld(name, disk)) {
          batch.add(PieceStore.verified(name, disk.read(name.file())));
          bytes += batch.getLast().getBytes().size();
        }
      } catch (IOException | Damage _) {
        // Whoever reads it reports that, and the copy that replaces it is sealed.
      }
      if (bytes >= BATCH_BYTES) {
        put(store, batch);
        batch.clear();
        bytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      put(store, batch);
    }
  }

  private static boolean isOld(PieceName name, Disk disk) throws IOException {
    FileView view = disk.view(name.file());
    var file = new PieceBytes(name, view, _ -> {});
    try {
      return Seal.isMissing(
          name,
          (at, length) -> {
            if (at < 0 || at > file.size() - length) {
              throw file.damage("it is cut short");
            }
            return UnsafeByteOperations.unsafeWrap(file.ownCopy(at, length));
          });
    } finally {
      var _ = view.close();
    }
  }

  static void sealIfOld(PieceStore store, PieceName name, ByteString sound) {
    if (Seal.isMissing(name, (at, length) -> sound.substring(at, at + length))) {
      put(store, List.of(PieceStore.verified(name, sound)));
    }
  }

  private static void put(PieceStore store, List<PieceFile> files) {
    try {
      store.put(files, true);
    } catch (IOException | Unavailable e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Pieces of release 0.5.0 keep their weaker checks until a scrub: " + e.getMessage());
    }
  }
}
