package aloof.raft.membership;

import aloof.proto.Seating;
import aloof.raft.FileSync;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A process's Raft folder, and the founding that its log belongs to. An emptied site counts terms
 * and indexes anew, so a log from before would pass for a part of the new one, or for a better one.
 */
public record RaftFolder(Path path) {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private SeatingFile note() {
    return new SeatingFile(path.resolve("founding"));
  }

  /** A seating with only the log's founding, which is 0 if that is not known. */
  public Seating origin() {
    return note().read();
  }

  /** The folder is read first, since a log's founding reaches the seating before it. */
  public boolean isOfAnotherFounding(Seats seats) {
    return Seats.areApart(origin().getFounding(), seats.current().getFounding());
  }

  /** Notes the founding that the log has applied. */
  public void adopt(Seating seating) {
    if (seating.getFounding() != 0 && origin().getFounding() == 0 && Files.exists(path)) {
      var _ = note().write(Seating.newBuilder().setFounding(seating.getFounding()).build());
    }
  }

  /** Leaves the process as one with an empty disk, and deletes nothing. The log must be closed. */
  public void setAside() {
    Path aside = Path.of(path + "." + UUID.randomUUID());
    try {
      Files.move(path, aside);
      FileSync.sync(aside.toAbsolutePath().resolveSibling(""));
    } catch (IOException e) {
      throw new UncheckedIOException("Can't set aside " + path, e);
    }
    LOG.log(
        Level.WARNING, "Its Raft log is from before its group's founding, and is now in " + aside);
  }
}
