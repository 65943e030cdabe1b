package aloof.index.store;

import aloof.storage.piece.PieceStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checksummed files in the index folder. */
record FolderShelf(IndexFolder folder) implements Shelf {
  private static final System.Logger LOG = System.getLogger("aloof.index");

  static final String ID = "proofs";
  private static final String PREFIX = ID + ".";

  @Override
  public Set<String> names() {
    return folder.list().stream()
        .filter(file -> file.startsWith(PREFIX))
        .map(file -> file.substring(PREFIX.length()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public Optional<ByteString> read(String name) {
    try {
      return folder.has(PREFIX + name)
          ? Optional.of(UnsafeByteOperations.unsafeWrap(folder.read(PREFIX + name).message()))
          : Optional.empty();
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "A copy of some proofs is lost: " + e.getMessage());
      delete(name);
      return Optional.empty();
    }
  }

  @Override
  public void replace(String name, ByteString bytes) {
    folder.replace(PREFIX + name, IndexFolder.header().message(bytes));
  }

  @Override
  public void shrink(String name, ByteString bytes) {
    if (PieceStore.hasRoom(folder.freeBytes() - bytes.size())) {
      folder.replaceUsingReserve(PREFIX + name, IndexFolder.header().message(bytes));
    } else {
      delete(name);
    }
  }

  @Override
  public void delete(String name) {
    folder.delete(PREFIX + name);
    folder.syncNames();
  }
}
