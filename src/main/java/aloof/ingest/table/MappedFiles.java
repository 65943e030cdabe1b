package aloof.ingest.table;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Scratch memory that lies in a file. */
public final class MappedFiles {
  private MappedFiles() {}

  /** Maps new zeros at the file's end. They are written out, so that a full disk throws here. */
  public static MemorySegment extend(FileChannel file, long bytes, Arena arena) throws IOException {
    long start = file.size();
    ByteBuffer zeros = ByteBuffer.allocate(1 << 16);
    for (long done = 0; done < bytes; ) {
      done +=
          file.write(
              zeros.clear().limit((int) Math.min(zeros.capacity(), bytes - done)), start + done);
    }
    return file.map(FileChannel.MapMode.READ_WRITE, start, bytes, arena);
  }
}
