package aloof.ledger;

import aloof.proto.HistoryGap;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Lets a history go on from a backup although the banks' copies are ahead of it. They have used
 * later revisions, runs and snapshots, so the restored ledger skips to the clock's milliseconds. A
 * fixed jump would not do, since one backup may be restored twice.
 *
 * <p>Each new run or snapshot raises the revision, so no number is above the revision that made it.
 * A ledger that goes on from above a bank's revision therefore uses none of that bank's numbers.
 */
final class HistoryGaps {
  static final String REASON = "The ledger was restored from a backup.";

  /** Covers what the other ledger did that the bank had not copied yet, or had only pinned. */
  private static final long MARGIN = 60_000;

  private HistoryGaps() {}

  static void open(History history, long nowMillis, int format) {
    history.skipTo(nowMillis);
    if (format > 5) {
      forgetEarlierSnapshots(history);
    }
    var gap =
        HistoryGap.newBuilder()
            .setLastRun(lastRun(history))
            .setLastSnapshot(lastSnapshot(history))
            .setResumedAt(format > 3 ? history.revision() : nowMillis / 1000);
    history.change(history.status().toBuilder().addGaps(gap));
  }

  /**
   * The banks may also hold snapshots below the backup's last of which it knows too little: one
   * that it was still cutting, or one that only a bank had which a rebuild has left out.
   */
  private static void forgetEarlierSnapshots(History history) {
    long before = 0;
    for (long version : history.snapshotVersions().reversed()) {
      skipSnapshots(history, before, version);
      before = version;
    }
    for (SnapshotRecord cutting : history.kept(SnapshotRecord.State.CUTTING)) {
      skipSnapshots(history, cutting.getVersion() - 1, cutting.getVersion() + 1);
      ForgottenSnapshots.forget(cutting, history);
    }
  }

  /** Puts the snapshots between two numbers into a gap, unless there are none or one has them. */
  private static void skipSnapshots(History history, long after, long before) {
    if (after + 1 < before
        && gaps(history)
            .noneMatch(gap -> gap.getLastSnapshot() <= after && before <= gap.getResumedAt())) {
      var gap = HistoryGap.newBuilder().setLastRun(before).setLastSnapshot(after);
      history.change(history.status().toBuilder().addGaps(gap.setResumedAt(before)));
    }
  }

  /** Makes the last gap reach past a revision of a ledger that was restored by a faster clock. */
  static void widen(History history, long revision) {
    history.skipTo(revision + MARGIN);
    var gap = history.status().getGapsList().getLast().toBuilder().setResumedAt(history.revision());
    history.change(history.status().toBuilder().addGaps(gap));
  }

  static long nextRun(History history) {
    return next(history, lastRun(history));
  }

  static long nextSnapshot(History history) {
    return next(history, lastSnapshot(history));
  }

  private static long next(History history, long last) {
    return gaps(history).mapToLong(HistoryGap::getResumedAt).reduce(last + 1, Math::max);
  }

  private static long lastRun(History history) {
    return history.runs(1).stream().mapToLong(run -> run.getQuestion().getRun()).sum();
  }

  private static long lastSnapshot(History history) {
    return history.snapshots(1).stream().mapToLong(SnapshotRecord::getVersion).sum();
  }

  /**
   * What becomes of a copy's open runs and snapshots that the ledger no longer knows.
   *
   * @param ready says it for a ready snapshot
   */
  static List<Message> lost(History copy, UnaryOperator<SnapshotRecord> ready) {
    List<Message> ended = new ArrayList<>();
    for (RunRecord run : copy.running()) {
      if (inGap(copy, HistoryGap::getLastRun, run.getQuestion().getRun())) {
        ended.add(
            run.toBuilder()
                .setStatus(RunRecord.Status.INCOMPLETE)
                .setEndedAt(run.getRequestedAt())
                .setReason(REASON)
                .build());
      }
    }
    for (var state : List.of(SnapshotRecord.State.CUTTING, SnapshotRecord.State.READY)) {
      for (SnapshotRecord snapshot : copy.kept(state)) {
        if (inGap(copy, HistoryGap::getLastSnapshot, snapshot.getVersion())) {
          ended.add(
              state == SnapshotRecord.State.READY ? ready.apply(snapshot) : retired(snapshot));
        }
      }
    }
    return ended;
  }

  static SnapshotRecord retired(SnapshotRecord snapshot) {
    return snapshot.toBuilder().setState(SnapshotRecord.State.RETIRED).build();
  }

  static boolean inGap(History history, ToLongFunction<HistoryGap> last, long number) {
    return gaps(history)
        .anyMatch(gap -> last.applyAsLong(gap) < number && number < gap.getResumedAt());
  }

  private static Stream<HistoryGap> gaps(History history) {
    return history.status().getGapsList().stream();
  }
}
