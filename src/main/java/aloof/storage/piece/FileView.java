package aloof.storage.piece;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** A file that is open for reading. Safe for many threads. */
public sealed interface FileView {
  long size();

  MemorySegment slice(long at, long length) throws IOException;

  /** Whether it misses a change in place. */
  default boolean isCopy() {
    return false;
  }

  /** See {@link Paging#fetch}. */
  default void expect(long at, long length) {}

  /** See {@link Paging#preload}. */
  default void preload() {}

  default boolean isResident(long at, long length) {
    return true;
  }

  /** Says false if the bytes are in use at this moment, and must then be called again. */
  default boolean close() {
    return true;
  }

  /** It stays readable after the file's deletion. */
  record InMemory(Disk.Mapping mapping) implements FileView {
    @Override
    public long size() {
      return mapping.bytes().byteSize();
    }

    @Override
    public MemorySegment slice(long at, long length) {
      return mapping.bytes().asSlice(at, length);
    }

    @Override
    public boolean isCopy() {
      return !mapping.bytes().isMapped();
    }

    @Override
    public void expect(long at, long length) {
      Paging.fetch(mapping.bytes(), at, length);
    }

    @Override
    public void preload() {
      Paging.preload(mapping.bytes());
    }

    @Override
    public boolean isResident(long at, long length) {
      return Paging.isResident(mapping.bytes(), at, length);
    }

    @Override
    public boolean close() {
      return mapping.unmap().getAsBoolean();
    }
  }

  /** It holds no mapping, heap or descriptor, and so opens the file for each read. */
  record OnDisk(Path path, long size) implements FileView {
    @Override
    public MemorySegment slice(long at, long length) throws IOException {
      byte[] bytes = new byte[Math.toIntExact(length)];
      try (var file = new RandomAccessFile(path.toFile(), "r")) {
        file.seek(at);
        file.readFully(bytes);
      }
      return MemorySegment.ofArray(bytes);
    }
  }
}
