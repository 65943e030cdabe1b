package aloof.raft.ratis;

import aloof.raft.Checksummed;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The last entry known to be committed, stored as a {@link Checksummed} term and index. It lets a
 * member apply its log without a quorum, and shows when a log has lost committed entries. An older
 * mark is as true as a newer one, so the file is never synced, and an unreadable one counts as
 * none.
 */
final class CommitMark implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private final RandomAccessFile file;
  private volatile LogPosition place;

  CommitMark(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    place = read(path);
  }

  private static LogPosition read(Path path) {
    try {
      ByteBuffer body = ByteBuffer.wrap(Checksummed.open(Files.readAllBytes(path)));
      return body.remaining() == 16
          ? new LogPosition(body.getLong(0), body.getLong(8))
          : LogPosition.NONE;
    } catch (IOException _) {
      return LogPosition.NONE;
    }
  }

  LogPosition place() {
    return place;
  }

  synchronized void raise(LogPosition committed) {
    if (place.reaches(committed)) {
      return;
    }
    place = committed;
    try {
      file.seek(0);
      file.write(
          Checksummed.seal(
              ByteBuffer.allocate(16).putLong(place.term()).putLong(place.index()).array()));
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "The commit mark was not written: " + e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
