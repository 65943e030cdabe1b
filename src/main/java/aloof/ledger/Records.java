package aloof.ledger;

import aloof.proto.ConsortiumStatus;
import aloof.proto.HistoryPage;
import aloof.proto.PositionMark;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import com.google.protobuf.Message;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a {@link History} needs to know of its three kinds of records: runs, snapshots, the status.
 */
public final class Records {
  private Records() {}

  static long revisionOf(Message record) {
    return switch (record) {
      case RunRecord run -> run.getRevision();
      case SnapshotRecord snapshot -> snapshot.getRevision();
      default -> ((ConsortiumStatus) record).getRevision();
    };
  }

  /** Whether it will never change again. */
  static boolean isSettled(Message record) {
    return switch (record) {
      case RunRecord run -> run.getStatus() != RunRecord.Status.RUNNING;
      case SnapshotRecord snapshot ->
          snapshot.getState() == SnapshotRecord.State.ABANDONED
              || snapshot.getState() == SnapshotRecord.State.RETIRED;
      default -> false;
    };
  }

  /** Whether a member bank asked for it. */
  static boolean isMembers(RunRecord run) {
    return !List.of(Ledger.OPERATOR, Ledger.SCHEDULE).contains(run.getRequestedBy());
  }

  /** Whether the bank may hear of it. */
  public static boolean covers(Message record, String bank) {
    return switch (record) {
      case RunRecord run -> Coverage.banks(run).contains(bank);
      case SnapshotRecord snapshot -> snapshot.getBanksList().contains(bank);
      default -> true;
    };
  }

  static void append(HistoryPage.Builder page, Message record) {
    switch (record) {
      case RunRecord run -> page.addRuns(run);
      case SnapshotRecord snapshot -> page.addSnapshots(snapshot);
      default -> page.setStatus((ConsortiumStatus) record);
    }
  }

  /** A page's records by their revisions. */
  static NavigableMap<Long, Message> records(HistoryPage page) {
    NavigableMap<Long, Message> records = new TreeMap<>();
    page.getRunsList().forEach(run -> records.put(run.getRevision(), run));
    page.getSnapshotsList().forEach(snapshot -> records.put(snapshot.getRevision(), snapshot));
    if (page.hasStatus()) {
      records.put(page.getStatus().getRevision(), page.getStatus());
    }
    return records;
  }

  /** Where the bank pinned a ready snapshot. */
  public static PositionMark pin(SnapshotRecord snapshot, String bank) {
    int seat = snapshot.getBanksList().indexOf(bank);
    return PositionMark.newBuilder()
        .setPosition(snapshot.getPositions(seat))
        .setStamp(seat < snapshot.getStampsCount() ? snapshot.getStamps(seat) : 0)
        .build();
  }
}
