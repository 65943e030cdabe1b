package aloof.model;

import aloof.proto.Question;
import aloof.proto.TimeWindow;
import com.google.common.math.LongMath;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A question's window of event times. Only records in it are listed. */
public final class TimeWindows {
  public static final String LATE_NEEDS =
      "A list with late records needs late, since and after, such as since=2027-01-05,late=7d,after=12.";
  private static final Duration MOST_LATE = Duration.ofDays(3650);

  private TimeWindows() {}

  /** Gives a question the window between two times as people write them. Either may be absent. */
  public static Question.Builder set(
      Question.Builder question, @Nullable String since, @Nullable String until) {
    if (since != null) {
      question.getWindowBuilder().setSince(edge(since));
    }
    if (until != null) {
      question.getWindowBuilder().setUntil(edge(until));
    }
    check(question.getWindow());
    return question;
  }

  /** ISO 8601: a time with an offset, or a date, which begins at midnight UTC. */
  public static Instant parse(String time) {
    return parse(time, ZoneOffset.UTC);
  }

  /** The same with the zone in which a date begins. */
  public static Instant parse(String time, ZoneId zone) {
    try {
      OffsetDateTime parsed =
          time.contains("T")
              ? OffsetDateTime.parse(time)
              : LocalDate.parse(time).atStartOfDay(zone).toOffsetDateTime();
      if (parsed.getYear() >= 1 && parsed.getYear() <= 9999) {
        return parsed.toInstant();
      }
    } catch (DateTimeException _) {
      // Refused below.
    }
    throw new Refusal(
        "'" + time + "' is not a date such as 2027-01-05 or a time such as 2027-01-05T06:00:00Z.");
  }

  /** Event times are whole milliseconds, so rounding an edge up moves no record across it. */
  public static long edge(String time) {
    return parse(time).plusNanos(999_999).toEpochMilli();
  }

  public static void check(TimeWindow window) {
    if (first(window) >= end(window)) {
      throw new Refusal("since must be before until.");
    }
    checkLate(window.getLateMillis());
    if (window.getAfter() < 0) {
      throw new Refusal("There is no snapshot " + window.getAfter() + ".");
    }
    if (takesLate(window) ? !window.hasSince() : window.getLateMillis() > 0) {
      throw new Refusal(LATE_NEEDS);
    }
  }

  public static void checkLate(long millis) {
    if (millis < 0 || millis > MOST_LATE.toMillis()) {
      throw new Refusal("late is at most 3,650 days.");
    }
  }

  /** Whether it also holds the late records. */
  public static boolean takesLate(TimeWindow window) {
    return window.getAfter() != 0;
  }

  /** No record in the window has an earlier event time, not even a late one. */
  public static long earliest(TimeWindow window) {
    return LongMath.saturatedSubtract(first(window), window.getLateMillis());
  }

  public static @Nullable Instant lateSince(TimeWindow window) {
    return takesLate(window) ? Instant.ofEpochMilli(earliest(window)) : null;
  }

  /** The rows of a piece that are in the window, but for late ones. */
  public static BitSet rows(TimeWindow window, Rows piece) {
    return piece.between(first(window), end(window));
  }

  public static long first(TimeWindow window) {
    return window.hasSince() ? window.getSince() : Long.MIN_VALUE;
  }

  public static long end(TimeWindow window) {
    return window.hasUntil() ? window.getUntil() : Rows.NO_TIME;
  }

  public static @Nullable Instant since(TimeWindow window) {
    return window.hasSince() ? Instant.ofEpochMilli(window.getSince()) : null;
  }

  public static @Nullable Instant until(TimeWindow window) {
    return window.hasUntil() ? Instant.ofEpochMilli(window.getUntil()) : null;
  }

  /** Such as "since 2027-01-05T00:00:00Z and before 2027-01-06T00:00:00Z". */
  public static String words(TimeWindow window) {
    return (window.hasSince() ? "since " + since(window) : "")
        + (window.hasSince() && window.hasUntil() ? " and " : "")
        + (window.hasUntil() ? "before " + until(window) : "")
        + (takesLate(window)
            ? ", or up to %s earlier if loaded after snapshot %d"
                .formatted(Spans.format(window.getLateMillis()), window.getAfter())
            : "");
  }
}
