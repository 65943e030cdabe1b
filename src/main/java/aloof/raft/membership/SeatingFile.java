package aloof.raft.membership;

import aloof.proto.Seating;
import aloof.raft.Checksummed;
import aloof.raft.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A {@link Checksummed} {@link Seating}, which says where to look after a start. Without it a
 * member would wait for retired ones, so it is synced. An unreadable one counts as none.
 */
public record SeatingFile(Path path) {
  public Seating read() {
    try {
      return Seating.parseFrom(Checksummed.open(Files.readAllBytes(path)));
    } catch (IOException _) {
      return Seating.getDefaultInstance();
    }
  }

  /** Says whether it could, which it can't on a full disk or in a read-only folder. */
  public boolean write(Seating seating) {
    try {
      if (!seating.equals(read())) {
        FileSync.replace(path, Checksummed.seal(seating.toByteArray()));
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
