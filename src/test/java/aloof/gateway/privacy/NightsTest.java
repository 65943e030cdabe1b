package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.full;
import static aloof.gateway.privacy.TestBank.window;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.Nightly;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.DisclosureCommand;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each night has one cap, whenever it is used. Unless a test says so, the bank has no allowance
 * and, as after an upgrade, no spare night.
 */
class NightsTest {
  private static final int CAP = 100;
  private static final long DAY = Duration.ofDays(1).toMillis();

  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir.resolve("index"), false);
    bank.set("{'cap': 100, 'allowance': 0, 'spareNight': false}");
  }

  private long ask(String askedBy, Question.Builder question) {
    RunRecord run = bank.alongside(askedBy, question);
    if (question.hasWindow() && run.getScheduledNight()) {
      bank.history.change(run.toBuilder().setStanding(StandingQuestion.newBuilder().setDays(1)));
    }
    return run.getQuestion().getRun();
  }

  /** A whole run after some hours. Returns how many of the new records left. */
  private int after(long hours, String askedBy, Question.Builder question, int records) {
    bank.pass(Duration.ofHours(hours));
    bank.privacy.tidy();
    bank.restart();
    long run = ask(askedBy, question);
    int left = bank.draw(run, records);
    bank.end(run, left, 0);
    return left;
  }

  private static Question.Builder day(long number) {
    return window(number * DAY, (number + 1) * DAY);
  }

  /** A night that is asked for some hours after it was due. */
  private RunRecord late(long hours, Question.Builder question) {
    RunRecord run = bank.history.run(ask("schedule", question)).orElseThrow();
    long due = run.getRequestedAt() - Duration.ofHours(hours).toMillis();
    run = run.toBuilder().setKey(Nightly.key(due, "yesterday")).build();
    bank.history.change(run.toBuilder());
    return run;
  }

  @Test
  void aMissedNightIsMadeUpOnceAndTheNextStillHasItsCap() {
    bank.schedule();
    assertEquals(CAP, after(0, "schedule", day(0), CAP));
    assertEquals(0, after(24, "schedule", day(1), 0));
    assertEquals(0, after(1, "operator", day(5), 1), "no night has asked for it");
    assertEquals(40, after(0, "operator", day(1).setSnapshot(50), 40));
    assertEquals(60, after(9, "operator", day(1).setSnapshot(50), CAP));
    assertEquals(0, after(4, "operator", day(1).setSnapshot(51).setTop(10), 1));
    assertEquals(CAP, after(10, "schedule", day(2), CAP + 1));
  }

  @Test
  void aNightHasOneTurnHoweverLongItWaits() {
    bank.schedule();
    assertEquals(0, after(0, "schedule", day(1), 0));
    assertEquals(40, after(1, "operator", day(1).setSnapshot(50), 40));
    assertEquals(0, after(13, "operator", day(1).setSnapshot(51), 1));
    assertEquals(60, after(9, "operator", day(1).setSnapshot(50), CAP));
  }

  @ParameterizedTest
  @CsvSource({"0, 12, 100", "0, 13, 30", "0, 23, 30", "-20, 12, 100", "-20, 23, 30", "20, 13, 30"})
  void runsThatBeganLessThan12HoursApartShareOneCap(int clockError, int hour, int room) {
    bank.schedule();
    bank.ownError = Duration.ofHours(clockError);
    assertEquals(0, after(0, "schedule", full(), 0));
    assertEquals(70, after(hour, "b", full(), 70));
    assertEquals(room, after(24 - hour, "schedule", full(), CAP));
  }

  @Test
  void alsoIfTheCoordinatorsClockCallsTheFirstEarly() {
    bank.schedule();
    assertEquals(1, after(0, "schedule", full().setSnapshot(50), 1));
    bank.ledgerError = Duration.ofHours(-20);
    assertEquals(70, after(23, "operator", full().setSnapshot(50), 70));
    bank.ledgerError = Duration.ZERO;
    assertEquals(30, after(1, "schedule", full(), CAP));
  }

  @Test
  void aNightHasItsWholeCapAnHourAfterTheLastWasMadeUp() {
    bank.set("{'reset': ['spareNight']}");
    bank.schedule();
    assertEquals(0, after(0, "schedule", full(), 0));
    assertEquals(CAP, after(23, "b", full(), CAP));
    assertEquals(CAP, after(1, "schedule", full(), CAP));
  }

  @Test
  @KnownBug("nights-late-make-up-shares-the-cap")
  void alsoWithoutTheSpareNight() {
    bank.schedule();
    assertEquals(0, after(0, "schedule", full(), 0));
    assertEquals(CAP, after(23, "b", full(), CAP));
    assertEquals(CAP, after(1, "schedule", full(), CAP));
  }

  @Test
  @KnownBug("nights-removed-bank-leaves-the-allowance")
  void aNightHasTheRestOfItsCapOnceItsAbsentBankIsRemoved() {
    bank.schedule();
    bank.members = List.of("a", "b", "c");
    assertEquals(40, after(0, "schedule", full(), 40));
    bank.members = List.of("a", "b");
    assertEquals(60, after(1, "operator", full(), CAP));
  }

  @Test
  void aNightThatAMakeUpHasCostIsMadeUpInTimeForTheNext() {
    bank.schedule();
    assertEquals(0, after(0, "schedule", day(0), 0));
    assertEquals(CAP, after(15, "operator", day(0), CAP));
    assertEquals(0, after(9, "schedule", day(1), CAP));
    assertEquals(CAP, after(3, "operator", day(1), CAP));
    assertEquals(CAP, after(21, "schedule", day(2), CAP));
  }

  @Test
  void aRerunsRepeatsTakeNothingFromTheNextNightsMakeUp() {
    bank.schedule();
    assertEquals(90, after(0, "schedule", day(0).setSnapshot(50), 90));
    bank.pass(Duration.ofHours(19));
    long rerun = ask("operator", day(0).setSnapshot(50));
    assertEquals(90, bank.record(rerun, LongStream.range(0, 90).toArray()));
    bank.end(rerun, 90, 0);
    assertEquals(0, after(5, "schedule", day(1), 0));
    assertEquals(CAP, after(6, "operator", day(1), CAP));
  }

  @Test
  void aLateRerunsRepeatsTakeNothingFromTheNextNight() {
    bank.schedule();
    assertEquals(90, after(0, "schedule", full().setSnapshot(50), 90));
    bank.pass(Duration.ofHours(23));
    long rerun = ask("operator", full().setSnapshot(50));
    assertEquals(90, bank.record(rerun, LongStream.range(0, 90).toArray()));
    assertEquals(5, bank.draw(rerun, 5));
    bank.end(rerun, 95, 0);
    assertEquals(95, after(1, "schedule", full(), CAP));
  }

  @Test
  void aNightHasItsTurnIfTheCoordinatorsWereAwayUntilTheEvening() {
    expectTheNightAfterAnOutageUntilTheEvening(Duration.ofHours(6));
  }

  @Test
  void alsoUnderALongDeadline() {
    expectTheNightAfterAnOutageUntilTheEvening(Duration.ofHours(14));
  }

  private void expectTheNightAfterAnOutageUntilTheEvening(Duration deadline) {
    bank.schedule();
    assertEquals(CAP, after(0, "schedule", day(0), CAP));
    bank.pass(Duration.ofHours(24 + 15));
    RunRecord missed = late(15, day(1));
    bank.history.change(
        missed.toBuilder()
            .setStatus(RunRecord.Status.INCOMPLETE)
            .setDeadline(missed.getRequestedAt() + deadline.minusHours(15).toMillis())
            .setEndedAt(missed.getRequestedAt()));
    assertEquals(40, after(0, "operator", day(1), 40));
    assertEquals(60, after(9, "schedule", day(2), CAP));
  }

  @Test
  void alsoAfterANightThatBeganInTheEvening() {
    bank.schedule();
    long run = late(15, day(1)).getQuestion().getRun();
    assertEquals(40, bank.draw(run, 40));
    bank.end(run, 40, 0);
    assertEquals(60, after(9, "schedule", day(2), CAP));
  }

  @Test
  void aLongerRerunLeavesTheNextNightItsCap() {
    bank.schedule();
    assertEquals(10, after(0, "schedule", full().setTop(10).setSnapshot(50), 10));
    bank.set("{'allowance': 50}");
    assertEquals(50, after(23, "operator", full().setSnapshot(50), CAP));
    assertEquals(CAP, after(1, "schedule", full().setTop(10), CAP));
  }

  @Test
  void aLateRerunAndTwoNightsHaveTwoCaps() {
    bank.schedule();
    assertEquals(10, after(0, "schedule", full().setSnapshot(50), 10));
    assertEquals(80, after(23, "operator", full().setSnapshot(50), 80));
    assertEquals(20, after(1, "schedule", full(), CAP));
    assertEquals(CAP, after(12, "schedule", full(), CAP));
    assertEquals(CAP, after(24, "schedule", full(), CAP));
  }

  @Test
  void besideAScheduleOnlyItsOwnRunsDropOrAgeTheLeases() {
    assertFalse(isAside("operator", full().setCold(true)));
    bank.schedule();
    assertTrue(isAside("operator", full().setCold(true)));
    assertTrue(isAside("operator", full()));
    assertFalse(isAside("schedule", full().setAside(true)));
    assertFalse(isAside("schedule", full().setCold(true)));
  }

  private boolean isAside(String askedBy, Question.Builder question) {
    return bank.privacy.admission().question(bank.alongside(askedBy, question)).getAside();
  }

  @Test
  void aWindowThatAMoveHasStretchedIsAgreedForTheScheduleAlone() {
    bank.schedule();
    assertEquals(CAP, after(0, "schedule", day(0), CAP));
    assertEquals(0, after(27, "operator", window(0, 2 * DAY), 1), "it is no night's");
    assertEquals(CAP, after(0, "schedule", window(DAY, 3 * DAY), CAP + 1));
    assertEquals(CAP, after(24, "schedule", day(3), CAP));
  }

  @Test
  void aWindowThatAChangeOfZoneHasStretchedHasATurnAfter23Hours() {
    bank.schedule();
    after(0, "schedule", day(0), CAP);
    assertEquals(CAP, after(23, "schedule", window(DAY, 2 * DAY + DAY / 8), CAP));
  }

  @Test
  void aNightThatComesTooSoonSharesTheLastCapAndIsMadeUpWhenItsOwnIsDue() {
    bank.schedule();
    assertEquals(10, after(0, "schedule", day(0), 10));
    assertEquals(90, after(4, "schedule", day(1), CAP));
    assertEquals(0, after(7, "operator", day(1), 1));
    assertEquals(10, after(1, "operator", day(1), CAP), "90 have left in these 12 hours");
    assertEquals(CAP, after(16, "schedule", day(2), CAP));
  }

  @ParameterizedTest
  @CsvSource({
    "operator, operator, false", "operator, schedule, false", "schedule, operator, false",
    "operator, operator, true", "operator, schedule, true", "schedule, operator, true"
  })
  void twoNightsShareTheCapOf24HoursUnlessBothAreScheduled(
      String first, String second, boolean spare) {
    bank.set("{'spareNight': %s}".formatted(spare));
    assertEquals(70, after(0, first, full(), 70));
    assertEquals(30, after(13, second, full().setSnapshot(50), CAP));
    assertEquals(0, after(10, "operator", full().setSnapshot(50), 1));
    assertEquals(70, after(1, "operator", full().setSnapshot(50), CAP));
  }

  @Test
  void alsoAfterALossAndTheSecondLearnsWhenTheCapIsWhole() {
    ByteString empty = bank.machine.save();
    assertEquals(70, after(0, "operator", full(), 70));
    long whole = bank.now().toEpochMilli() + DAY;
    bank.putBack(empty);
    bank.pass(Duration.ofHours(13));
    long run = ask("operator", full());
    assertEquals(30, bank.privacy.limits().room(run, TestBank.RECORDS).fresh());
    assertEquals(whole, bank.privacy.limits().account(run).getNextNightAt());
    assertEquals(30, bank.draw(run, CAP));
  }

  @Test
  void withoutAScheduleNightsShareThePointsOf24Hours() {
    bank.set("{'points': 100}");
    assertTrue(answers("operator", 50, 70));
    bank.pass(Duration.ofHours(13));
    assertFalse(answers("operator", 51, 31));
    assertTrue(answers("operator", 51, 30));
  }

  @Test
  void aFurtherQuestionByDayCountsAgainstTheNextNight() {
    bank.schedule();
    bank.set("{'agree': [{'top': 5000, 'neighbors': 50}]}");
    assertEquals(10, after(0, "schedule", full(), 10));
    assertEquals(70, after(6, "operator", full().setTop(5000), 70));
    assertEquals(30, after(18, "schedule", full(), CAP));
  }

  @Test
  void butTheUsualOneIsNotTakenForIt() {
    bank.schedule();
    bank.set("{'agree': [{'top': 5000, 'neighbors': 50}]}");
    assertEquals(70, after(0, "schedule", full(), 70));
    assertEquals(0, after(6, "operator", full().setTop(500), CAP));
    assertEquals(CAP, after(18, "schedule", full(), CAP));
  }

  @Test
  void aRunThatOutlastsTheNextNightCountsItsRecords() {
    bank.schedule();
    long slow = ask("schedule", full());
    assertEquals(1, bank.draw(slow, 1));
    assertEquals(70, after(13, "schedule", full(), 70));
    assertEquals(29, bank.draw(slow, CAP));
  }

  @Test
  void aGrantBetweenTwoNightsAddsOnlyItsOwnCap() {
    assertEquals(70, after(0, "operator", full(), 70));
    for (int grants = 0; grants < 3; grants++) {
      bank.set("{'grantNight': true}");
      assertEquals(CAP, after(1, "operator", full(), CAP));
    }
    assertEquals(30, after(10, "operator", full(), CAP));
  }

  @Test
  void stretchedWindowsGetNoMoreCapsThanUsualOnes() {
    bank.schedule();
    int left = 0;
    for (int hour = 0; hour < 36; hour++) {
      left += after(1, "schedule", window(2L * hour * DAY, 2L * (hour + 1) * DAY), CAP);
      assertEquals(CAP * (1 + hour / 12), left, "hour " + hour);
    }
  }

  @ParameterizedTest
  @CsvSource({"schedule, 100", "operator, 30"})
  void ofAnEarlierReleasesRunsOnlyTheScheduledLeaveTheNextNightItsCap(String askedBy, int room) {
    upgradeAfter(unstamped(askedBy, full()));
    assertEquals(room, after(23, "schedule", full(), CAP));
  }

  /** As under that release, a rerun's new records count for 12 hours, and another run's for 24. */
  @ParameterizedTest
  @CsvSource({"50, 13, 100", "50, 11, 30", "51, 13, 30"})
  void anEarlierReleasesRerunIsItsNights(long snapshot, int hours, int room) {
    bank.commit(unstamped("schedule", full().setSnapshot(50)));
    bank.pass(Duration.ofHours(24 - hours));
    upgradeAfter(unstamped("operator", full().setSnapshot(snapshot)));
    assertEquals(room, after(hours, "schedule", full(), CAP));
  }

  @Test
  void andSoIsItsMakeUp() {
    bank.end(unstamped("schedule", full()), 0, 0);
    upgradeAfter(unstamped("b", full()));
    assertEquals(CAP, after(23, "schedule", full(), CAP));
  }

  @Test
  @KnownBug("nights-old-reruns-cost-the-first-night")
  void aNightThatFailedBeforeTheUpgradeHasTheRestOfItsCapAfterIt() {
    long night = unstamped("schedule", full().setSnapshot(50));
    bank.end(night, 70, 0);
    upgradeAfter(night);
    assertEquals(30, after(1, "operator", full().setSnapshot(50), CAP));
  }

  /** A run as release 0.4.0 recorded it. */
  private long unstamped(String askedBy, Question.Builder question) {
    long run = ask(askedBy, question);
    bank.history.change(
        bank.history.run(run).orElseThrow().toBuilder().clearNight().clearScheduledNight());
    return run;
  }

  /** Upgrades a bank of which 70 records have left in a run of release 0.4.0. */
  private void upgradeAfter(long run) {
    var old = DisclosureCommand.newBuilder().setFormat(4);
    var batch = old.getBatchBuilder().setRun(run).setAt(bank.now().toEpochMilli());
    LongStream.range(-70, 0).forEach(id -> batch.addIds(RecordId.of(id).bytes()));
    bank.start(OptionalLong.empty());
    bank.machine.apply(1, old.build().toByteString());
    bank.set("{'cap': 100, 'allowance': 0}");
    bank.schedule();
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void noNumberOfNightsGetsMoreThanOneCapIn12HoursAndTheSpare(boolean spare, int atOnce) {
    bank.set("{'spareNight': %s}".formatted(spare));
    bank.schedule();
    bank.pass(Duration.ofDays(100));
    int left = 0;
    for (int hour = 0; hour < 60; hour++) {
      left += after(1, "schedule", day(hour), CAP) + after(0, "operator", day(hour), CAP);
      assertEquals(CAP * Math.min(hour + 1, atOnce + hour / 12), left, "hour " + hour);
    }
  }

  @Test
  void aGrantGivesOneNightItsCapAndCostsTheNextNothing() {
    assertEquals(CAP, after(0, "operator", full(), CAP));
    bank.set("{'grantNight': true}");
    ByteString grant = bank.commands.getLast();
    bank.set("{'grantNight': true}");
    assertEquals(CAP, after(11, "operator", full(), CAP + 1));
    bank.machine.apply(99, grant);
    assertEquals(0, after(0, "operator", full(), 1));
    bank.set("{'grantNight': true}");
    bank.set("{'grantNight': false}");
    assertEquals(0, after(0, "operator", full(), 1));
    assertEquals(CAP, after(13, "operator", full(), CAP));
  }

  @Test
  void besideAScheduleAGrantLetsTheOperatorBeginANight() {
    bank.schedule();
    assertEquals(CAP, after(0, "schedule", full(), CAP));
    bank.commit(1);
    bank.set("{'grantNight': true}");
    assertEquals(0, after(20, "b", full(), 1));
    assertEquals(30, after(0, "operator", full().setSnapshot(50), 30));
    assertEquals(0, after(0, "operator", day(0), 1));
    assertEquals(70, after(0, "operator", day(0).setSnapshot(50), CAP));
    assertEquals(CAP, after(4, "schedule", full(), CAP));
  }

  @Test
  void aGrantThatWasGivenUpDoesNotComeAfterItsRepeat() {
    assertEquals(CAP, after(0, "operator", full(), CAP));
    bank.cutOff = true;
    assertThrows(Unavailable.class, () -> bank.set("{'grantNight': true}"));
    ByteString late = bank.commands.getLast();
    bank.set("{'grantNight': true}");
    assertEquals(CAP, after(0, "operator", full(), CAP));
    bank.machine.apply(99, late);
    assertEquals(0, after(0, "operator", full(), 1));
  }

  @Test
  void noRerunTakesTheAccountOrTheGrantOfALaterNight() {
    bank.schedule();
    assertEquals(10, after(0, "schedule", full().setSnapshot(50), 10));
    assertEquals(CAP, after(24, "schedule", full().setSnapshot(51), CAP));
    bank.commit(2);
    bank.set("{'grantNight': true}");
    assertEquals(0, after(23, "operator", full().setSnapshot(50), 1));
    assertEquals(0, after(0, "operator", full().setSnapshot(51), 1));
    assertEquals(CAP, after(1, "schedule", full(), CAP));
    assertEquals(CAP, after(1, "schedule", full(), CAP));
  }

  @Test
  void aShorterListMakesNoNightUp() {
    bank.schedule();
    assertEquals(0, after(0, "schedule", full(), 0));
    assertEquals(0, after(1, "operator", full().setTop(10), 10));
    assertEquals(CAP, after(1, "operator", full(), CAP));
  }

  @Test
  void twoQuestionsOfOneWindowShareTheirNightsCap() {
    bank.schedule();
    assertEquals(30, after(0, "schedule", day(0).setTop(10), 30));
    assertEquals(70, after(0, "schedule", day(0).setSnapshot(1), CAP));
  }

  @Test
  void anUpgradedBankHasNoSpareAndKeepsWhatItHadSpent() {
    bank = new TestBank(bank.folder, false);
    ByteString empty = bank.machine.save();
    var old = DisclosureCommand.newBuilder().setFormat(4);
    var batch = old.getBatchBuilder().setRun(900).setAt(bank.now().toEpochMilli());
    LongStream.range(-70, 0).forEach(id -> batch.addIds(RecordId.of(id).bytes()));
    bank.machine.apply(1, old.build().toByteString());
    bank.set("{'cap': 100, 'allowance': 0, 'reset': ['spareNight']}");
    bank.schedule();
    assertEquals(30, after(11, "schedule", full(), CAP));
    assertEquals(CAP, after(13, "schedule", full(), CAP));
    bank.putBack(empty);
    assertEquals(0, after(11, "schedule", full(), CAP));
  }

  @Test
  void coordinatorsThatCallEveryNightLateGainTwoTurnsAtMost() {
    bank.schedule();
    int turns = 0;
    for (int night = 0; night < 10; night++) {
      long run = ask("schedule", day(night));
      int left = bank.draw(run, 1);
      bank.ledgerError = bank.ledgerError.plusHours(20);
      bank.end(run, left, 0);
      turns += left;
    }
    assertTrue(turns <= 3, turns + " turns");
  }

  @Test
  void rerunsOfOldNightsShareOneLimitOfPoints() {
    bank.schedule();
    bank.set("{'points': 100}");
    for (int night = 50; night < 53; night++) {
      assertTrue(answers("schedule", night, 100));
      bank.pass(Duration.ofDays(1));
    }
    assertEquals(
        List.of(true, false, false),
        Stream.of(50, 51, 52).map(night -> answers("operator", night, 60)).toList());
  }

  private boolean answers(String askedBy, long snapshot, long points) {
    long run = ask(askedBy, full().setSnapshot(snapshot));
    boolean answered = bank.privacy.limits().chargePoints(run, points).isEmpty();
    bank.end(run, 0, 0);
    return answered;
  }

  private void expectTheNightAfterAClockIsPutRight() {
    bank.ownError = Duration.ofHours(14);
    assertEquals(CAP, after(24, "schedule", full(), CAP));
    bank.ownError = Duration.ZERO;
    assertEquals(CAP, after(24, "schedule", full(), CAP));
  }

  @Test
  void oneWrongClockOfThreeGatewaysCostsNoNight() {
    bank.hasPeers = true;
    expectTheNightAfterAClockIsPutRight();
  }

  @Test
  void norDoesALoneGatewaysThatWasRightTheNightBefore() {
    assertEquals(CAP, after(0, "schedule", full(), CAP));
    expectTheNightAfterAClockIsPutRight();
  }

  @Test
  void norALoneGatewaysThatWasNeverRight() {
    expectTheNightAfterAClockIsPutRight();
  }

  @Test
  void aNightThatIsMovedCloseToTheLastHasItsCap() {
    bank.set("{'reset': ['spareNight']}");
    bank.schedule();
    assertEquals(CAP, after(0, "schedule", day(0), CAP));
    assertEquals(CAP, after(3, "schedule", day(1), CAP));
  }

  @ParameterizedTest
  @CsvSource({"11, operator", "13, operator", "13, b", "25, operator"})
  void aMakeUpOnTheAllowanceCountsItsOwnNight(int hours, String askedBy) {
    bank.set("{'allowance': 50}");
    bank.schedule();
    assertEquals(90, after(0, "schedule", day(0), 90));
    assertEquals(10, after(hours, askedBy, day(0), CAP));
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 25})
  void aNightThatCameTooSoonHasOneCapInTwoAccounts(int hours) {
    bank.schedule();
    assertEquals(10, after(0, "schedule", day(0), 10));
    assertEquals(90, after(4, "schedule", day(1), CAP));
    assertEquals(10, after(hours, "operator", day(1), CAP));
  }

  @Test
  void aNightCountsWhatItsLostLogHadLetOut() {
    bank.set("{'allowance': 50}");
    bank.schedule();
    ByteString empty = bank.machine.save();
    assertEquals(90, after(0, "schedule", day(0), 90));
    bank.putBack(empty);
    assertEquals(10, after(25, "operator", day(0), CAP));
  }

  @Test
  void aMakeUpCountsItsOwnNightsPoints() {
    bank.schedule();
    bank.set("{'points': 100}");
    assertTrue(answers("schedule", 50, 70));
    bank.pass(Duration.ofHours(13));
    assertFalse(answers("operator", 51, 31));
    assertTrue(answers("operator", 51, 30));
  }

  @Test
  void aMembersListWithoutOwnListsMakesNoNightUp() {
    bank.schedule();
    assertEquals(0, after(0, "schedule", day(0).setPerBank(100), 0));
    assertEquals(0, after(1, "b", day(0), 10));
    assertEquals(CAP, after(1, "operator", day(0).setPerBank(100), CAP));
  }
}
