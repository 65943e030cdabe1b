package aloof.raft.bulk;

import aloof.raft.DeviceCheck;
import aloof.raft.FileSync;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The bytes of a member's {@code BulkFiles}, in a flat folder of files that are named by their
 * SHA-256. A new file isn't synced until a snapshot needs it, since replaying the log makes it
 * again.
 */
public final class BulkFolder {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private final Path folder;

  /** The files that are not durable yet. Changed only under this object's lock. */
  private final Set<HashCode> unsynced = new HashSet<>();

  /** Those of them that the disk did not take. */
  private final Map<HashCode, ByteString> unwritten = new ConcurrentHashMap<>();

  public BulkFolder(Path folder) {
    this.folder = folder;
  }

  public static HashCode digest(ByteString bytes) {
    return Hashing.sha256().hashBytes(bytes.asReadOnlyByteBuffer());
  }

  synchronized HashCode add(ByteString bytes) {
    HashCode digest = digest(bytes);
    // Writing a sound file again would make it unsynced under a snapshot that counts on it.
    if (read(digest).isEmpty()) {
      try {
        write(digest, bytes);
      } catch (IOException e) {
        LOG.log(System.Logger.Level.WARNING, file(digest) + " waits in memory: " + e);
        unwritten.put(digest, bytes);
      }
    }
    unsynced.add(digest);
    return digest;
  }

  /** Empty if the file is missing or damaged. */
  Optional<ByteString> read(HashCode digest) {
    ByteString waiting = unwritten.get(digest);
    if (waiting != null) {
      return Optional.of(waiting);
    }
    // A stream, because a channel keeps a direct buffer of the file's size for each thread.
    try (InputStream in = new FileInputStream(file(digest).toFile())) {
      return Optional.of(UnsafeByteOperations.unsafeWrap(in.readAllBytes()))
          .filter(bytes -> digest(bytes).equals(digest));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Writes a file again if it is sound only in the page cache. */
  synchronized void mend(HashCode digest) {
    try {
      DeviceCheck.REAL.mend(file(digest), folder.resolve("partial"));
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, file(digest) + " can't be written again: " + e);
    }
  }

  /** A stretch of a file, unchecked. It is short or empty where the file ends or is missing. */
  ByteString part(HashCode digest, int offset, int length) {
    ByteString waiting = unwritten.get(digest);
    try (InputStream in =
        waiting == null ? new FileInputStream(file(digest).toFile()) : waiting.newInput()) {
      in.skipNBytes(offset);
      return UnsafeByteOperations.unsafeWrap(in.readNBytes(length));
    } catch (IOException _) {
      return ByteString.EMPTY;
    }
  }

  /** Makes durable all that was added before the call. */
  void sync() throws IOException {
    List<HashCode> due = unsynced();
    for (HashCode digest : due) {
      sync(digest);
    }
    if (!due.isEmpty()) {
      FileSync.sync(folder);
      FileSync.sync(folder.resolve(".."));
      synced(due);
    }
  }

  private synchronized List<HashCode> unsynced() {
    return List.copyOf(unsynced);
  }

  private synchronized void synced(List<HashCode> digests) {
    digests.forEach(unsynced::remove);
  }

  private synchronized void sync(HashCode digest) throws IOException {
    ByteString waiting = unwritten.get(digest);
    if (waiting != null) {
      write(digest, waiting);
      unwritten.remove(digest);
    }
    if (Files.exists(file(digest))) {
      FileSync.sync(file(digest));
    }
  }

  synchronized void keepOnly(Set<HashCode> wanted) throws IOException {
    unsynced.retainAll(wanted);
    unwritten.keySet().retainAll(wanted);
    if (Files.exists(folder)) {
      Set<Path> kept = wanted.stream().map(this::file).collect(Collectors.toSet());
      for (Path file : MoreFiles.listFiles(folder)) {
        if (!kept.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }

  private void write(HashCode digest, ByteString bytes) throws IOException {
    Path partial = Files.createDirectories(folder).resolve("partial");
    try (OutputStream out = new FileOutputStream(partial.toFile())) {
      bytes.newInput().transferTo(out);
    }
    Files.move(partial, file(digest), StandardCopyOption.ATOMIC_MOVE);
  }

  Path file(HashCode digest) {
    return folder.resolve(digest.toString());
  }
}
