package aloof.backup;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BackupManifest;
import aloof.proto.BackupPart;
import aloof.proto.PieceRef;
import aloof.server.setup.ClusterFolder;
import aloof.storage.catalog.Placement;
import aloof.storage.load.PieceCopier;
import aloof.storage.piece.PieceName;
import aloof.task.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Brings a folder up to date with a running site. The site holds nothing back for it. If a
 * compaction has erased a piece before its turn, the backup goes on with a newer state, of which it
 * has all but the latest changes by then.
 */
public final class Backup {
  private final String name;
  private final Site site;
  private final BackupFolder folder;
  private final BackupWriter writer;
  private final Scheduler scheduler;

  private Backup(
      String name, Site site, BackupFolder folder, BackupWriter writer, Scheduler scheduler) {
    this.name = name;
    this.site = site;
    this.folder = folder;
    this.writer = writer;
    this.scheduler = scheduler;
  }

  /**
   * Returns once the backup is durable.
   *
   * @param name a bank's, or the empty string for the ledger
   */
  public static Summary take(ClusterFolder cluster, String name, Path dir) {
    Site site = new Site(cluster, name);
    BackupFolder folder = new BackupFolder(dir);
    try (var writer = new BackupWriter(folder, name)) {
      return new Backup(name, site, folder, writer, cluster.scheduler()).take();
    } catch (IOException e) {
      throw cantWrite(folder, e);
    }
  }

  private Summary take() throws IOException {
    Optional<SiteState> previous =
        folder.hasManifest()
            ? Optional.of(SiteState.parse(folder.file(folder.manifest(name).getState())))
            : Optional.empty();
    return Attempts.whileProgressing(scheduler, writer::copiedBytes, () -> attempt(previous));
  }

  private Summary attempt(Optional<SiteState> previous) throws IOException {
    long now = scheduler.now().toEpochMilli();
    SiteState state = site.save();
    BackupManifest.Builder manifest = state.manifest(name).setTakenMillis(now);
    previous.ifPresent(earlier -> requireSuccessor(earlier, state));
    // Its restore would found another ledger, which no bank follows.
    if (name.isEmpty() && !state.isFounded()) {
      throw new Unavailable("No coordinator has led yet, so there is no ledger to back up.");
    }
    copyPieces(state);
    copyFiles(state);
    writer.commit(manifest, state);
    site.noteBackup(now);
    return Summary.of(manifest, state, writer.copiedBytes());
  }

  /** A nightly job must not replace the only good backup with one of a site that has lost data. */
  private void requireSuccessor(SiteState earlier, SiteState next) {
    if (!next.continues(earlier)) {
      throw new Refusal(
          "The backup in %s may hold data that %s has lost, so it was left as it is. Restore it, or back up to another folder."
              .formatted(folder.dir(), BackupFolder.describe(name)));
    }
  }

  private void copyPieces(SiteState state) {
    List<PieceRef> pieces = state.pieces();
    if (pieces.isEmpty()) {
      return;
    }
    var placement = new Placement(state.catalog().getHead().getLayout());
    PieceCopier copier = site.pieces();
    Site.inBatches(
        pieces,
        batch -> {
          List<PieceRef> missing = batch.stream().filter(piece -> !writer.has(piece)).toList();
          try {
            if (!missing.isEmpty()) {
              writer.put(copier.fetch(placement, missing));
            }
          } catch (IOException e) {
            throw cantWrite(folder, e);
          }
        });
    for (PieceRef piece : pieces) {
      if (!writer.has(piece)) {
        throw new Unavailable(
            "No running machine has a sound copy of " + PieceName.of(piece) + ".");
      }
    }
  }

  private void copyFiles(SiteState state) throws IOException {
    for (var file : state.files().entrySet()) {
      if (!writer.has(file.getKey())) {
        writer.put(
            site.read(
                BackupPart.newBuilder().setDigest(file.getKey()).setName(file.getValue()).build()));
      }
    }
  }

  private static UncheckedIOException cantWrite(BackupFolder folder, IOException cause) {
    return new UncheckedIOException("Can't write the backup to " + folder.dir(), cause);
  }
}
