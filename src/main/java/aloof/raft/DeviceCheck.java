package aloof.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Objects;

/** Finds files that a restart of the machine would change, and saves them from the page cache. */
public final class DeviceCheck {
  /** Reads past the page cache. */
  public interface Device {
    byte[] read(Path file) throws IOException;
  }

  public static final DeviceCheck REAL = new DeviceCheck(DeviceReads::readAll);

  private final Device device;

  public DeviceCheck(Device device) {
    this.device = device;
  }

  /**
   * Whether the cache has bytes that the device doesn't give. Those that are written meanwhile are
   * passed over. False if the cache has no copy either, which any read shows.
   */
  public boolean isOnlyCached(Path file) {
    try {
      byte[] before = Files.readAllBytes(file);
      byte[] stored = readOrEmpty(file);
      if (Arrays.equals(before, stored)) {
        // This spares the heap a third copy of a large snapshot.
        return false;
      }
      byte[] after = Files.readAllBytes(file);
      for (int at = 0; at < Math.min(before.length, after.length); at++) {
        if (before[at] == after[at] && (at >= stored.length || stored[at] != before[at])) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  private byte[] readOrEmpty(Path file) {
    try {
      return device.read(file);
    } catch (IOException _) {
      return new byte[0];
    }
  }

  /** Gives such a file new sectors, by way of a draft. Nobody may write the file meanwhile. */
  public void mend(Path file, Path draft) throws IOException {
    if (isOnlyCached(file)) {
      System.getLogger("aloof.raft")
          .log(
              System.Logger.Level.WARNING, file + " is damaged on its disk, and is written again.");
      FileSync.sync(Files.write(draft, Files.readAllBytes(file)));
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      FileSync.sync(Objects.requireNonNull(file.getParent()));
    }
  }
}
