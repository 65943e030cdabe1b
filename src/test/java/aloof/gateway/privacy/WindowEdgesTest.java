package aloof.gateway.privacy;

import static aloof.gateway.privacy.TestBank.full;
import static aloof.gateway.privacy.TestBank.window;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ledger.Nightly;
import aloof.ledger.StandingQuestions;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunAccount.Rule;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import aloof.testing.KnownBug;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** By default, no series of windows dates a record. */
class WindowEdgesTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final long DAY = 24 * HOUR;

  private TestBank bank;

  @BeforeEach
  void start(@TempDir Path dir) {
    bank = new TestBank(dir, false);
  }

  private boolean answers(String askedBy, Question.Builder question) {
    bank.restart();
    return bank.privacy.admission().judge(bank.alongside(askedBy, question)) != Rule.FINE_WINDOW;
  }

  @Test
  void byDefaultNoWindowDatesARecordToTheMillisecond() {
    bank.set("{'memberRuns': 'any'}");
    for (String askedBy : List.of("operator", "b")) {
      assertFalse(answers(askedBy, window(0, 1)));
      assertFalse(answers(askedBy, window(0, 12 * HOUR)));
      assertFalse(answers(askedBy, window(0, DAY - 1)));
      assertTrue(answers(askedBy, window(-DAY, 7 * DAY)));
    }
  }

  @Test
  void localDaysAreAnsweredThroughAChangeOfTheClocks() {
    assertTrue(answers("operator", window(DAY - HOUR, 2 * DAY - HOUR)));
    assertTrue(answers("operator", window(2 * DAY - HOUR, 3 * DAY - 2 * HOUR)));
    assertTrue(answers("operator", window(DAY - HOUR, 8 * DAY - 2 * HOUR)));
  }

  @Test
  void aDayThatSlidesOrHasAnOpenEndHalvesNothing() {
    assertTrue(answers("operator", window(12 * HOUR, 36 * HOUR)));
    bank.pass(Duration.ofDays(400));
    assertFalse(answers("operator", window(6 * HOUR, 30 * HOUR)));
    assertFalse(answers("operator", window(-18 * HOUR, 6 * HOUR)));
    assertFalse(answers("operator", full().setWindow(TimeWindow.newBuilder().setSince(6 * HOUR))));
  }

  @Test
  void theNeighborsEdgeOutlastsARestart() {
    assertTrue(answers("operator", full().setNeighborsBefore(12 * HOUR)));
    assertFalse(answers("operator", full().setNeighborsBefore(15 * HOUR)));
  }

  @Test
  void aMembersDeclinedWindowNeitherTakesTheOperatorsEdgeNorGivesItAnother() {
    assertEquals(
        Rule.STANDING_ONLY,
        bank.privacy.admission().judge(bank.alongside("b", window(9 * HOUR, 33 * HOUR))));
    assertTrue(answers("operator", window(-HOUR, DAY - HOUR)));
    assertFalse(answers("operator", window(9 * HOUR, 33 * HOUR)));
  }

  @Test
  void membersThatMayAskAnythingShareOneMoreEdge() {
    bank.set("{'memberRuns': 'any'}");
    assertTrue(answers("operator", window(-HOUR, DAY - HOUR)));
    assertTrue(answers("b", window(9 * HOUR, 33 * HOUR)));
    assertTrue(answers("a", window(-HOUR, DAY - HOUR)));
    assertFalse(answers("a", window(5 * HOUR, 29 * HOUR)));
  }

  /** The ledger takes any later window of the last 24 hours for the standing question. */
  private Rule standing(long nightsSince, long since) {
    Question asked = window(nightsSince, nightsSince + DAY).build();
    RunRecord run =
        bank.alongside("b", window(since, since + DAY)).toBuilder()
            .setRoutine(true)
            .setStanding(StandingQuestions.of(asked).toBuilder().setLastMillis(DAY))
            .build();
    bank.history.change(run.toBuilder());
    return bank.privacy.admission().judge(run);
  }

  @Test
  void aStandingQuestionGivesOtherMembersNoEdge() {
    assertEquals(Rule.ADMITTED, standing(22 * HOUR, 22 * HOUR), "before the first night");
    assertEquals(Rule.STANDING_ONLY, standing(22 * HOUR, 62 * HOUR));
    assertEquals(Rule.STANDING_ONLY, standing(22 * HOUR, 62 * HOUR), "nor does a second try");
    assertEquals(Rule.ADMITTED, standing(22 * HOUR, DAY));
    bank.set("{'memberRuns': 'any'}");
    assertEquals(Rule.ADMITTED, standing(22 * HOUR, 62 * HOUR));
  }

  @Test
  void norDoesAScheduleThatIsSetAgainAndAgain() {
    List<Boolean> answered = new ArrayList<>();
    for (long until = DAY / 2; until > HOUR; until /= 2) {
      bank.pass(Duration.ofDays(1));
      answered.add(answers("schedule", window(0, until)));
    }
    assertEquals(List.of(true, true, true, false), answered);
    assertTrue(answers("operator", window(0, DAY / 4)), "a rerun");
  }

  /** London's 00:30 is at both ends of the day in UTC on which summer time begins. */
  @ParameterizedTest
  @CsvSource({"00:30, Europe/London", "07:30, Europe/Berlin", "19:15, America/New_York"})
  void aScheduleWithThreeEdgesADayIsAnsweredThroughAChangeOfTheClocks(String time, String zone) {
    assertAnsweredInMarch(threeEdges(time, zone));
  }

  @Test
  @KnownBug("clock-change-gives-a-fourth-edge")
  void alsoIfItsNeighborsAreOlderByWholeDays() {
    NightlySchedule.Builder schedule = threeEdges("04:00", "Europe/London");
    schedule.getQuestionsBuilder(2).setNeighborsLagMillis(DAY);
    assertAnsweredInMarch(schedule);
  }

  @Test
  void alsoIfAWindowOfMinutesEndsAsTheClocksChange() {
    NightlySchedule.Builder schedule = threeEdges("01:00", "Europe/London");
    schedule.getQuestionsBuilder(0).setLastMillis(HOUR / 4);
    assertAnsweredInMarch(schedule);
  }

  @Test
  @KnownBug("clock-change-gives-a-fourth-edge")
  void alsoIfOneLiesWhollyInTheHourThatMoves() {
    NightlySchedule.Builder schedule = threeEdges("00:45", "Europe/London");
    schedule.getQuestionsBuilder(0).setLastMillis(HOUR / 4);
    assertAnsweredInMarch(schedule);
  }

  private static NightlySchedule.Builder threeEdges(String time, String zone) {
    var schedule = NightlySchedule.newBuilder().setTime(time).setZone(zone);
    for (long hours : List.of(6, 12, 24)) {
      schedule.addQuestionsBuilder().setLastMillis(hours * HOUR);
    }
    return schedule;
  }

  private void assertAnsweredInMarch(NightlySchedule.Builder schedule) {
    long start = Instant.parse("2027-03-11T00:00:00Z").toEpochMilli();
    schedule.setNextAt(Nightly.after(schedule.build(), start));
    for (int night = 0; night < 22; night++) {
      LedgerCommand.Fire fire = Nightly.next(schedule.build());
      for (StandingQuestion question : fire.getQuestionsList()) {
        Question asked = StandingQuestions.ask(question, Question.getDefaultInstance());
        assertTrue(answers("schedule", asked.toBuilder().setTop(1)), "night " + night);
      }
      schedule.setNextAt(fire.getNextAt());
    }
  }

  @Test
  void auditorsAgreeToFinerOnesAndALossTakesThatBack() {
    bank.set("{'fineWindows': true}");
    assertTrue(answers("operator", window(0, 1)));
    ByteString backup = bank.machine.save();
    bank.set("{'reset': ['fineWindows']}");
    bank.putBack(backup);
    assertFalse(answers("operator", window(0, 1)));
  }

  @Test
  void aTrialAnswersThemUnlessItHasNoAllowance() {
    bank = new TestBank(bank.folder, true);
    assertTrue(answers("operator", window(0, 1)));
    bank.set("{'allowance': 0}");
    assertFalse(answers("operator", window(0, 1)));
  }
}
