package aloof.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Refusal;
import aloof.proto.NightlySchedule;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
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

  @Test
  void refusesABadTimeOrZone() {
    assertThrows(Refusal.class, () -> Nightly.after(at("25:00", "UTC"), 0));
    assertThrows(Refusal.class, () -> Nightly.after(at("02:00", "Europe/Atlantis"), 0));
  }
}
