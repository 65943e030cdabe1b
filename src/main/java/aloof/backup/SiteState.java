package aloof.backup;

import aloof.ledger.Authors;
import aloof.ledger.Ledger;
import aloof.ledger.Stored;
import aloof.proto.BackupManifest;
import aloof.proto.BackupStamps;
import aloof.proto.LedgerState;
import aloof.proto.LoadReceipt;
import aloof.proto.PieceRef;
import aloof.proto.RaftFiles;
import aloof.proto.RaftSnapshot;
import aloof.proto.SavedCatalog;
import aloof.raft.ratis.BackupService;
import aloof.storage.catalog.Catalog;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The state of a site's Raft group at one entry, and what it lists. */
record SiteState(ByteString bytes, RaftSnapshot snapshot) {
  private static final long UPPER_HALF = -1L << 32;

  static SiteState parse(ByteString bytes) {
    return new SiteState(bytes, Stored.parse(RaftSnapshot.parser(), bytes));
  }

  static SiteState of(RaftSnapshot snapshot) {
    return new SiteState(snapshot.toByteString(), snapshot);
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

  ByteString machine(String name) {
    return snapshot.getMachinesOrDefault(name, ByteString.EMPTY);
  }

  List<PieceRef> pieces() {
    return catalog().getPartitionsList().stream()
        .flatMap(partition -> partition.getPiecesList().stream())
        .toList();
  }

  /**
   * A key for a restore of this state. Its upper half lets a later backup tell where it came from.
   */
  long restoreKey(long random) {
    return (digest().asReadOnlyByteBuffer().getLong() & UPPER_HALF) | (random >>> 32) | 1;
  }

  /** Whether the restore with this key was one of this state. */
  boolean isRestoredBy(long key) {
    return key != 0 && (key & UPPER_HALF) == (restoreKey(0) & UPPER_HALF);
  }

  /** Whether this is a ledger that was restored from the backup, and still awaits its operator. */
  boolean isUntouchedRestoreOf(SiteState backup) {
    LedgerState now = ledger();
    return backup.isRestoredBy(lastRestore())
        && now.getShutOutBy().isEmpty()
        && (now.getRestored() || now.getSettings().getHeld())
        && now.getSettingsKeysList().equals(backup.ledger().getSettingsKeysList());
  }

  private List<Long> stamps() {
    return Stored.parse(BackupStamps.parser(), machine(BackupService.STAMPS)).getStampsList();
  }

  private long lastRestore() {
    ByteString saved = machine(BackupService.RESTORER);
    return saved.isEmpty() ? 0 : saved.asReadOnlyByteBuffer().getLong();
  }

  /**
   * Whether this state grew out of the earlier one, so that a backup of it loses nothing. Counts
   * can't tell: a restore sets them back, and they rise again.
   */
  boolean continues(SiteState earlier) {
    // A backup from before release 0.4.0 has no stamp, and only the checks below.
    boolean stamped = !earlier.stamps().isEmpty();
    if (stamped && !stamps().contains(earlier.stamps().getLast())) {
      return false;
    }
    if (lastRestore() != earlier.lastRestore()) {
      return (stamped || earlier.isRestoredBy(lastRestore())) && holdsLoadsOf(earlier);
    }
    return (!earlier.isFounded() || hasFoundingOf(earlier))
        && snapshot.getPlace().getIndex() >= earlier.snapshot.getPlace().getIndex()
        && holdsLoadsOf(earlier)
        && Authors.continues(ledger(), earlier.ledger());
  }

  /** An origin of 0 doesn't tell: a bank that an early release founded has none. */
  boolean isFounded() {
    return catalog().getHead().getRevision() > 0 || ledger().getHistory().getLedgerId() != 0;
  }

  private boolean hasFoundingOf(SiteState earlier) {
    return catalog().getHead().getOrigin() == earlier.catalog().getHead().getOrigin()
        && ledger().getHistory().getLedgerId() == earlier.ledger().getHistory().getLedgerId();
  }

  /** A site whose folders were put back has had no restore, but lacks a receipt. */
  private boolean holdsLoadsOf(SiteState earlier) {
    SavedCatalog now = catalog();
    SavedCatalog then = earlier.catalog();
    if (then.getReceiptsCount() == 0) {
      return true;
    }
    LoadReceipt last = then.getReceiptsList().getLast();
    boolean agedOut =
        now.getReceiptsCount() > 0 && now.getReceipts(0).getPosition() > last.getPosition();
    return agedOut
        ? !earlier.stamps().isEmpty() || now.getHead().getHistory() == then.getHead().getHistory()
        : now.getReceiptsList().contains(last);
  }

  BackupManifest.Builder manifest(String site) {
    return BackupManifest.newBuilder().setSite(site).setState(digest());
  }
}
