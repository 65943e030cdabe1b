package aloof.raft.ratis;

import aloof.proto.RaftSnapshot;
import aloof.raft.Checksummed;
import aloof.raft.FileSync;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** The files {@code snapshot.TERM_INDEX}, each a {@link Checksummed} {@link RaftSnapshot}. */
final class SnapshotFiles implements StateMachineStorage {
  private final Path folder;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  SnapshotFiles(Path folder) {
    this.folder = folder;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  LogPosition place() {
    SnapshotInfo snapshot = latest;
    return snapshot == null ? LogPosition.NONE : LogPosition.of(snapshot.getTermIndex());
  }

  synchronized @Nullable RaftSnapshot readLatest() throws IOException {
    SingleFileSnapshotInfo snapshot = findLatest();
    return snapshot == null
        ? null
        : RaftSnapshot.parseFrom(
            Checksummed.open(Files.readAllBytes(snapshot.getFile().getPath())));
  }

  synchronized Optional<Path> latestFile() throws IOException {
    return Optional.ofNullable(findLatest()).map(snapshot -> snapshot.getFile().getPath());
  }

  synchronized boolean isSound() {
    try {
      Optional<Path> file = latestFile();
      return file.isEmpty() || Checksummed.isSound(file.get());
    } catch (IOException _) {
      return false;
    }
  }

  /** Saves the machines. One at a time, so that none erases a bulk file that another lists. */
  synchronized SnapshotInfo write(StateMachines machines) throws IOException {
    RaftSnapshot snapshot = machines.save();
    machines.files().sync();
    LogPosition place = LogPosition.of(snapshot.getPlace());
    Path file =
        folder.resolve(SimpleStateMachineStorage.getSnapshotFileName(place.term(), place.index()));
    Path partial = folder.resolve("partial");
    Checksummed.write(partial, snapshot);
    FileSync.sync(partial);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    FileSync.sync(folder);
    findLatest();
    machines.files().dropUnused(snapshot.getFiles());
    return describe(file);
  }

  /** Makes a snapshot from the leader durable, which Ratis leaves to chance. */
  synchronized void adoptReceived() throws IOException {
    SingleFileSnapshotInfo snapshot = findLatest();
    if (snapshot != null) {
      FileSync.sync(snapshot.getFile().getPath());
      FileSync.sync(folder);
      FileSync.sync(folder.resolve(".."));
    }
  }

  @Override
  public synchronized void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    SingleFileSnapshotInfo keep = findLatest();
    for (Path file : MoreFiles.listFiles(folder)) {
      if (keep != null && !file.equals(keep.getFile().getPath())) {
        Files.delete(file);
      }
    }
  }

  private @Nullable SingleFileSnapshotInfo findLatest() throws IOException {
    List<Path> files = Files.exists(folder) ? MoreFiles.listFiles(folder) : List.of();
    latest =
        files.stream()
            .filter(
                f ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(f.toFile().getName())
                        .matches())
            .map(SnapshotFiles::describe)
            .max(Comparator.comparingLong(SnapshotInfo::getIndex))
            .orElse(null);
    return latest;
  }

  private static SingleFileSnapshotInfo describe(Path file) {
    return new SingleFileSnapshotInfo(
        new FileInfo(file, null),
        SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()));
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}
}
