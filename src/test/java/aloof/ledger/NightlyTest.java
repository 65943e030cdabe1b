package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.TimeWindow;
import aloof.raft.MemoryFiles;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NightlyTest {
  private static NightlySchedule at(String time, String zone) {
    return NightlySchedule.newBuilder().setTime(time).setZone(zone).build();
  }

  private static List<String> next(NightlySchedule schedule, String from, int nights) {
    return LongStream.iterate(Instant.parse(from).toEpochMilli(), t -> Nightly.after(schedule, t))
        .skip(1)
        .limit(nights)
        .mapToObj(t -> Instant.ofEpochMilli(t).toString())
        .toList();
  }

  @Test
  void firesOnceOnTheNightThatSkipsItsTime() {
    assertEquals(
        List.of("2027-03-27T01:30:00Z", "2027-03-28T01:30:00Z", "2027-03-29T00:30:00Z"),
        next(at("02:30", "Europe/Berlin"), "2027-03-26T12:00:00Z", 3));
  }

  @Test
  void firesOnceOnTheNightThatRepeatsItsTime() {
    assertEquals(
        List.of("2027-10-30T00:30:00Z", "2027-10-31T00:30:00Z", "2027-11-01T01:30:00Z"),
        next(at("02:30", "Europe/Berlin"), "2027-10-29T12:00:00Z", 3));
  }

  private static long millis(String time) {
    return Instant.parse(time).toEpochMilli();
  }

  private static NightlySchedule planned(String waitUntil, StandingQuestion.Builder... questions) {
    NightlySchedule.Builder schedule =
        at("04:00", "Europe/Berlin").toBuilder().setWaitUntil(waitUntil).setDeadlineMillis(1000);
    schedule.getQuestionBuilder().setTop(1).setNeighbors(1);
    Stream.of(questions).forEach(schedule::addQuestions);
    return Nightly.planned(
        schedule.build(),
        NightlySchedule.getDefaultInstance(),
        new History(new MemoryFiles()),
        millis("2027-03-28T12:00:00Z"));
  }

  private static StandingQuestion.Builder named(String name) {
    return StandingQuestion.newBuilder().setName(name).setTop(1).setNeighbors(1);
  }

  private static NightlySchedule lagging(NightlySchedule schedule, int days) {
    return Nightly.planned(
        schedule.toBuilder().setLagDays(days).build(),
        NightlySchedule.getDefaultInstance(),
        new History(new MemoryFiles()),
        millis("2027-03-28T12:00:00Z"));
  }

  @Test
  void aLagMovesTheFeedAndTheWindowButNotTheNight() {
    NightlySchedule prompt = planned("06:00", named("day").setDays(1));
    LedgerCommand.Fire fire = Nightly.next(lagging(prompt, 3));
    assertEquals(millis("2027-03-29T02:00:00Z"), fire.getDueAt());
    assertEquals(millis("2027-03-29T04:00:00Z"), fire.getWaitsUntil());
    assertEquals("2027-03-25", fire.getFeedDay());
    assertEquals(millis("2027-03-24T23:00:00Z"), fire.getQuestions(0).getWindow().getSince());
    assertEquals(millis("2027-03-25T23:00:00Z"), fire.getQuestions(0).getWindow().getUntil());

    assertThrows(Refusal.class, () -> lagging(prompt, -1));
    NightlySchedule recent = planned("06:00", named("recent").setLastMillis(3_600_000));
    assertThrows(Refusal.class, () -> lagging(recent, 1));
  }

  /** The windows of the last of these questions, on the nights of March 28 and 29. */
  private static List<String> aroundLondonsSpring(long... hours) {
    NightlySchedule.Builder schedule = at("00:30", "Europe/London").toBuilder();
    for (long length : hours) {
      schedule.addQuestionsBuilder().setLastMillis(Duration.ofHours(length).toMillis());
    }
    return Stream.of("2027-03-28T00:30:00Z", "2027-03-28T23:30:00Z")
        .map(due -> Nightly.next(schedule.setNextAt(millis(due)).build()))
        .map(fire -> fire.getQuestionsList().getLast().getWindow())
        .map(it -> Instant.ofEpochMilli(it.getSince()) + " " + Instant.ofEpochMilli(it.getUntil()))
        .toList();
  }

  @Test
  void onlyADaysFourthEdgeMovesToMidnightAndNoHourIsSkipped() {
    assertEquals(
        List.of(
            "2027-03-27T00:30:00Z 2027-03-28T00:00:00Z",
            "2027-03-28T00:00:00Z 2027-03-28T23:30:00Z"),
        aroundLondonsSpring(6, 12, 24));
    List<String> byTheClock =
        List.of(
            "2027-03-27T00:30:00Z 2027-03-28T00:30:00Z",
            "2027-03-28T00:30:00Z 2027-03-28T23:30:00Z");
    assertEquals(byTheClock, aroundLondonsSpring(6, 24));
    assertEquals(byTheClock, aroundLondonsSpring(3, 6, 12, 24), "it needs fine windows anyway");
  }

  /** Banks judge a night's window by its question's length, so they would not see a longer one. */
  @ParameterizedTest
  @CsvSource({"06:30, 6", "12:30, 12", "01:30, 1", "06:30, 30", "00:30, 6"})
  void anEdgeThatMovesToMidnightStretchesNoWindow(String time, long hours) {
    NightlySchedule.Builder schedule = at(time, "Europe/London").toBuilder();
    for (long length : List.of(hours, 3L, 24L)) {
      schedule.addQuestionsBuilder().setLastMillis(Duration.ofHours(length).toMillis());
    }
    schedule.setNextAt(Nightly.after(schedule.build(), millis("2027-03-24T12:00:00Z")));
    for (int night = 0; night < 7; night++) {
      LedgerCommand.Fire fire = Nightly.next(schedule.build());
      TimeWindow window = fire.getQuestions(0).getWindow();
      long length = window.getUntil() - window.getSince();
      assertTrue(
          length > 0 && length <= Duration.ofHours(hours).toMillis(), TimeWindows.words(window));
      schedule.setNextAt(fire.getNextAt());
    }
  }

  @Test
  void windowsAndFeedsFollowTheLocalDays() {
    NightlySchedule schedule =
        planned("06:30", named("day").setDays(1), named("hour").setLastMillis(3_600_000));
    assertEquals(millis("2027-03-27T23:00:00Z"), schedule.getQuestions(1).getWindow().getUntil());
    LedgerCommand.Fire night = Nightly.next(schedule);
    assertEquals(
        List.of(
            "since 2027-03-27T23:00:00Z and before 2027-03-28T22:00:00Z",
            "since 2027-03-28T21:00:00Z and before 2027-03-28T22:00:00Z"),
        night.getQuestionsList().stream()
            .map(each -> TimeWindows.words(each.getWindow()))
            .toList());
    assertEquals("2027-03-28", night.getFeedDay());
    assertEquals(millis("2027-03-29T04:30:00Z"), night.getWaitsUntil());
  }

  private static NightlySchedule set(
      String time, String waitUntil, StandingQuestion.Builder rule, History history, long now) {
    NightlySchedule.Builder schedule =
        at(time, "Europe/Berlin").toBuilder().setWaitUntil(waitUntil).setDeadlineMillis(1000);
    schedule.addQuestions(rule).getQuestionBuilder().setTop(1).setNeighbors(1);
    return Nightly.planned(schedule.build(), NightlySchedule.getDefaultInstance(), history, now);
  }

  @Test
  void allYearEachWindowBeginsWhereTheLastEndedAndEndsWithinItsFeedsDay() {
    for (String time : List.of("00:00", "02:30", "04:00", "13:00", "23:30")) {
      for (String waitUntil : List.of("", time)) {
        for (var rule : List.of(named("a").setDays(1), named("a").setLastMillis(86_400_000))) {
          NightlySchedule schedule =
              set(
                  time,
                  waitUntil,
                  rule,
                  new History(new MemoryFiles()),
                  millis("2027-01-01T00:00:00Z"));
          for (int night = 0; night < 366; night++) {
            LedgerCommand.Fire fire = Nightly.next(schedule);
            TimeWindow window = fire.getQuestions(0).getWindow();
            assertEquals(schedule.getQuestions(0).getWindow().getUntil(), window.getSince());
            assertTrue(window.getUntil() - window.getSince() <= Duration.ofHours(25).toMillis());
            LocalDate lastDay =
                LocalDate.ofInstant(
                    Instant.ofEpochMilli(window.getUntil() - 1), ZoneId.of("Europe/Berlin"));
            assertEquals(waitUntil.isEmpty() ? "" : lastDay.toString(), fire.getFeedDay());
            schedule =
                schedule.toBuilder()
                    .setNextAt(fire.getNextAt())
                    .setQuestions(0, fire.getQuestions(0))
                    .build();
          }
        }
      }
    }
  }

  @Test
  void aScheduleThatMovesToALaterTimeSkipsNoHour() {
    History history = new History(new MemoryFiles());
    var rule = named("recent").setLastMillis(86_400_000);
    LedgerCommand.Fire last =
        Nightly.next(set("02:00", "", rule, history, millis("2027-06-01T12:00:00Z")));
    history.change(
        RunRecord.newBuilder()
            .setQuestion(Question.newBuilder().setRun(1))
            .setRequestedBy(Ledger.SCHEDULE)
            .setRequestedAt(last.getDueAt())
            .setStanding(last.getQuestions(0)));
    NightlySchedule moved = set("05:00", "", rule, history, millis("2027-06-02T12:00:00Z"));
    assertEquals(
        "since 2027-06-02T00:00:00Z and before 2027-06-03T03:00:00Z",
        TimeWindows.words(Nightly.next(moved).getQuestions(0).getWindow()));
  }

  @Test
  void refusesBadQuestionsAndALongWait() {
    assertThrows(Refusal.class, () -> planned("03:00"));
    assertThrows(Refusal.class, () -> planned("", named("latest")));
    assertThrows(Refusal.class, () -> planned("", named("17")));
    assertThrows(Refusal.class, () -> planned("", named("a").setDays(0)));
    assertThrows(Refusal.class, () -> planned("", named("a"), named("b")));
    assertThrows(Refusal.class, () -> planned("", named("a"), named("a").setTop(2)));
  }

  @Test
  void refusesABadTimeOrZone() {
    assertThrows(Refusal.class, () -> Nightly.after(at("25:00", "UTC"), 0));
    assertThrows(Refusal.class, () -> Nightly.after(at("02:00", "Europe/Atlantis"), 0));
  }
}
