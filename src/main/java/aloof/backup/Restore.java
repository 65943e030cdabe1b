package aloof.backup;

import aloof.model.Refusal;
import aloof.proto.BackupManifest;
import aloof.server.setup.ClusterFolder;
import aloof.storage.catalog.PieceLists;
import aloof.storage.load.Uploader;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Puts a backup on a site's emptied, running machines. After a failure it can be repeated. */
public final class Restore {
  private Restore() {}

  /**
   * Returns once the backup is the site's state.
   *
   * @param name a bank's, or the empty string for the ledger
   * @param notices told why the restored bank answers nobody yet, if it doesn't
   */
  public static Summary run(
      ClusterFolder cluster, String name, Path dir, Consumer<String> notices) {
    Site site = new Site(cluster, name);
    BackupFolder folder = new BackupFolder(dir);
    BackupManifest manifest = folder.manifest(name);
    SiteState state = SiteState.parse(folder.file(manifest.getState()));
    // All is checked first, so that a damaged backup leaves the site as it was.
    long bytes = state.bytes().size() + PieceLists.bytes(state.pieces());
    for (ByteString digest : state.files().keySet()) {
      bytes += folder.file(digest).size();
    }
    Site.inBatches(state.pieces(), batch -> batch.forEach(folder::piece));

    try {
      put(state, folder, site, name);
    } catch (Refusal e) {
      throw site.naming(e);
    }
    if (!name.isEmpty()) {
      site.awaitAdmission().ifPresent(notices);
    }
    return Summary.of(manifest, state, bytes);
  }

  private static void put(SiteState state, BackupFolder folder, Site site, String name) {
    if (!name.isEmpty()) {
      Uploader uploader = site.pieces().beginRestore(state.catalog().getPartitionsCount());
      Site.inBatches(
          state.pieces(), batch -> uploader.store(batch.stream().map(folder::piece).toList()));
    }
    site.stage(state.bytes());
    state.files().keySet().forEach(digest -> site.stage(folder.file(digest)));
    site.finish(state);
  }
}
