package aloof.raft.membership;

import aloof.proto.Seating;
import aloof.raft.Checksummed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A {@link Checksummed} {@link Seating}, which says where to look after a start. No guarantee rests
 * on it, so it is never synced, and an unreadable one counts as none.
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
      Path draft = Files.write(Path.of(path + ".new"), Checksummed.seal(seating.toByteArray()));
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
