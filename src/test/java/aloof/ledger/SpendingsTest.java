package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.proto.BankSpending;
import aloof.proto.RunRecord;
import aloof.proto.RunSpending;
import aloof.raft.MemoryFiles;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpendingsTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final Spendings spendings = new Spendings();

  private static BankSpending spent(long run, long at, long records) {
    BankSpending.Builder spent = BankSpending.newBuilder();
    spent.getTimeBuilder().setMillis(at);
    spent.getAccountsBuilder().setVersion(at);
    spent.addRunsBuilder().setRun(run).setAt(at).setRecords(records);
    return spent.build();
  }

  @Test
  void aLateMessageSetsNothingBack() {
    spendings.add("a", spent(1, 20, 70));
    spendings.add("a", spent(1, 10, 40));
    assertEquals(spent(1, 20, 70), spendings.of("a"));
  }

  @Test
  void aRunIsKeptFor30DaysOfItsBanksTime() {
    spendings.add("a", spent(1, DAY, 70));
    spendings.add("a", spent(2, 31 * DAY - 1, 5));
    assertEquals(2, spendings.of("a").getRunsCount());
    spendings.add("a", spent(2, 31 * DAY, 6));
    assertEquals(spent(2, 31 * DAY, 6), spendings.of("a"));
  }

  @Test
  void talliesDoNotPassForOneRunsRecordsRepeated() {
    History history = new History(new MemoryFiles());
    for (long number = 1; number <= 2; number++) {
      RunRecord.Builder run =
          RunRecord.newBuilder().setStatus(RunRecord.Status.CANCELLED).setRequestedAt(DAY);
      run.setEndedAt(DAY).getQuestionBuilder().setRun(number);
      run.getTallyBuilder().addBanksBuilder().setBank("a").setDisclosedRecords(70);
      history.change(run);
    }
    spendings.seed(history, DAY, Ledger.FORMAT);
    assertTrue(spendings.of("a").getRuns(1).getInDay() >= 140);
  }

  @Test
  void anUpgradeTakesTheCountsFromTheTallies() {
    History history = new History(new MemoryFiles());
    RunRecord.Builder run =
        RunRecord.newBuilder().setStatus(RunRecord.Status.CANCELLED).setEndedAt(DAY);
    run.getQuestionBuilder().setRun(1);
    run.getTallyBuilder().addBanksBuilder().setBank("a").setDisclosedRecords(70);
    run.getTallyBuilder().addBanksBuilder().setBank("b").setDisclosedRecords(9).setFromAllowance(4);
    history.change(run);
    spendings.seed(history, DAY, Ledger.FORMAT);
    RunSpending onCap = spendings.of("a").getRuns(0);
    assertEquals(List.of(70L, 9L), List.of(onCap.getRecords(), onCap.getPoints()));
    assertTrue(onCap.hasAccount());
    assertEquals(4, spendings.of("b").getRuns(0).getFromAllowance());
    assertFalse(spendings.of("b").getRuns(0).hasAccount());
  }
}
