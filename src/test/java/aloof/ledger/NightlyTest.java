package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.model.TimeWindows;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.StandingQuestion;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
    return Nightly.planned(schedule.build(), millis("2027-03-28T12:00:00Z"));
  }

  private static StandingQuestion.Builder named(String name) {
    return StandingQuestion.newBuilder().setName(name).setTop(1).setNeighbors(1);
  }

  @Test
  void windowsAndFeedsFollowTheLocalDays() {
    NightlySchedule schedule =
        planned("06:30", named("day").setDays(1), named("hour").setLastMillis(3_600_000));
    assertEquals(millis("2027-03-28T02:00:00Z"), schedule.getQuestions(1).getWindow().getUntil());
    LedgerCommand.Fire night = Nightly.next(schedule);
    assertEquals(
        List.of(
            "since 2027-03-27T23:00:00Z and before 2027-03-28T22:00:00Z",
            "since 2027-03-29T01:00:00Z and before 2027-03-29T02:00:00Z"),
        night.getQuestionsList().stream()
            .map(each -> TimeWindows.words(each.getWindow()))
            .toList());
    assertEquals("2027-03-28", night.getFeedDay());
    assertEquals(millis("2027-03-29T04:30:00Z"), night.getWaitsUntil());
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
