package aloof.raft;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Makes a file's bytes, or a folder's entries, durable. */
public final class FileSync {
  /** Writes all of a file. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private FileSync() {}

  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  public static void replace(Path file, byte[] bytes) throws IOException {
    replace(file, out -> out.write(bytes));
  }

  /**
   * Creates or replaces a file, and any missing folders. A power cut leaves the old file or the
   * whole new one, and the new one once this has returned. Only its owner may read it.
   */
  public static void replace(Path file, Content content) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    createFolders(folder);
    Path draft = Files.createTempFile(folder, ".new", "");
    try {
      try (var out = new BufferedOutputStream(Files.newOutputStream(draft))) {
        content.writeTo(out);
      }
      sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    sync(folder);
  }

  /** Creates a folder and its missing parents, so that a power cut leaves them. */
  public static void createFolders(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createFolders(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }
}
