package aloof.index.store;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;

/** Named files that a node keeps beside its indexes. Any may be lost. Safe for many threads. */
public interface Shelf {
  Set<String> names();

  /** Empty if it is missing or damaged. */
  Optional<ByteString> read(String name);

  /** Durably, and in one step. */
  void replace(String name, ByteString bytes);

  /**
   * The same for a file from which something is erased. That can't wait for room, so without any
   * the file is deleted.
   */
  default void shrink(String name, ByteString bytes) {
    replace(name, bytes);
  }

  void delete(String name);
}
