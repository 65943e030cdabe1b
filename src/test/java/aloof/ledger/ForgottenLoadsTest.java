package aloof.ledger;

import static aloof.ledger.TestLedger.top;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.proto.BankProgress;
import aloof.proto.ChangeSettings;
import aloof.proto.LedgerCommand;
import aloof.proto.TakeOver;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copies of a bank a restored ledger takes to have all that the bank acknowledged. */
class ForgottenLoadsTest {
  private static final long LIVE = 1;
  private static final long EMPTIED = 2;
  private static final long RESTORED = 3;

  private final TestLedger test = new TestLedger();

  private BankProgress progress(String bank) {
    return test.ledger.members().member(bank).getProgress();
  }

  private void report(String bank, long copy, long position, boolean knewLostLedger) {
    report(bank, from(copy, position).setKnewLostLedger(knewLostLedger));
  }

  private static LedgerCommand.Report.Builder from(long copy, long position) {
    var report =
        LedgerCommand.Report.newBuilder().setIncarnation(copy).setRestored(copy == RESTORED);
    report.getReportBuilder().getMarkBuilder().setPosition(position).setStamp(position);
    return report;
  }

  private void report(String bank, LedgerCommand.Report.Builder report) {
    long version = progress(bank).getVersion();
    report.setBank(bank).setAfter(version).setVersion(version + 1);
    test.apply(LeaderTerm.command().setReport(report));
  }

  private void restoreLedger() {
    test.restore(test.ledger.save());
  }

  private void resume() {
    test.change(ChangeSettings.newBuilder().setResume(true));
  }

  private void restoreBank(String bank) {
    var word = TakeOver.newBuilder().setBank(bank).setIncarnation(RESTORED);
    test.change(ChangeSettings.newBuilder().setTakeOver(word));
    report(bank, RESTORED, 5, true);
  }

  private boolean isBehind(String bank) {
    return test.history.behind(bank).isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavingIsNoWayAround(boolean beforeTheBackup) {
    test.admit("c");
    report("c", LIVE, 5, false);
    if (beforeTheBackup) {
      test.change(ChangeSettings.newBuilder().setRemove("c"));
    }
    restoreLedger();
    test.change(ChangeSettings.newBuilder().setRemove("c"));
    test.commit(test.start(Ledger.OPERATOR, top(2)));
    test.admit("c");
    restoreBank("c");
    assertTrue(isBehind("c"));
  }

  @Test
  void onlyTheLiveCopysReportCountsAndNotItsHello() {
    report("a", LIVE, 5, false);
    report("b", LIVE, 5, false);
    restoreLedger();
    test.apply(LeaderTerm.command().setMeet(LedgerCommand.Meet.newBuilder().setBank("a")));
    report("b", LIVE, 5, true);
    restoreBank("a");
    restoreBank("b");
    assertTrue(isBehind("a"));
    assertFalse(isBehind("b"));
  }

  @Test
  void emptiedMachinesAreBehindUntilTheLiveCopyReturns() {
    report("a", LIVE, 0, false);
    restoreLedger();
    assertFalse(isBehind("a"));
    report("a", EMPTIED, 0, false);
    assertTrue(isBehind("a"));
    assertEquals(LIVE, progress("a").getIncarnations().getLive());
    report("a", LIVE, 5, true);
    assertFalse(isBehind("a"));
  }

  @Test
  void soAreThoseOfABankWhoseAdmissionIsRepeated() {
    restoreLedger();
    test.admit("c");
    report("c", EMPTIED, 0, false);
    assertTrue(isBehind("c"));
    assertTrue(Members.awaitsWordOnRestores(progress("c")));
    report("c", LIVE, 5, true);
    assertFalse(isBehind("c"));
  }

  @ParameterizedTest
  @ValueSource(longs = {LIVE, EMPTIED})
  void oldFoldersDoNotEndALossThatTheLostLedgerKnewOf(long told) {
    report("a", LIVE, 5, false);
    restoreLedger();
    report("a", from(told, 0).setKnewLostLedger(true).setWasBehind(true));
    report("a", EMPTIED, 0, false);
    report("a", LIVE, 5, true);
    assertTrue(isBehind("a"));
    test.change(ChangeSettings.newBuilder().setAcceptLoss("a"));
    assertFalse(isBehind("a"));
  }

  @Test
  void theKeepRuleOfACopyThatIsBehindIsNotAskedOfTheNext() {
    for (long rule : List.of(90L, 10L, 90L)) {
      var report = from(LIVE, 5);
      report.getReportBuilder().getMarkBuilder().setRule(rule);
      Members.marks(progress("a"))
          .filter(mark -> mark.getRule() != 0 && mark.getRule() != rule)
          .forEach(report.getReportBuilder()::addLacking);
      report("a", report);
      assertEquals(rule == 10, isBehind("a"));
    }
  }

  @Test
  void afterTheHoldABankIsNewUnlessItIsRestored() {
    restoreLedger();
    resume();
    test.admit("c");
    report("c", EMPTIED, 0, false);
    assertFalse(isBehind("c"));
    restoreBank("c");
    assertTrue(isBehind("c"));
  }

  @Test
  void theDoubtOutlastsAnEarlyAcceptanceAndASecondRestore() {
    report("a", LIVE, 5, false);
    restoreLedger();
    test.change(ChangeSettings.newBuilder().setAcceptLoss("a"));
    restoreBank("a");
    restoreLedger();
    report("a", RESTORED, 5, true);
    assertTrue(isBehind("a"));
    test.change(ChangeSettings.newBuilder().setAcceptLoss("a"));
    report("a", RESTORED, 6, true);
    assertFalse(isBehind("a"));
  }

  @ParameterizedTest
  @CsvSource({RESTORED + ", true, false", RESTORED + ", false, true", LIVE + ", true, true"})
  void aRestoreEndsPseudonymsThatNoRecordHadButAPutBackDoesNot(
      long next, boolean unused, boolean kept) {
    report("a", LIVE, 5, false);
    for (boolean said : List.of(unused, true)) {
      var emptied = from(EMPTIED, 0);
      emptied
          .getReportBuilder()
          .getSafeguardsBuilder()
          .setPseudonyms(true)
          .setPseudonymsUnused(said);
      report("a", emptied);
    }
    var without = from(next, 5);
    without.getReportBuilder().getSafeguardsBuilder();
    report("a", without);
    assertEquals(kept, progress("a").getSafeguards().getPseudonyms());
  }

  @Test
  void theReturnOfTheLostFoldersEndsThemToo() {
    report("a", LIVE, 5, false);
    var emptied = from(EMPTIED, 0);
    emptied.getReportBuilder().addLacking(progress("a").getMark());
    emptied.getReportBuilder().getSafeguardsBuilder().setPseudonyms(true).setPseudonymsUnused(true);
    report("a", emptied);
    var returned = from(LIVE, 5);
    returned.getReportBuilder().getSafeguardsBuilder();
    report("a", returned);
    assertFalse(progress("a").getSafeguards().getPseudonyms());
  }
}
