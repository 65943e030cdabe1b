package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.full;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Unavailable;
import aloof.proto.AdvanceReply;
import aloof.proto.BankReply;
import aloof.proto.BankSpending;
import aloof.proto.Batch;
import aloof.proto.Question;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bank with a cap of 100 loses its log, and gets back from the ledger what it had spent. */
class LostEntriesTest {
  private TestBank bank;
  private ByteString backup;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"));
    bank.set(Policy.Edit.ofCap(100L));
    backup = bank.machine.save();
  }

  /** A run whose tally lacks the records that were under way at its end. */
  private void run(int tallied, int underWay) {
    long run = bank.run("operator");
    assertEquals(tallied + underWay, bank.draw(run, tallied) + bank.draw(run, underWay));
    bank.end(run, tallied, 0);
    bank.pass(Duration.ofHours(1));
  }

  private long room() {
    return bank.privacy.limits().room(bank.run("operator"), TestBank.RECORDS).fresh();
  }

  private long ask(String askedBy, Question.Builder question) {
    return bank.alongside(askedBy, question).getQuestion().getRun();
  }

  @Test
  void aBatchThatNoTallyHasCountsForADay() {
    run(40, 30);
    run(5, 0);
    bank.putBack(backup);
    assertEquals(25, room());
    assertEquals(75, bank.reports().totals().getLostEntries());
    bank.pass(Duration.ofDays(1));
    assertEquals(100, room());
  }

  @Test
  void alsoIfTheLossCameBeforeAnyOtherRun() {
    run(40, 30);
    bank.putBack(backup);
    assertEquals(30, room());
  }

  @Test
  void alsoIfTheCopyWasMadeInMidRun() {
    long run = bank.run("operator");
    assertEquals(40, bank.draw(run, 40));
    ByteString copy = bank.machine.save();
    assertEquals(30, bank.draw(run, 30));
    bank.end(run, 40, 0);
    bank.putBack(copy);
    assertEquals(30, room());
  }

  @Test
  void nothingIsCountedTwiceByAnotherLinkOrLoss() {
    run(40, 30);
    bank.putBack(backup);
    run(10, 0);
    bank.putBack(bank.machine.save());
    assertEquals(20, room());
    bank.putBack(backup);
    assertEquals(20, room());
  }

  @Test
  void alsoAfterABackupOfTheSameDay() {
    run(10, 0);
    backup = bank.machine.save();
    run(40, 30);
    run(5, 0);
    bank.putBack(backup);
    assertEquals(15, room());
  }

  @Test
  void loggedRecordsThatHaveAgedOutDontComeBackAsLost() {
    run(50, 0);
    run(1, 0);
    backup = bank.machine.save();
    run(5, 0);
    bank.putBack(backup);
    bank.pass(Duration.ofHours(21).plusMinutes(30));
    assertEquals(94, room());
  }

  @Test
  void lostRunsThatRepeatedEachOtherCountOnce() {
    for (int run = 0; run < 5; run++) {
      assertEquals(40, bank.record(bank.run("operator"), LongStream.range(0, 40).toArray()));
    }
    bank.putBack(backup);
    assertEquals(60, room());
  }

  @Test
  void lostEntriesCountAgainstARunThatBeganBeforeTheyCameBack() {
    assertEquals(70, bank.draw(bank.run("operator"), 70));
    var kept = bank.privacy.safeguards().build();
    bank.restart();
    bank.machine.restore(backup);
    long next = ask("operator", Question.newBuilder());
    assertEquals(1, bank.draw(next, 1));
    bank.privacy.recover(kept, bank.ledger.of("a"));
    assertEquals(29, bank.draw(next, 100));
  }

  @Test
  void aLedgerThatHasOnlyTalliesIsToldTheRest() {
    assertEquals(30, bank.draw(bank.run("operator"), 30));
    assertEquals(40, bank.draw(bank.run("operator"), 40));
    BankSpending whole = bank.ledger.of("a");
    assertTrue(bank.privacy.limits().unreported(whole).isEmpty());

    var tallies = BankSpending.newBuilder().addAllRuns(whole.getRunsList()).build();
    BankSpending told = bank.privacy.limits().unreported(tallies).orElseThrow();
    assertEquals(70, told.getRuns(1).getInDay());
    assertEquals(whole.getAccounts().getVersion(), told.getAccounts().getVersion());
  }

  @Test
  void aRunThatIsStillRunningCountsToo() {
    assertEquals(70, bank.draw(bank.run("operator"), 70));
    bank.putBack(backup);
    assertEquals(30, bank.draw(ask("operator", Question.newBuilder()), 100));
  }

  @Test
  void thePointsOfALostRunCountHoweverItEnded() {
    bank.set("{'points': 1000}");
    assertTrue(bank.answers(bank.run("operator"), 600));
    bank.putBack(backup);
    assertFalse(bank.answers(bank.run("operator"), 401));
    bank.restart();
    assertTrue(bank.answers(bank.run("operator"), 400));
  }

  @Test
  void aLossBringsBackNeitherAnAccountNorAGrant() {
    bank.set("{'allowance': 0}");
    assertEquals(100, bank.draw(ask("operator", full()), 100));
    bank.set("{'grantNight': true}");
    backup = bank.machine.save();
    assertEquals(70, bank.draw(ask("operator", full().setSnapshot(50)), 70));
    bank.putBack(backup);
    assertEquals(0, bank.draw(ask("operator", full()), 100));
    assertEquals(30, bank.draw(ask("operator", full().setSnapshot(50)), 100));
    bank.pass(Duration.ofHours(24));
    assertEquals(100, bank.draw(ask("operator", full()), 101));
  }

  @Test
  void noReplyWithRecordsLeavesUntilTheLedgerHasTheirCount() {
    long run = bank.run("operator");
    RunLimits limits = bank.privacy.limits();
    assertEquals(2, limits.record(run, TestBank.candidates(TestBank.ids(1, 2)), TestBank.RECORDS));
    BankReply reply =
        BankReply.newBuilder()
            .setAdvance(AdvanceReply.newBuilder().setBatch(Batch.newBuilder().addTokens(0)))
            .build();
    Consumer<BankSpending> away =
        _ -> {
          throw new Unavailable("No coordinator leads.");
        };
    assertThrows(Unavailable.class, () -> limits.beforeSending(run, reply, away));
    assertThrows(Unavailable.class, () -> limits.beforeSending(run, reply, away));
    limits.beforeSending(run, reply, spent -> assertEquals(2, spent.getRuns(0).getRecords()));
    limits.beforeSending(run, reply, away);
  }

  @Test
  void lostNightsThatRepeatedEachOtherCountOnceAgainstTheBudget() {
    bank.set("{'budget': 100}");
    for (int night = 0; night < 5; night++) {
      assertEquals(40, bank.record(bank.run("operator"), LongStream.range(0, 40).toArray()));
      bank.pass(Duration.ofDays(2));
    }
    bank.putBack(backup);
    assertEquals(60, room());
  }

  @Test
  void aLostChangeOfAnAgreedQuestionLeavesTheNarrowerOfTheTwo() {
    List<Agreed> usual = Policy.of(bank.privacy.report().getPolicy()).agreed();
    bank.set(
        "{'withdraw': [{'top': 1000, 'neighbors': 50}], 'agree': [{'top': 2000, 'neighbors': 50}]}");
    bank.putBack(backup);
    assertEquals(usual, Policy.of(bank.privacy.report().getPolicy()).agreed());
  }
}
