package aloof.ledger;

import static aloof.ledger.TestLedger.top;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.coordinator.LeaderTerm;
import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.ChangeSettings;
import aloof.proto.Feeds;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.StandingQuestion;
import aloof.proto.StartRun;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The nights through changes of the schedule, of the clocks and of the ledger itself. */
class ScheduleChangeTest {
  private static final Duration DEADLINE = Duration.ofHours(6);

  private final TestLedger test = new TestLedger();

  private static NightlySchedule.Builder daily(String time, String zone) {
    return NightlySchedule.newBuilder()
        .setTime(time)
        .setZone(zone)
        .setDeadlineMillis(DEADLINE.toMillis())
        .setQuestion(top(2))
        .addQuestions(named("yesterday").setDays(1));
  }

  private static StandingQuestion.Builder named(String name) {
    return StandingQuestion.newBuilder().setName(name).setTop(2).setNeighbors(50);
  }

  private NightlySchedule current() {
    return test.ledger.settings().getSchedule();
  }

  private void set(String when, NightlySchedule.Builder schedule) {
    set(when, schedule, false);
  }

  private void set(String when, NightlySchedule.Builder schedule, boolean resumes) {
    test.at(when);
    test.change(
        ChangeSettings.newBuilder()
            .setResumes(resumes)
            .setSchedule(Nightly.planned(schedule.build(), current(), test.history, test.now)));
  }

  /** Begins the next night, once it is due, and returns the newest run. */
  private RunRecord night() {
    test.now = Math.max(test.now, current().getNextAt());
    test.apply(LeaderTerm.command().setFire(Nightly.next(current())));
    return test.history.runs(1).getFirst();
  }

  private String window() {
    return TimeWindows.words(night().getQuestion().getWindow());
  }

  @Test
  void aMovePastMidnightSkipsNoDay() {
    set("2027-03-02T12:00:00Z", daily("23:00", "UTC"));
    night();
    set("2027-03-03T15:00:00Z", daily("02:00", "UTC"));
    assertEquals("since 2027-03-02T00:00:00Z and before 2027-03-04T00:00:00Z", window());
    assertEquals("since 2027-03-04T00:00:00Z and before 2027-03-05T00:00:00Z", window());
  }

  @Test
  void movesThatPutOffNightAfterNightSkipNoDay() {
    set("2027-03-01T12:00:00Z", daily("04:00", "UTC"));
    night();
    set("2027-03-03T03:30:00Z", daily("03:00", "UTC"));
    set("2027-03-04T02:30:00Z", daily("02:00", "UTC"));
    set("2027-03-04T12:00:00Z", daily("01:00", "UTC"));
    assertEquals("since 2027-03-02T00:00:00Z and before 2027-03-05T00:00:00Z", window());
  }

  @Test
  void aWaitingNightOutlastsAChangeOfTimeOrZone() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC").setWaitUntil("10:00"));
    set("2027-03-02T03:00:00Z", daily("01:00", "Etc/UTC").setWaitUntil("10:00"));
    assertEquals("2027-03-02T01:00:00Z", Instant.ofEpochMilli(current().getNextAt()).toString());
  }

  @Test
  void endingAWaitLeavesTheRunsAllTheirTime() {
    for (String waitUntil : List.of("02:00", "")) {
      test.change(ChangeSettings.newBuilder().setNoSchedule(true));
      set("2027-03-01T12:00:00Z", daily("02:00", "UTC").setWaitUntil("12:00"));
      set("2027-03-02T08:30:00Z", daily("02:00", "UTC").setWaitUntil(waitUntil));
      RunRecord run = night();
      assertEquals(Status.RUNNING, run.getStatus());
      assertEquals("2027-03-02T14:30:00Z", Instant.ofEpochMilli(run.getDeadline()).toString());
    }
  }

  @Test
  void aNightThatTheClocksMovePastMidnightKeepsItsDay() {
    set("2027-03-26T12:00:00Z", daily("23:30", "America/Nuuk"));
    night();
    assertEquals("since 2027-03-26T02:00:00Z and before 2027-03-27T02:00:00Z", window());
    assertEquals("since 2027-03-27T02:00:00Z and before 2027-03-28T01:00:00Z", window());
  }

  @Test
  void aScheduleThatWasWorkedOutBeforeANightBeganIsRefused() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC"));
    NightlySchedule before = current();
    night();
    var late = ChangeSettings.newBuilder().setSchedule(before).setIfNextAt(before.getNextAt());
    assertThrows(Refusal.class, () -> test.change(late));
  }

  @Test
  void aRerunIsFiledUnderTheQuestionThatItNames() {
    set(
        "2027-03-01T12:00:00Z",
        daily("00:00", "UTC").addQuestions(named("recent").setLastMillis(86_400_000)));
    night();
    for (StandingQuestion standing : test.history.standing()) {
      var start =
          StartRun.newBuilder()
              .setStanding(standing.getName())
              .setQuestion(StandingQuestions.ask(standing, top(2).build()));
      assertEquals(standing, test.ledger.run(test.start(Ledger.OPERATOR, start)).getStanding());
    }
  }

  @Test
  void aRestoredLedgerWithoutAScheduleAlsoHoldsTheBanksRuns() {
    test.restore(test.ledger.save());
    assertThrows(Refusal.class, () -> test.start("b", top(2)));
    test.change(ChangeSettings.newBuilder().setNoSchedule(true));
    assertThrows(Refusal.class, () -> test.start("b", top(2)), "--off is no --resume");
    test.change(ChangeSettings.newBuilder().setResume(true));
    assertEquals(Status.RUNNING, test.ledger.run(test.start("b", top(2))).getStatus());
  }

  @Test
  void aRestoredScheduleStartsNothingUntilItIsResumed() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC"));
    test.at("2027-03-02T03:00:00Z");
    test.restore(test.ledger.save());
    test.apply(LeaderTerm.command().setFire(Nightly.next(current())));
    assertEquals(List.of(), test.history.runs(1));
    assertThrows(Refusal.class, () -> test.start("b", top(2)));

    test.at("2027-03-02T08:00:00Z");
    RunRecord missed = night();
    assertEquals(Status.INCOMPLETE, missed.getStatus());
    assertTrue(missed.getReason().contains("--resume"), missed::getReason);

    set("2027-03-03T07:00:00Z", current().toBuilder(), true);
    RunRecord run = night();
    assertEquals(Status.RUNNING, run.getStatus());
    assertEquals(test.now + DEADLINE.toMillis(), run.getDeadline());
  }

  private static NightlySchedule.Builder usual(String time, String waitUntil) {
    var schedule = daily(time, "UTC").clearQuestions().setQuestion(top(1000));
    return Nightly.withDay(schedule.setWaitUntil(waitUntil).build()).toBuilder();
  }

  private String windowAfterTheWait() {
    test.now = Nightly.next(current()).getWaitsUntil();
    return window();
  }

  @Test
  void theDefaultDaySkipsNoHourWhenAWaitChangesItsKind() {
    set("2027-03-02T12:00:00Z", usual("22:00", ""));
    night();
    set("2027-03-03T15:00:00Z", usual("22:00", "23:00"));
    assertEquals(
        "since 2027-03-02T00:00:00Z and before 2027-03-03T22:00:00Z", windowAfterTheWait());
    set("2027-03-04T15:00:00Z", usual("02:00", "03:00"));
    assertEquals(
        "since 2027-03-03T22:00:00Z and before 2027-03-05T00:00:00Z", windowAfterTheWait());
  }

  @Test
  void aMakeUpByHandNamesTheFeedsThatAreStillLate() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC").setWaitUntil("02:00"));
    RunRecord failed = night();
    test.end(failed.getQuestion().getRun(), Status.INCOMPLETE);
    var report = LedgerCommand.Report.newBuilder().setBank("a");
    report.getReportBuilder().setFeedDay("2027-03-01");
    test.apply(LeaderTerm.command().setReport(report));

    Question again = failed.getQuestion().toBuilder().clearSnapshot().build();
    Feeds feeds = test.ledger.run(test.start(Ledger.OPERATOR, again.toBuilder())).getFeeds();
    assertEquals(Feeds.newBuilder().setDay("2027-03-01").addLate("b").build(), feeds);
    long without = test.start(Ledger.OPERATOR, again.toBuilder().addWithout("b"));
    assertEquals(feeds.toBuilder().clearLate().build(), test.ledger.run(without).getFeeds());
  }

  @Test
  void twoQuestionsWhoseWindowsCoincideCanBeMadeUpTogether() {
    set(
        "2027-03-01T12:00:00Z",
        daily("00:00", "UTC").addQuestions(named("recent").setLastMillis(86_400_000)));
    night();
    long first =
        test.start(Ledger.OPERATOR, StartRun.newBuilder().addAllQuestions(test.history.standing()));
    List<RunRecord> group = test.history.group(test.ledger.run(first));
    assertEquals(test.history.standing(), Lists.transform(group, RunRecord::getStanding));
    assertEquals(2, group.stream().map(RunRecord::getKey).distinct().count());
  }

  @Test
  void aNightIsOwedUntilARunHasItsWindowAndItsOwnLists() {
    var recent = named("recent").setLastMillis(86_400_000).setPerBank(1);
    set(
        "2027-03-01T12:00:00Z",
        daily("22:00", "UTC").setProvisional(true).clearQuestions().addQuestions(recent));
    Question failed = night().getQuestion();
    var end = LedgerCommand.End.newBuilder().setRun(failed.getRun()).setStatus(Status.INCOMPLETE);
    test.apply(LeaderTerm.command().setEnd(end.addWaitingFor("b")));
    test.at("2027-03-02T02:00:00Z");

    Question again = failed.toBuilder().clearSnapshot().build();
    test.commit(test.start(Ledger.OPERATOR, again.toBuilder().clearPerBank()));
    Question.Builder later = again.toBuilder();
    later.getWindowBuilder().setSince(test.now - 86_400_000).setUntil(test.now);
    test.commit(test.start("a", later));
    assertEquals(List.of("b"), new FollowUps(test.ledger, test.now).away());
    test.commit(test.start(Ledger.OPERATOR, again.toBuilder()));
    assertEquals(List.of(), new FollowUps(test.ledger, test.now).away());
  }

  @Test
  void aFinalListThatABankHasStoppedIsTriedAgainButNotForever() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC").setProvisional(true));
    long run = night().getQuestion().getRun();
    Map<String, Long> back = Map.of("a", test.now, "b", test.now);
    for (int tries = 0; tries <= 3; tries++) {
      var end = LedgerCommand.End.newBuilder().setRun(run).setStatus(Status.INCOMPLETE);
      test.apply(LeaderTerm.command().setEnd(end.addAllWaitingFor(List.of("a", "b"))));
      Optional<StartRun> due = new FollowUps(test.ledger, test.now).due(List.of(), back);
      assertEquals(tries < 3, due.isPresent());
      run = due.map(start -> test.apply(LeaderTerm.command().setStart(start))).orElse(0L);
    }
  }

  @Test
  void aQuestionOfAnotherLengthTakesOnlyTheEndOfTheLastWindow() {
    NightlySchedule.Builder schedule = daily("22:00", "UTC");
    schedule.getQuestionsBuilder(0).setDays(7);
    set("2027-03-10T12:00:00Z", schedule);
    night();
    schedule.getQuestionsBuilder(0).setLastMillis(86_400_000);
    set("2027-03-11T12:00:00Z", schedule);
    assertEquals(
        "since 2027-03-09T00:00:00Z and before 2027-03-10T00:00:00Z",
        TimeWindows.words(current().getQuestions(0).getWindow()));
    assertEquals("since 2027-03-10T00:00:00Z and before 2027-03-11T22:00:00Z", window());
  }

  @Test
  void aMakeUpThatWaitsHoldsBackTheFinalListButNotTheProvisional() {
    set("2027-03-01T12:00:00Z", daily("02:00", "UTC").setProvisional(true));
    Question failed = night().getQuestion();
    var end = LedgerCommand.End.newBuilder().setRun(failed.getRun()).setStatus(Status.INCOMPLETE);
    test.apply(LeaderTerm.command().setEnd(end.addWaitingFor("b")));
    long byHand = test.start(Ledger.OPERATOR, failed.toBuilder().clearSnapshot());
    Supplier<Optional<StartRun>> due =
        () -> new FollowUps(test.ledger, test.now).due(List.of(), Map.of("b", test.now));

    StartRun provisional = due.get().orElseThrow();
    assertEquals(List.of("b"), provisional.getQuestion().getWithoutList());
    test.apply(LeaderTerm.command().setStart(provisional));
    assertEquals(Optional.empty(), due.get());
    test.end(byHand, Status.CANCELLED);
    assertEquals(List.of(), due.get().orElseThrow().getQuestion().getWithoutList());
  }
}
