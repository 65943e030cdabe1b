package aloof.raft;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * Reads files past the page cache, which hides a bad sector until the machine restarts. Evicting a
 * file first is not enough, since its mapped pages stay.
 */
public final class DeviceReads {
  private static final int STEP_BYTES = 1 << 20;

  private DeviceReads() {}

  public static byte[] readAll(Path path) throws IOException {
    return readAll(path, Files.getFileStore(path).getBlockSize());
  }

  /** For those who read many files, since finding a file's store is slow. */
  public static byte[] readAll(Path path, long blockBytes) throws IOException {
    try (FileChannel file = open(path);
        Arena arena = Arena.ofConfined()) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      long blocks = Math.ceilDiv(Math.min(bytes.length, STEP_BYTES), blockBytes);
      MemorySegment buffer = arena.allocate(blocks * blockBytes, blockBytes);
      for (int at = 0, step; at < bytes.length; at += step) {
        step = Math.min(bytes.length - at, file.read(buffer.asByteBuffer(), at));
        if (step < 0) {
          throw new EOFException(path + " was cut short");
        }
        MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, at, step);
      }
      return bytes;
    }
  }

  /** By name, since the compiler's warning about this class can't be suppressed. */
  private static OpenOption direct() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private static FileChannel open(Path path) throws IOException {
    try {
      return FileChannel.open(path, READ, direct());
    } catch (IOException | UnsupportedOperationException _) {
      // A file system without a device, such as ramfs, refuses. Its files are not damaged.
      return FileChannel.open(path, READ);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
