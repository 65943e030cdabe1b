package aloof.coordinator;

import aloof.ledger.ForgottenSnapshots;
import aloof.ledger.Records;
import aloof.proto.LedgerCommand;
import aloof.proto.PositionMark;
import aloof.proto.SnapshotRecord;
import aloof.proto.SyncReply;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds out which ready snapshots a bank still holds, so that just those are shown as ready. */
final class HeldSnapshots {
  private HeldSnapshots() {}

  /**
   * The pins to ask the bank about, by version. A snapshot that has just become ready is among
   * them, since the bank may have lost its pin while another bank was awaited.
   */
  static Map<Long, PositionMark> pins(String bank, Set<Long> checked, LeaderTerm lead) {
    Map<Long, PositionMark> pins = new TreeMap<>();
    lead.history.kept(SnapshotRecord.State.READY).stream()
        .filter(snapshot -> !checked.contains(snapshot.getVersion()))
        .filter(snapshot -> snapshot.getBanksList().contains(bank))
        .forEach(snapshot -> pins.put(snapshot.getVersion(), Records.pin(snapshot, bank)));
    return pins;
  }

  /** Writes the bank's answer to the ledger, if it is news. */
  static void note(String bank, Set<Long> asked, SyncReply answer, LeaderTerm lead) {
    Set<Long> lacked = Set.copyOf(answer.getLackedList());
    var news =
        LedgerCommand.Holds.newBuilder()
            .setBank(bank)
            .addAllForgotten(ForgottenSnapshots.news(answer.getForgottenList(), lead.history));
    for (long version : asked) {
      boolean lackedBefore = lead.ledger.snapshot(version).getLackedByList().contains(bank);
      if (lacked.contains(version) && !lackedBefore) {
        news.addLacked(version);
      } else if (!lacked.contains(version) && lackedBefore) {
        news.addHeld(version);
      }
    }
    if (news.getHeldCount() + news.getLackedCount() + news.getForgottenCount() > 0) {
      lead.write(LeaderTerm.command().setHolds(news));
    }
  }
}
