package aloof.storage.piece;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One flat folder of files. After a power loss, only what was synced can be counted on, and any
 * byte may come back damaged.
 */
public interface Disk {
  /**
   * A file's bytes.
   *
   * @param unmap says false if the bytes are in use at this moment, and must then be called again
   */
  record Mapping(MemorySegment bytes, BooleanSupplier unmap) {
    public static Mapping onHeap(byte[] bytes) {
      return new Mapping(MemorySegment.ofArray(bytes), () -> true);
    }

    Mapping andAfterUnmap(Runnable action) {
      return new Mapping(
          bytes,
          () -> {
            boolean unmapped = unmap.getAsBoolean();
            if (unmapped) {
              action.run();
            }
            return unmapped;
          });
    }
  }

  /** Bytes for one place in a file. */
  record Patch(long at, ByteString bytes) {}

  /** The files' names, in rising order. */
  List<String> list() throws IOException;

  default boolean has(String name) throws IOException {
    return list().contains(name);
  }

  /** Creates a file, which is not yet durable. */
  void write(String name, ByteString bytes) throws IOException;

  /**
   * Changes a file in place, which shows in the mappings that are no copies. Until {@link #sync}, a
   * power loss may leave anything in the 4 KiB pages that it touched.
   */
  void overwrite(String name, List<Patch> patches) throws IOException;

  /** Makes a file's bytes durable. Its name needs {@link #syncFolder} too. */
  void sync(String name) throws IOException;

  /** Advises that a synced file won't be read soon, and need not stay in memory. */
  default void evict(String name) {}

  /** Renames atomically, replacing any file of that name. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Makes creations, renames and deletions durable. */
  void syncFolder() throws IOException;

  ByteString read(String name) throws IOException;

  /** What the file would hold after a restart of the machine, whatever is in memory. */
  default ByteString readFromDevice(String name) throws IOException {
    return read(name);
  }

  /**
   * A file's bytes stay readable, also after a deletion, and take up space until they are unmapped.
   */
  Mapping map(String name) throws IOException;

  /** Like {@link #map}, for files of which any number may stay open. */
  default FileView view(String name) throws IOException {
    return new FileView.InMemory(map(name));
  }

  long freeBytes() throws IOException;
}
