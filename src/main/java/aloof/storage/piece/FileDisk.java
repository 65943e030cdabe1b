package aloof.storage.piece;

import static java.nio.file.StandardOpenOption.READ;

import aloof.raft.DeviceReads;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * The real disk. It reads and writes through streams, because a channel keeps a direct buffer as
 * large as its largest transfer for every thread that has used it.
 */
public final class FileDisk implements Disk {
  /** Smaller files go on the heap, which spares mappings. */
  private static final int MAP_FROM_BYTES = 32 << 10;

  /** The kernel takes the page cache in runs as long as a write, and long ones cost it less. */
  private static final int WRITE_BYTES = 256 << 10;

  private final Path folder;
  private final FileStore volume;
  private final ViewBudget budget;

  public FileDisk(Path folder) {
    this(folder, ViewBudget.OF_PROCESS);
  }

  FileDisk(Path folder, ViewBudget budget) {
    this.budget = budget;
    this.folder = folder.toAbsolutePath();
    try {
      Files.createDirectories(this.folder);
      force(this.folder.resolve(".."));
      volume = Files.getFileStore(this.folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<String> list() throws IOException {
    try (var files = Files.list(folder)) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    }
  }

  @Override
  public boolean has(String name) {
    // In doubt, the read will tell what is wrong.
    return !Files.notExists(folder.resolve(name));
  }

  @Override
  public void write(String name, ByteString bytes) throws IOException {
    try (var out = new FileOutputStream(folder.resolve(name).toFile())) {
      InputStream in = bytes.newInput();
      byte[] step = new byte[Math.clamp(bytes.size(), 1, WRITE_BYTES)];
      for (int count; (count = in.readNBytes(step, 0, step.length)) > 0; ) {
        out.write(step, 0, count);
      }
    }
  }

  @Override
  public void overwrite(String name, List<Patch> patches) throws IOException {
    try (FileChannel file = FileChannel.open(folder.resolve(name), StandardOpenOption.WRITE)) {
      for (Patch patch : patches) {
        ByteBuffer bytes = patch.bytes().asReadOnlyByteBuffer().slice();
        while (bytes.hasRemaining()) {
          file.write(bytes, patch.at() + bytes.position());
        }
      }
    }
  }

  @Override
  public void sync(String name) throws IOException {
    force(folder.resolve(name));
  }

  @Override
  public void evict(String name) {
    PageCache.drop(folder.resolve(name));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    force(folder);
  }

  @Override
  public ByteString read(String name) throws IOException {
    return UnsafeByteOperations.unsafeWrap(readArray(name));
  }

  @Override
  public ByteString readFromDevice(String name) throws IOException {
    return UnsafeByteOperations.unsafeWrap(
        DeviceReads.readAll(folder.resolve(name), volume.getBlockSize()));
  }

  @Override
  public FileView view(String name) throws IOException {
    long size = Files.size(folder.resolve(name));
    boolean small = size < MAP_FROM_BYTES;
    Semaphore room = small ? budget.heapBytes() : budget.mappings();
    int cost = small ? (int) size : 1;
    if (room.tryAcquire(cost)) {
      try {
        return new FileView.InMemory(map(name).andAfterUnmap(() -> room.release(cost)));
      } catch (IOException _) {
        room.release(cost); // A refused mapping is no damage. If the file has any, a read tells.
      }
    }
    return new FileView.OnDisk(folder.resolve(name), size);
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The mapping closes its arena.
  public Mapping map(String name) throws IOException {
    try (FileChannel file = FileChannel.open(folder.resolve(name), READ)) {
      long size = file.size();
      if (size < MAP_FROM_BYTES) {
        return Mapping.onHeap(readArray(name));
      }
      Arena arena = Arena.ofShared();
      MemorySegment mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
      Paging.onlyOnDemand(mapped);
      return new Mapping(mapped, () -> close(arena));
    }
  }

  private static boolean close(Arena arena) {
    try {
      arena.close();
      return true;
    } catch (IllegalStateException _) {
      return false; // A system call has the bytes.
    }
  }

  @Override
  public long freeBytes() throws IOException {
    return volume.getUsableSpace();
  }

  private byte[] readArray(String name) throws IOException {
    try (var in = new FileInputStream(folder.resolve(name).toFile())) {
      return in.readAllBytes();
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ)) {
      file.force(true);
    }
  }
}
