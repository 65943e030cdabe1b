package aloof.server.process;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.rpc.Method;
import aloof.rpc.Role;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Keeps a data folder to one process and one owner. The owner's name is that of an empty lock file,
 * so no damage to the folder's contents can lock the owner out.
 */
public final class DataFolder {
  /** A lock lasts only while it is reachable. */
  private static final List<FileLock> HELD = new CopyOnWriteArrayList<>();

  /** Whether the process found its data in its folder when it started. */
  public static final Method<Empty, BoolValue> WAS_USED =
      new Method<>(
          "server.folderWasUsed",
          Empty.getDefaultInstance(),
          BoolValue.getDefaultInstance(),
          Set.of(Role.BACKUP));

  private DataFolder() {}

  /** Whether a process runs on the folder. */
  static boolean isClaimed(Path folder) {
    try (var locks = Files.newDirectoryStream(folder, "*.lock")) {
      for (Path lock : locks) {
        try (FileChannel file = FileChannel.open(lock)) {
          if (file.tryLock(0, Long.MAX_VALUE, true) == null) {
            return true;
          }
        }
      }
      return false;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns whether the owner has run on it before. */
  public static boolean claim(Path folder, String owner) {
    Path own = folder.resolve(owner + ".lock");
    boolean used = Files.exists(own);
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      try (var locks = Files.newDirectoryStream(folder, "*.lock")) {
        for (Path lock : locks) {
          if (!lock.equals(own)) {
            throw new Refusal(
                "%s holds another process's data (%s), not %s's."
                    .formatted(folder, lock.getFileName(), owner));
          }
        }
      }
      FileLock lock =
          FileChannel.open(own, StandardOpenOption.CREATE, StandardOpenOption.WRITE).tryLock();
      if (lock == null) {
        throw new Unavailable(owner + " is already running on " + folder + ".");
      }
      HELD.add(lock);
      // Stores sync their own folders, which is of no use if this one's entry is lost.
      for (Path above = folder; above != null; above = above.getParent()) {
        if (Files.isWritable(above)) {
          try (FileChannel entries = FileChannel.open(above)) {
            entries.force(true);
          }
        }
      }
      return used;
    } catch (IOException e) {
      throw new Unavailable("Can't use the data folder " + folder + ": " + e + ".", e);
    }
  }
}
