package aloof.backup;

import aloof.ledger.Ledger;
import aloof.ledger.Stored;
import aloof.proto.BackupManifest;
import aloof.proto.CatalogHead;
import aloof.proto.HistoryPage;
import aloof.proto.LedgerState;
import aloof.proto.PieceRef;
import aloof.proto.RaftFiles;
import aloof.proto.RaftSnapshot;
import aloof.proto.SavedCatalog;
import aloof.raft.BackupService;
import aloof.storage.catalog.Catalog;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The state of a site's Raft group at one entry, and what it lists. */
record SiteState(ByteString bytes, RaftSnapshot snapshot) {
  static SiteState parse(ByteString bytes) {
    return new SiteState(bytes, Stored.parse(RaftSnapshot.parser(), bytes));
  }

  ByteString digest() {
    return BackupService.digest(bytes);
  }

  /** The bulk files' digests, each with one of its names. */
  Map<ByteString, String> files() {
    Map<ByteString, String> files = new LinkedHashMap<>();
    RaftFiles listed = snapshot.getFiles();
    for (int i = 0; i < listed.getNamesCount(); i++) {
      files.put(listed.getDigests(i), listed.getNames(i));
    }
    return files;
  }

  /** Empty for the ledger. */
  SavedCatalog catalog() {
    return Stored.parse(SavedCatalog.parser(), machine(Catalog.NAME));
  }

  /** Empty for a bank. */
  LedgerState ledger() {
    return Stored.parse(LedgerState.parser(), machine(Ledger.NAME));
  }

  private ByteString machine(String name) {
    return snapshot.getMachinesOrDefault(name, ByteString.EMPTY);
  }

  List<PieceRef> pieces() {
    return catalog().getPartitionsList().stream()
        .flatMap(partition -> partition.getPiecesList().stream())
        .toList();
  }

  BackupManifest.Builder manifest(String site) {
    var manifest = BackupManifest.newBuilder().setSite(site).setState(digest());
    if (site.isEmpty()) {
      HistoryPage history = ledger().getHistory();
      return manifest.setOrigin(history.getLedgerId()).setProgress(history.getRevision());
    }
    CatalogHead head = catalog().getHead();
    return manifest.setOrigin(head.getOrigin()).setProgress(head.getLastTicket());
  }
}
