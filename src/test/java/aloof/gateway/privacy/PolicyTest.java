package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.RECORDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.Stored;
import aloof.model.Conflict;
import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankPolicy;
import aloof.proto.BankSpending;
import aloof.proto.PolicyEdit;
import aloof.proto.Question;
import aloof.proto.RunAccount.Rule;
import aloof.proto.RunRecord;
import aloof.proto.Safeguards;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyTest {
  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"), false);
  }

  private static Question.Builder nightly() {
    return Question.newBuilder().setTop(1000).setNeighbors(50);
  }

  private Rule judge(String askedBy, Question.Builder question) {
    return bank.privacy.admission().judge(bank.alongside(askedBy, question));
  }

  private void joins(String runs) {
    bank.set("{'memberRuns': '" + runs + "'}");
  }

  @Test
  void byDefaultAMemberMayOnlyAskAStandingQuestionByTheLadderOnANewSnapshot() {
    List<Entry> list = List.of(new Entry("b", RecordId.of(4), 2.5));
    bank.history.commit(
        bank.alongside("operator", nightly()).toBuilder()
            .setStatus(RunRecord.Status.COMMITTED)
            .setDigest(Entry.digest(list)),
        Stored.pack(list));
    assertEquals(Rule.ADMITTED, judge("b", nightly()));
    assertEquals(Rule.ADMITTED, judge("b", nightly().setSnapshot(2)));
    for (Question.Builder other :
        List.of(
            nightly().setSnapshot(1),
            nightly().setTop(100_000),
            nightly().setNeighbors(3),
            nightly().setMethod(Question.Method.CLASSIC))) {
      assertEquals(Rule.STANDING_ONLY, judge("b", other));
      assertEquals(Rule.ADMITTED, judge("operator", other));
      assertEquals(Rule.ADMITTED, judge("schedule", other));
    }
  }

  @Test
  void aSuccessorStaysInAMembersRunAfterTheStandingQuestionHasChanged() {
    RunRecord run = bank.alongside("b", nightly());
    assertEquals(Rule.ADMITTED, bank.privacy.admission().judge(run));
    List<Entry> list = List.of(new Entry("b", RecordId.of(4), 2.5));
    bank.history.commit(
        bank.alongside("operator", nightly().setTop(5)).toBuilder()
            .setStatus(RunRecord.Status.COMMITTED)
            .setDigest(Entry.digest(list)),
        Stored.pack(list));
    assertEquals(Rule.ADMITTED, bank.privacy.admission().judge(run));
    bank.restart();
    assertEquals(Rule.ADMITTED, bank.privacy.admission().judge(run));
  }

  @Test
  void aBankCanOptInOrOutAlsoInMidRun() {
    joins("any");
    RunRecord run = bank.alongside("b", nightly().setTop(5));
    assertEquals(Rule.ADMITTED, bank.privacy.admission().judge(run));
    joins("none");
    assertEquals(Rule.NO_MEMBER_RUNS, bank.privacy.admission().judge(run));
    assertEquals(Rule.NO_MEMBER_RUNS, judge("b", nightly()));
    assertEquals(Rule.ADMITTED, judge("operator", nightly()));
  }

  @Test
  void aScoreWithUnusualNeighborsNeedsConsentToAnyRun() {
    Question.Builder score = Question.newBuilder().setMethod(Question.Method.SCORE).setNeighbors(1);
    assertEquals(Rule.STANDING_ONLY, judge("b", score));
    bank.set("{'memberRuns': 'any'}");
    assertEquals(Rule.ADMITTED, judge("b", score));
  }

  @Test
  void eachMemberGetsSoManySingleScoresADay() {
    Question.Builder score =
        Question.newBuilder().setMethod(Question.Method.SCORE).setTop(1).setNeighbors(50);
    for (int i = 0; i < 100; i++) {
      assertEquals(Rule.ADMITTED, judge("b", score));
    }
    assertEquals(Rule.SCORES_USED, judge("b", score));
    assertEquals(Rule.ADMITTED, judge("c", score));
    bank.pass(Duration.ofHours(24));
    assertEquals(Rule.ADMITTED, judge("b", score));
  }

  @Test
  void everyRecordOfABatchCountsAsAScore() {
    Question.Builder batch =
        Question.newBuilder().setMethod(Question.Method.SCORE).setNeighbors(50);
    assertEquals(Rule.SCORES_USED, judge("c", batch.setTop(101)));
    assertEquals(Rule.ADMITTED, judge("b", batch.setTop(60)));
    assertEquals(Rule.ADMITTED, judge("b", batch.setTop(40)));
    assertEquals(Rule.SCORES_USED, judge("b", batch.setTop(1)));
  }

  private void end(
      RunRecord.Status status, Question.Builder scores, long disclosed, long answered) {
    RunRecord.Builder run = bank.alongside("b", scores).toBuilder();
    assertTrue(bank.answers(run.getQuestion().getRun(), answered));
    run.getTallyBuilder().setBytesAtLeast(true);
    run.getTallyBuilder().getBanksBuilder(1).setDisclosedRecords(disclosed);
    bank.history.change(run.setStatus(status));
  }

  @ParameterizedTest
  @EnumSource(names = {"INCOMPLETE", "CANCELLED"})
  void scoresThatAreKnownToHaveLetNothingOutSpendNone(RunRecord.Status status) {
    Question.Builder batch =
        Question.newBuilder().setMethod(Question.Method.SCORE).setNeighbors(50).setTop(40);
    end(status, batch, 0, 0);
    end(status, batch, 0, 0);
    end(status, batch, 40, 0);
    end(status, batch, 0, 40);
    assertEquals(Rule.ADMITTED, judge("b", batch.setTop(20)));
    assertEquals(Rule.SCORES_USED, judge("b", batch.setTop(1)));
  }

  /** A bank that has joined lacks the earlier runs, and a restored ledger skips numbers. */
  @Test
  void runsThatTheBankNeverHeardOfAreNoScores() {
    Question.Builder score =
        Question.newBuilder().setMethod(Question.Method.SCORE).setTop(1).setNeighbors(50);
    bank.set("{'scores': 2}");
    RunRecord first = bank.alongside("b", score);
    bank.history.change(
        first.toBuilder().setQuestion(score.clone().setRun(1000)).setRequestedBy("c"));
    assertEquals(Rule.ADMITTED, judge("b", score));
    assertEquals(Rule.SCORES_USED, judge("b", score));
    assertEquals(Rule.ADMITTED, bank.privacy.admission().judge(first));
  }

  @Test
  void aStoredPolicyGainsListsForEachBankOnlyByItsAuditors() {
    Question.Builder day = Question.newBuilder().setTop(1000).setNeighbors(50).setPerBank(100);
    day.getWindowBuilder().setSince(0).setUntil(Duration.ofDays(1).toMillis());
    BankPolicy stored = BankPolicy.getDefaultInstance();
    assertFalse(Policy.of(stored).agreesToListOf(day.build()) || Agreed.hasNewDefaults(stored));

    var edit =
        PolicyEdit.newBuilder()
            .addAgree(Agreed.toFit(day.build()).orElseThrow().withWindow(25).toMessage());
    BankPolicy agreed = Policy.edited(stored, edit.build());
    assertTrue(Agreed.hasNewDefaults(agreed));
    assertEquals(2, Policy.of(agreed).agreed().size());
    assertFalse(Policy.of(agreed).agreesToListOf(day.clone().setPerBank(101).build()));
    assertFalse(Policy.of(agreed).agreesToListOf(day.setNeighborsBefore(0).build()));
  }

  @Test
  void everyChangeIsLoggedOnceWithItsAuthorTimeAndValues() {
    bank.set(Policy.Edit.ofCap(100L));
    bank.pass(Duration.ofHours(1));
    bank.set("{'cap': 1, 'budget': 9, 'memberRuns': 'any'}");
    bank.machine.apply(3, bank.commands.getFirst());
    bank.restart();
    List<Agreed> usual =
        List.of(
            new Agreed(1000, 50, null, "ladder", null, null, null),
            new Agreed(1000, 50, 25, "ladder", 100, null, 168));
    assertEquals(
        new Policy.Change(
            bank.now(),
            "ann",
            new Policy(100L, usual, 2000L, null, null, 100, "standing", false, true, false),
            new Policy(1L, usual, 2000L, 9L, null, 100, "any", false, true, false),
            null),
        Policy.Change.allOf(bank.privacy.report()).getFirst());
    assertEquals(2, bank.privacy.report().getChangesCount());
  }

  @Test
  void aCapChangedInTheConfigIsLoggedTooAndTheAuditorsCapWins() {
    bank.restart(OptionalLong.of(70));
    long run = bank.run("operator");
    assertEquals(70, bank.privacy.limits().room(run, RECORDS).most());
    bank.privacy.tidy();
    bank.privacy.tidy();
    List<Policy.Change> changes = Policy.Change.allOf(bank.privacy.report());
    assertEquals(List.of("the config of node-1"), changes.stream().map(Policy.Change::by).toList());
    assertEquals(70, changes.getFirst().after().cap());
    bank.set(Policy.Edit.ofCap(2L));
    assertEquals(2, bank.privacy.limits().room(run, RECORDS).most());
    bank.set(Policy.Edit.ofCap(null));
    assertEquals(70, bank.privacy.limits().room(run, RECORDS).most());
  }

  private long mostAfterStartWith(OptionalLong configuredCap) {
    bank.restart(configuredCap);
    bank.privacy.tidy();
    return bank.privacy.limits().room(bank.run("operator"), RECORDS).most();
  }

  @Test
  void aLaterConfigOnlyTightens() {
    assertEquals(300, mostAfterStartWith(OptionalLong.of(300)));
    assertEquals(300, mostAfterStartWith(OptionalLong.empty()));
    assertEquals(300, mostAfterStartWith(OptionalLong.of(900)));
    assertEquals(200, mostAfterStartWith(OptionalLong.of(200)));
    assertEquals(200, mostAfterStartWith(OptionalLong.of(300)));
  }

  @Test
  void aLaterConfigLiftsNeitherTheDefaultCapNorTheAllowance() {
    TestBank strict = new TestBank(bank.folder, false);
    strict.privacy.tidy();
    assertEquals(List.of(), strict.privacy.report().getChangesList());
    TestBank successor = new TestBank(bank.folder, true);
    successor.start(OptionalLong.of(1_000_000));
    successor.machine.restore(strict.machine.save());
    successor.privacy.tidy();
    TestBank emptied = new TestBank(bank.folder, true);
    emptied.start(OptionalLong.of(1_000_000));
    emptied.privacy.recover(strict.privacy.safeguards().build(), BankSpending.getDefaultInstance());
    for (TestBank loose : List.of(successor, emptied)) {
      Policy policy = Policy.of(loose.privacy.report().getPolicy());
      assertEquals(5000, policy.cap());
      assertEquals(2000, policy.allowance());
    }
  }

  @Test
  void everySettingThatWasResetAfterABackupIsResetAgain() {
    bank = new TestBank(bank.folder, false);
    bank.start(OptionalLong.of(300));
    bank.privacy.tidy();
    bank.set(
        "{'cap': 50000, 'allowance': 9000, 'agree': [{'top': 9000, 'neighbors': 5}], 'scores': 900, 'memberRuns': 'any', 'anySchema': true}");
    ByteString backup = bank.machine.save();
    bank.set(
        "{'reset': ['cap', 'allowance', 'agreed', 'scores', 'memberRuns', 'anySchema'], 'budget': 7, 'points': 8}");
    Policy inForce = Policy.of(bank.privacy.report().getPolicy());
    Safeguards kept = bank.privacy.safeguards().build();
    bank.start(OptionalLong.empty());
    bank.machine.restore(backup);
    bank.privacy.recover(kept, BankSpending.getDefaultInstance());
    assertEquals(inForce, Policy.of(bank.privacy.report().getPolicy()));
  }

  @Test
  @KnownBug("policy-change-at-emptied-bank-brings-defaults")
  void aChangeAtEmptiedMachinesLeavesTheBackupsOtherSettingsAlone() {
    bank.set("{'scores': 5000}");
    TestBank emptied = new TestBank(bank.folder);
    emptied.privacy.recover(bank.privacy.safeguards().build(), BankSpending.getDefaultInstance());
    emptied.set("{'points': 777}");
    bank.privacy.recover(emptied.privacy.safeguards().build(), BankSpending.getDefaultInstance());
    assertEquals(5000, Policy.of(bank.privacy.report().getPolicy()).scores());
  }

  @Test
  void aBadEditChangesNothing() {
    for (String bad :
        List.of(
            "{'cap': 5, 'budget': -1}",
            "{'allowance': -1}",
            "{'agree': [null]}",
            "{'agree': [{'top': 0, 'neighbors': 50}]}",
            "{'agree': [{'top': 9, 'neighbors': 50, 'windowHours': 0}]}",
            "{'agree': [{'top': 9, 'neighbors': 50, 'method': 'audit'}]}",
            "{'reset': ['trial']}",
            "{'cap': 5, 'memberRuns': 'all'}",
            "{'cap': 5, 'reset': ['cap']}",
            "{'reset': ['configuredCap']}",
            "{}")) {
      assertThrows(Refusal.class, () -> bank.set(bad));
    }
    assertEquals(List.of(), bank.commands);
  }

  private Policy shown() {
    return Policy.of(bank.privacy.report().getPolicy());
  }

  @Test
  void anEditThatWasGivenUpOverrulesNoLaterOneEvenIfThatChangedNothing() {
    bank.set("{'cap': 10}");
    bank.cutOff = true;
    assertThrows(Unavailable.class, () -> bank.set("{'cap': 50000}"));
    ByteString late = bank.commands.getLast();
    bank.set("{'cap': 10}");
    bank.restart();
    bank.machine.apply(9, late);
    assertEquals(10, shown().cap());
  }

  @Test
  void anEditFollowsOnlyWhatItsSenderHadSeen() {
    var raise = Policy.Edit.ofCap(50_000L);
    long seen = bank.privacy.revision();
    bank.set("{'cap': 10}");
    assertThrows(
        Conflict.class,
        () -> bank.privacy.edit(raise.toMessage(1).toBuilder().setSeen(seen).build(), "ann"));
    assertEquals(10, shown().cap());
    long later = bank.privacy.revision();
    bank.set("{'budget': 7}");
    bank.privacy.edit(raise.toMessage(2).toBuilder().setSeen(later).build(), "ann");
    assertEquals(50_000, shown().cap());
  }

  @Test
  void noRevisionFromBeforeALossIsHonoredAfterIt() {
    bank.privacy.tidy();
    ByteString copy = bank.machine.save();
    for (int loss = 0; loss < 2; loss++) {
      bank.set("{'scores': 500}");
      var raise =
          Policy.Edit.ofCap(50_000L).toMessage(-1).toBuilder().setSeen(bank.privacy.revision());
      bank.set("{'cap': 10}");
      Safeguards kept = bank.privacy.safeguards().build();
      bank.machine.restore(copy);
      bank.privacy.recover(kept, BankSpending.getDefaultInstance());
      bank.restart();
      for (int later = 0; later < 3; later++) {
        assertThrows(Conflict.class, () -> bank.privacy.edit(raise.build(), "ann"));
        bank.set("{'budget': 7}");
      }
      assertEquals(10, shown().cap());
    }
  }

  @Test
  void norIsOneWhoseLossNobodyNoticed() {
    bank.privacy.tidy();
    ByteString copy = bank.machine.save();
    bank.set("{'scores': 500}");
    var raise =
        Policy.Edit.ofCap(50_000L).toMessage(-1).toBuilder().setSeen(bank.privacy.revision());
    bank.machine.restore(copy);
    bank.set("{'cap': 10}");
    for (int later = 0; later < 20; later++) {
      assertThrows(Conflict.class, () -> bank.privacy.edit(raise.build(), "ann"));
      bank.set("{'budget': 7}");
    }
    assertEquals(10, shown().cap());
  }

  @Test
  void norANumberBetweenTwoRevisions() {
    bank.set("{'cap': 10}");
    var raise =
        Policy.Edit.ofCap(50_000L).toMessage(-1).toBuilder().setSeen(bank.privacy.revision() + 1);
    bank.set("{'budget': 7}");
    assertThrows(Conflict.class, () -> bank.privacy.edit(raise.build(), "ann"));
  }

  @Test
  void aWithdrawalStopsAnAgreementThatIsStillOnItsWay() {
    var late =
        PolicyEdit.newBuilder()
            .setKey(-1)
            .addAgree(new Agreed(5000, 50, null, null, null, null, null).toMessage())
            .setSeen(bank.privacy.revision());
    assertThrows(Refusal.class, () -> bank.set("{'withdraw': [{'top': 5000, 'neighbors': 50}]}"));
    assertThrows(Conflict.class, () -> bank.privacy.edit(late.build(), "ann"));
    assertEquals(2, shown().agreed().size());
  }

  @Test
  void aGrantMayBeRepeatedWithItsFirstRevisionUntilItIsTakenBack() {
    var grant = PolicyEdit.newBuilder().setGrant(true).setSeen(bank.privacy.revision());
    bank.privacy.edit(grant.setKey(-1).build(), "ann");
    bank.privacy.edit(grant.setKey(-2).build(), "ann");
    bank.set("{'grantNight': false}");
    assertThrows(Conflict.class, () -> bank.privacy.edit(grant.setKey(-3).build(), "ann"));
  }

  @Test
  void ofTwoEditsAtOnceTheSlowerIsRefusedOnlyIfBothNameOneSetting() {
    bank.meanwhile = () -> bank.set("{'budget': 7}");
    bank.set("{'cap': 10}");
    bank.meanwhile = () -> bank.set("{'cap': 5}");
    assertThrows(Refusal.class, () -> bank.set("{'reset': ['cap']}"));
    assertEquals(List.of(5L, 7L), Arrays.asList(shown().cap(), shown().budget()));
  }

  @Test
  void aFollowerShowsTheCapInForceAndNotThatOfItsConfig() {
    assertEquals(300, mostAfterStartWith(OptionalLong.of(300)));
    bank.leads = false;
    bank.restart(OptionalLong.of(100));
    bank.privacy.tidy();
    assertEquals(300, shown().cap());
  }

  @Test
  void byDefaultAMembersRunMayNotBeCold() {
    assertEquals(Rule.ADMITTED, judge("b", nightly()));
    assertEquals(Rule.STANDING_ONLY, judge("b", nightly().setCold(true)));
  }
}
