package aloof.backup;

import aloof.proto.BackupManifestOrBuilder;
import aloof.proto.BankRecord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * What a backup holds.
 *
 * @param site a bank's name, or "the ledger"
 * @param position a bank's position, or the ledger's revision
 * @param members of the ledger: the banks that it takes for members
 */
public record Summary(
    String site,
    Instant takenAt,
    long position,
    int files,
    long copiedBytes,
    List<String> members) {
  static Summary of(BackupManifestOrBuilder manifest, SiteState state, long copiedBytes) {
    return new Summary(
        BackupFolder.describe(manifest.getSite()),
        Instant.ofEpochMilli(manifest.getTakenMillis()).truncatedTo(ChronoUnit.SECONDS),
        manifest.getSite().isEmpty()
            ? state.ledger().getHistory().getRevision()
            : state.catalog().getHead().getPosition(),
        1 + state.files().size() + state.pieces().size(),
        copiedBytes,
        state.ledger().getMembersList().stream()
            .filter(bank -> !bank.getLeft())
            .map(BankRecord::getName)
            .toList());
  }
}
