package aloof.ledger;

import aloof.model.Refusal;
import aloof.proto.NightlySchedule;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.function.Supplier;

/** The calendar arithmetic of the nightly schedule. */
public final class Nightly {
  private Nightly() {}

  /** Refuses a bad schedule, and returns a good one with its first time. */
  public static NightlySchedule planned(NightlySchedule schedule, long now) {
    Ledger.check(schedule.getQuestion());
    if (AuditRules.isAudit(schedule.getQuestion())) {
      throw new Refusal("An audit can't be scheduled.");
    }
    if (schedule.getDeadlineMillis() < 1000
        || schedule.getDeadlineMillis() > Duration.ofDays(1).toMillis()) {
      throw new Refusal("A nightly run's deadline must be between a second and 24 hours.");
    }
    return schedule.toBuilder()
        .setQuestion(schedule.getQuestion().toBuilder().clearRun().clearSnapshot())
        .setNextAt(after(schedule, now))
        .build();
  }

  /**
   * The first scheduled time after another. Each local day has exactly one: a time that the clocks
   * skip moves later by the length of the gap, and one that they repeat counts the first time.
   */
  public static long after(NightlySchedule schedule, long millis) {
    LocalTime time =
        parse(
            () -> LocalTime.parse(schedule.getTime()), "a time such as 02:00", schedule.getTime());
    ZoneId zone =
        parse(
            () -> ZoneId.of(schedule.getZone()),
            "a time zone such as Europe/Berlin",
            schedule.getZone());
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone).minusDays(1);
    while (true) {
      long next = ZonedDateTime.of(day, time, zone).toInstant().toEpochMilli();
      if (next > millis) {
        return next;
      }
      day = day.plusDays(1);
    }
  }

  private static <T> T parse(Supplier<T> parser, String wanted, String text) {
    try {
      return parser.get();
    } catch (DateTimeException e) {
      throw new Refusal("'" + text + "' is not " + wanted + ".");
    }
  }
}
