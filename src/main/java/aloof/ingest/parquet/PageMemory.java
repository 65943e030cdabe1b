package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import aloof.ingest.table.FileErrors;
import aloof.ingest.table.MappedFiles;
import aloof.model.Unavailable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Room for one file's unpacked pages. Each column needs a page and a dictionary at a time, and
 * their sizes are the writer's choice, so past a budget the room is a temporary file.
 */
final class PageMemory implements AutoCloseable {
  private static final long BUDGET_BYTES = 512 << 20;
  private static final int MAX_PAGE_BYTES = 1 << 30;

  private final Arena arena;
  private long allocatedBytes;
  private @Nullable FileChannel spill;

  PageMemory(Arena arena) {
    this.arena = arena;
  }

  /** Room that is used again for each page, and grows as needed. */
  final class Buffer {
    private MemorySegment segment = MemorySegment.NULL;

    ByteBuffer take(int bytes) {
      checkState(bytes >= 0 && bytes <= MAX_PAGE_BYTES, "a page is larger than 1 GiB");
      if (bytes > segment.byteSize()) {
        segment = allocate(Math.max(bytes + bytes / 16L, segment.byteSize() * 3 / 2));
      }
      return Footer.slice(segment, 0, bytes);
    }
  }

  private synchronized MemorySegment allocate(long bytes) {
    allocatedBytes += bytes;
    if (allocatedBytes <= BUDGET_BYTES) {
      return arena.allocate(bytes);
    }
    try {
      if (spill == null) {
        spill =
            FileChannel.open(
                Files.createTempFile("aloof-pages", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      return MappedFiles.extend(spill, bytes, arena);
    } catch (IOException e) {
      throw new Unavailable(
          "A Parquet file with such large pages needs room in the temporary folder: "
              + FileErrors.reason(e)
              + ".");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (spill != null) {
      spill.close();
    }
  }
}
