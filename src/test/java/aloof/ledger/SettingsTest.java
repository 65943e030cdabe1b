package aloof.ledger;

import static aloof.ledger.TestLedger.top;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.model.Refusal;
import aloof.proto.AdmitBank;
import aloof.proto.ChangeSettings;
import aloof.proto.CutSnapshot;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.PositionMark;
import aloof.proto.TakeOver;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator's changes, when they come late and when the ledger goes back. */
class SettingsTest {
  private final TestLedger test = new TestLedger();
  private long reports;

  /** A change as its sender makes it, from the status of this moment. */
  private ChangeSettings.Builder read() {
    return ChangeSettings.newBuilder().setIfVersion(test.history.status().getSettingsVersion());
  }

  private static PositionMark mark(long position) {
    return PositionMark.newBuilder().setPosition(position).setStamp(position).build();
  }

  private void report(long position, long lacking) {
    var report =
        LedgerCommand.Report.newBuilder().setBank("a").setAfter(reports).setVersion(++reports);
    report.getReportBuilder().setMark(mark(position)).addLacking(mark(lacking));
    test.apply(LeaderTerm.command().setReport(report));
  }

  @Test
  void aLateChangeDoesNotUndoALaterOneThatChangedNothing() {
    ChangeSettings.Builder late = read().setRetentionMillis(1000);
    test.change(read().setRetentionMillis(Ledger.DEFAULT_RETENTION.toMillis()));
    assertThrows(Refusal.class, () -> test.change(late));
    assertEquals(Ledger.DEFAULT_RETENTION.toMillis(), test.ledger.settings().getRetentionMillis());
  }

  @Test
  void aChangeFromBeforeARestoreIsRefused() {
    ChangeSettings.Builder late = read().setRemove("b");
    test.restore(test.ledger.save());
    assertThrows(Refusal.class, () -> test.change(late));
  }

  @Test
  void aCopyThatTakesOverAtARestoredLedgerIsBehindUntilItsLossIsAccepted() {
    report(5, 0);
    test.change(read().setTakeOver(TakeOver.newBuilder().setBank("a").setIncarnation(1)));
    assertTrue(test.history.behind("a").isEmpty());
    test.restore(test.ledger.save());
    test.change(read().setTakeOver(TakeOver.newBuilder().setBank("a").setIncarnation(2)));
    assertTrue(test.history.behind("a").orElseThrow().contains("may have lost"));
    test.change(read().setAcceptLoss("a").setIfLosses(test.history.status().getLosses()));
    assertTrue(test.history.behind("a").isEmpty());
  }

  @Test
  void aBankThatJoinedAfterTheLedgersBackupIsBehindIfACopyTakesOver() {
    test.restore(test.ledger.save());
    test.change(read().setAdmit(AdmitBank.newBuilder().setName("north").setAuthority("pem")));
    test.change(read().setTakeOver(TakeOver.newBuilder().setBank("north").setIncarnation(2)));
    assertTrue(test.history.behind("north").isPresent());
  }

  private long cut(String by) {
    var cut = CutSnapshot.newBuilder().setKey("night");
    return test.apply(LeaderTerm.command().setRequestedBy(by).setCut(cut));
  }

  @Test
  void aBankCutsNoSnapshotWithTheBackupsMembers() {
    test.restore(test.ledger.save());
    assertEquals(Ledger.HELD, assertThrows(Refusal.class, () -> cut("a")).getMessage());
    test.change(read().setResume(true));
    assertTrue(cut("a") > 0);
  }

  @Test
  void aRepeatedScheduleLeavesTheHold() {
    test.restore(test.ledger.save());
    test.change(read().setSchedule(NightlySchedule.getDefaultInstance()));
    assertTrue(test.ledger.settings().getHeld());
    test.change(read().setSchedule(NightlySchedule.getDefaultInstance()).setResumes(true));
    assertFalse(test.ledger.settings().getHeld());
  }

  @Test
  void theOperatorsCannotBeRunOnceAnAdmissionIsRepeated() {
    long before = cut("a");
    test.pin(before);
    test.restore(test.ledger.save());
    long held = cut(Ledger.OPERATOR);
    test.pin(held);
    test.change(read().setAdmit(AdmitBank.newBuilder().setName("north")));
    assertThrows(Refusal.class, () -> test.start(Ledger.OPERATOR, top(2).setSnapshot(held)));
    test.start(Ledger.OPERATOR, top(2).setSnapshot(before));
  }

  @Test
  void aRestoredCopyOfABankThatHasNeverLinkedNeedsTheOperator() {
    assertTrue(Members.awaitsWordOnRestores(test.ledger.members().member("a").getProgress()));
    // As release 0.2.0 reported.
    report(5, 0);
    assertFalse(Members.awaitsWordOnRestores(test.ledger.members().member("a").getProgress()));
  }

  @Test
  void onlyTheLossThatWasSeenIsAccepted() {
    report(5, 0);
    report(6, 5);
    ChangeSettings.Builder late =
        read().setAcceptLoss("a").setIfLosses(test.history.status().getLosses());
    report(1, 6);
    assertThrows(Refusal.class, () -> test.change(late));
    assertTrue(test.history.behind("a").isPresent());
    test.change(read().setAcceptLoss("a").setIfLosses(test.history.status().getLosses()));
    assertFalse(test.history.behind("a").isPresent());
  }

  /** That is how a bank, or a backup, tells a ledger that has forgotten one. */
  @Test
  void anAdmissionRaisesTheRevision() {
    long before = test.history.revision();
    ChangeSettings.Builder admit = read();
    admit.getAdmitBuilder().setName("c");
    test.change(admit);
    assertTrue(test.history.revision() > before);
  }

  @Test
  void aConfigAdmitsBanksOnlyAtTheFounding() {
    test.lead("a", "b", "c");
    assertEquals(List.of("a", "b"), test.ledger.members().names());
  }

  @Test
  void aBankCannotRunASnapshotFromBeforeItJoined() {
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    ChangeSettings.Builder admit = read();
    admit.getAdmitBuilder().setName("c");
    test.change(admit);
    assertThrows(Refusal.class, () -> test.start("c", top(2).setSnapshot(1)));
    assertEquals(2, test.start("b", top(2).setSnapshot(1)));
  }

  @Test
  void aMembersRunNotesWhetherItAskedAStandingQuestionOnANewSnapshot() {
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    List<Long> runs =
        List.of(
            test.start("b", top(2)),
            test.start("b", top(2).setSnapshot(2)),
            test.start("b", top(2).setSnapshot(1)),
            test.start("b", top(3)));
    assertEquals(
        List.of(true, true, false, false),
        runs.stream().map(run -> test.ledger.history().run(run).get().getRoutine()).toList());
  }

  @Test
  void aRequestThatABanksRemovalHasOvertakenIsRefused() {
    test.change(read().setRemove("b"));
    assertThrows(Refusal.class, () -> test.start("b", top(2)));
  }

  @Test
  void aBackupsRetentionWaitsForTheOperator() {
    test.restore(test.ledger.save());
    assertEquals(test.now + Duration.ofDays(7).toMillis(), test.ledger.settings().getRetireFrom());
    test.change(read().setRetentionMillis(1000));
    assertEquals(0, test.ledger.settings().getRetireFrom());
  }
}
