package aloof.ledger;

import aloof.proto.ForgottenSnapshot;
import aloof.proto.HistoryGap;
import aloof.proto.SchemaVersion;
import aloof.proto.SnapshotRecord;
import aloof.proto.SnapshotRecord.State;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The snapshots between a ledger's backup and its restore. A bank keeps them, since its lists need
 * them for values and cases, and names them to the ledger. That lists them, so that the retention
 * and the operator retire them like any other.
 *
 * <p>The ledger's record of one covers no bank, or it would replace the bank's own, which has the
 * positions. So the banks hear of its retirement through the status.
 */
public final class ForgottenSnapshots {
  private static final String REASON =
      "It is later than the backup that the ledger was restored from, and the banks keep it only for their lists.";

  /** Bounds what a bank can add to the ledger. Any further ones are listed as others go. */
  private static final int MAX_KEPT = 20_000;

  private ForgottenSnapshots() {}

  /**
   * What a bank's copy makes of a ready one.
   *
   * @param schemas the copy's before the restore, since the ledger may use their numbers again
   */
  static UnaryOperator<SnapshotRecord> keeping(History copy, List<SchemaVersion> schemas) {
    return snapshot -> {
      int version = Schemas.versionOf(snapshot);
      boolean hasSchema = version == 1 || snapshot.hasForgottenSchema();
      if (copy.status().getReleasedList().contains(snapshot.getVersion())
          || (!hasSchema && version > schemas.size())) {
        return HistoryGaps.retired(snapshot);
      }
      return hasSchema
          ? snapshot
          : snapshot.toBuilder().setForgottenSchema(schemas.get(version - 1)).build();
    };
  }

  /** What a rebuilt ledger makes of a ready one. Its schema's number may be another's by now. */
  static SnapshotRecord unrunnable(SnapshotRecord snapshot) {
    return snapshot.toBuilder().setReason(REASON).build();
  }

  /** A copy's snapshots, newest first, of which the forgotten ones say that they can't be run. */
  public static List<SnapshotRecord> listedIn(History copy, int limit) {
    return copy.snapshots(limit).stream()
        .map(
            cut ->
                cut.getState() == State.READY && copy.isForgotten(cut.getVersion())
                    ? unrunnable(cut)
                    : cut)
        .toList();
  }

  public static List<ForgottenSnapshot> keptIn(History copy) {
    return copy.kept(State.READY).stream()
        .filter(snapshot -> copy.isForgotten(snapshot.getVersion()))
        .map(
            snapshot ->
                ForgottenSnapshot.newBuilder()
                    .setVersion(snapshot.getVersion())
                    .setRequestedAt(snapshot.getRequestedAt())
                    .setSchemaVersion(snapshot.getSchemaVersion())
                    .build())
        .toList();
  }

  /**
   * Those that the ledger has yet to list, as far as it has room for them, or to release. A rebuilt
   * one may have another bank's retired record, whose revision this bank has long passed.
   */
  public static List<ForgottenSnapshot> news(List<ForgottenSnapshot> kept, History ledger) {
    Set<Long> released = Set.copyOf(ledger.status().getReleasedList());
    return kept.stream()
        .filter(each -> ledger.isForgotten(each.getVersion()))
        .filter(each -> !released.contains(each.getVersion()))
        .filter(
            each ->
                ledger.isGone(each.getVersion()) || ledger.snapshot(each.getVersion()).isEmpty())
        .limit(Math.max(0, MAX_KEPT - ledger.kept(State.READY).size()))
        .toList();
  }

  static void note(List<ForgottenSnapshot> kept, History ledger) {
    // The retention goes by the order of versions, so a later date would hold up the new ones.
    long restoredAt =
        ledger.status().getGapsList().stream().mapToLong(HistoryGap::getResumedAt).max().orElse(0);
    for (ForgottenSnapshot each : news(kept, ledger)) {
      if (ledger.isGone(each.getVersion())) {
        release(each.getVersion(), ledger);
        continue;
      }
      ledger.change(
          SnapshotRecord.newBuilder()
              .setVersion(each.getVersion())
              .setState(State.READY)
              .setRequestedAt(Math.min(each.getRequestedAt(), restoredAt))
              .setSchemaVersion(each.getSchemaVersion())
              .setReason(REASON));
    }
  }

  /**
   * Lists one that the backup was still cutting. It may have become ready and got a list, which
   * would lose its values if the banks heard that it was abandoned.
   */
  static void forget(SnapshotRecord cutting, History ledger) {
    ledger.change(unrunnable(cutting).toBuilder().setState(State.READY).clearBanks().clearKey());
  }

  /** Tells the banks that a snapshot is retired, if its record can't. */
  static void noteRetired(SnapshotRecord retired, History ledger) {
    if (retired.getBanksCount() == 0 && ledger.isForgotten(retired.getVersion())) {
      release(retired.getVersion(), ledger);
    }
  }

  private static void release(long version, History ledger) {
    ledger.change(ledger.status().toBuilder().addReleased(version));
  }
}
