package aloof.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The last entry known to be committed, stored as a {@link Sealed} term and index. It lets a member
 * apply its log without a quorum, and shows when a log has lost committed entries. An older mark is
 * as true as a newer one, so the file is never synced, and an unreadable one counts as none.
 */
final class CommitMark implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private final RandomAccessFile file;
  private volatile Place place;

  CommitMark(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    place = read(path);
  }

  private static Place read(Path path) {
    try {
      ByteBuffer body = ByteBuffer.wrap(Sealed.open(Files.readAllBytes(path)));
      return body.remaining() == 16 ? new Place(body.getLong(0), body.getLong(8)) : Place.NONE;
    } catch (IOException _) {
      return Place.NONE;
    }
  }

  Place place() {
    return place;
  }

  synchronized void raise(Place committed) {
    if (place.reaches(committed)) {
      return;
    }
    place = committed;
    try {
      file.seek(0);
      file.write(
          Sealed.seal(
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
