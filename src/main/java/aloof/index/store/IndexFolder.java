package aloof.index.store;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.model.Unavailable;
import aloof.storage.piece.Disk;
import aloof.task.Scheduler;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The folder of a node's index files. Each name starts with an id and a dot, and the files of an id
 * that nobody claims are swept away. So a crash at any step leaves nothing to undo. Safe for many
 * threads.
 */
final class IndexFolder {
  /** Rises with any change to what the files hold or mean, such as a margin or the encoding. */
  static final int FORMAT = 4;

  /** An index leaves this much of the disk to the records, which matter more. */
  static final long RESERVE_BYTES = 256 << 20;

  private static final int MAGIC = 0x58494c41; // ALIX

  private final Disk disk;
  private final Scheduler scheduler;
  private final AtomicInteger writers = new AtomicInteger();

  /** Whether a file may have been made since the last sweep listed them. */
  private final AtomicBoolean written = new AtomicBoolean(true);

  /** The claims at the last sweep, if that was finished. */
  private @Nullable Set<String> sweptFor;

  IndexFolder(Disk disk, Scheduler scheduler) {
    this.disk = disk;
    this.scheduler = scheduler;
  }

  Disk disk() {
    return disk;
  }

  String newId() {
    return HexFormat.of().toHexDigits(scheduler.randomLong());
  }

  /** Holds sweeps off while files are written that nobody claims yet. */
  <T> T unswept(Operation<T> writing) {
    writers.incrementAndGet();
    try {
      return io(writing);
    } finally {
      written.set(true);
      writers.decrementAndGet();
    }
  }

  interface Operation<T> {
    T run() throws IOException;
  }

  private static <T> T io(Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException e) {
      throw new Unavailable("The index can't be kept on disk: " + e.getMessage(), e);
    }
  }

  List<String> list() {
    return io(disk::list);
  }

  boolean has(String name) {
    return io(() -> disk.has(name));
  }

  long freeBytes() {
    return io(disk::freeBytes);
  }

  void requireRoom(long bytes) {
    if (freeBytes() - bytes < RESERVE_BYTES) {
      throw new Unavailable("The disk has no room for the index.");
    }
  }

  void write(String name, ByteString bytes) {
    requireRoom(bytes.size());
    io(
        () -> {
          disk.write(name, bytes);
          return name;
        });
  }

  void overwrite(String name, List<Disk.Patch> patches) {
    io(
        () -> {
          disk.overwrite(name, patches);
          return name;
        });
  }

  void sync(String name) {
    io(
        () -> {
          disk.sync(name);
          return name;
        });
  }

  void syncNames() {
    io(
        () -> {
          disk.syncFolder();
          return this;
        });
  }

  /** What stays is left to the next sweep. */
  void delete(String name) {
    try {
      disk.delete(name);
    } catch (IOException _) {
      // The sweep reports it.
    }
  }

  /** Starts a file that says what it is: blocks of another vector width can't be read either. */
  static ArrayWriter header() {
    return new ArrayWriter().number(MAGIC).number(FORMAT).number(WIDTH);
  }

  /** Adds a checksum, and puts the file in place durably, in one step. */
  void replace(String name, ArrayWriter contents) {
    requireRoom(contents.bytes().size() + (long) Integer.BYTES);
    replaceUsingReserve(name, contents);
  }

  void replaceUsingReserve(String name, ArrayWriter contents) {
    ByteString bytes = contents.number(checksum(contents.bytes())).bytes();
    String unfinished = newId() + ".tmp";
    unswept(
        () -> {
          disk.write(unfinished, bytes);
          disk.sync(unfinished);
          disk.rename(unfinished, name);
          disk.syncFolder();
          return name;
        });
  }

  /** What follows the header of a file that was {@link #replace replaced}, verified. */
  ArrayReader read(String name) throws IOException {
    ByteString bytes = disk.read(name);
    int end = bytes.size() - Integer.BYTES;
    if (end < 0
        || new ArrayReader(bytes.substring(end)).number() != checksum(bytes.substring(0, end))) {
      throw new IOException(name + " fails its checksum");
    }
    ByteString header = header().bytes();
    if (!bytes.startsWith(header)) {
      throw new IOException(name + " is of another format, or for another kind of processor");
    }
    return new ArrayReader(bytes.substring(header.size()));
  }

  private static int checksum(ByteString bytes) {
    CRC32C crc = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  /**
   * Durably deletes the files of all ids but the claimed ones, unless some are being written. For
   * one thread.
   */
  void sweep(Supplier<Set<String>> claimed) {
    if (!written.getAndSet(false) && claimed.get().equals(sweptFor)) {
      return;
    }
    sweptFor = null;
    List<String> names = list();
    // In this order, since what is written is claimed before its writer leaves.
    if (writers.get() > 0) {
      return;
    }
    Set<String> kept = claimed.get();
    List<String> unclaimed =
        names.stream().filter(name -> !kept.contains(name.split("\\.", -1)[0])).toList();
    if (!unclaimed.isEmpty()) {
      io(
          () -> {
            for (String name : unclaimed) {
              disk.delete(name);
            }
            disk.syncFolder();
            return unclaimed;
          });
    }
    sweptFor = kept;
  }
}
