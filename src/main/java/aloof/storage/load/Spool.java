package aloof.storage.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import aloof.model.Unavailable;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Sorts entries into buckets, in bounded memory. What doesn't fit goes to one file that has no
 * name, so a loader that is killed leaves no records behind. One thread adds, and then many may
 * read.
 */
final class Spool implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;

  private record Block(long at, int bytes, int checksum) {}

  private static final class Bucket {
    final List<Block> written = new ArrayList<>();
    ByteBuffer rest = ByteBuffer.allocate(0);
    long bytes;
  }

  private final Path folder;
  private final List<Bucket> buckets;
  private final Queue<Long> free = new ArrayDeque<>();
  private long places;
  private @Nullable FileChannel file;

  Spool(int buckets, Path folder) {
    this.buckets = Stream.generate(Bucket::new).limit(buckets).toList();
    this.folder = folder;
  }

  void add(int number, ByteBuffer entry) {
    Bucket bucket = buckets.get(number);
    if (bucket.rest.position() + entry.remaining() > BLOCK_BYTES) {
      bucket.written.add(write(bucket.rest.flip()));
      bucket.rest.clear();
    }
    if (bucket.rest.remaining() < entry.remaining()) {
      int size = Math.min(BLOCK_BYTES, 4 * (bucket.rest.position() + entry.remaining()));
      bucket.rest = ByteBuffer.allocate(size).put(bucket.rest.flip());
    }
    bucket.bytes += entry.remaining();
    bucket.rest.put(entry);
  }

  /** Adds bytes of any length, for {@link #take}. */
  void append(int number, ByteBuffer bytes) {
    Bucket bucket = buckets.get(number);
    bucket.bytes += bytes.remaining();
    for (int at = bytes.position(); at < bytes.limit(); at += BLOCK_BYTES) {
      bucket.written.add(write(bytes.slice(at, Math.min(BLOCK_BYTES, bytes.limit() - at))));
    }
  }

  /**
   * Moves all that was appended to a bucket into the buffer. Its room in the file is used again.
   */
  void take(int number, ByteBuffer into) {
    Bucket bucket = buckets.get(number);
    for (Block block : bucket.written) {
      read(block, into.slice(into.position(), block.bytes()));
      into.position(into.position() + block.bytes());
      free.add(block.at());
    }
    bucket.written.clear();
    bucket.bytes = 0;
  }

  long bytes(int bucket) {
    return buckets.get(bucket).bytes;
  }

  /** Each holds whole entries. */
  List<ByteBuffer> blocks(int number) {
    Bucket bucket = buckets.get(number);
    return Stream.concat(
            bucket.written.stream().map(block -> read(block, ByteBuffer.allocate(block.bytes()))),
            Stream.of(bucket.rest.duplicate().flip()))
        .toList();
  }

  private Block write(ByteBuffer bytes) {
    try {
      long at = free.isEmpty() ? BLOCK_BYTES * places++ : free.remove();
      var block = new Block(at, bytes.limit(), checksum(bytes));
      while (bytes.hasRemaining()) {
        file().write(bytes, at + bytes.position());
      }
      return block;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @CanIgnoreReturnValue
  private ByteBuffer read(Block block, ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        if (file().read(bytes, block.at() + bytes.position()) < 0) {
          throw new EOFException("the file is cut short");
        }
      }
      if (checksum(bytes) != block.checksum()) {
        throw new IOException("a block fails its checksum");
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return bytes.flip();
  }

  private static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate().rewind());
    return (int) crc.getValue();
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(folder, "aloof-", ".spool");
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private Unavailable failure(IOException cause) {
    return new Unavailable(
        "This load sorts its rows in %s, which failed: %s. Make room there, and load again."
            .formatted(folder, cause.getMessage()),
        cause);
  }

  /** Frees the file. A spool from which all was taken can be used again. */
  @Override
  public void close() {
    free.clear();
    places = 0;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException _) {
      // Nothing in it is needed any more, and the load may have committed.
    }
    file = null;
  }
}
