package aloof.ingest.table;

import com.google.common.base.Strings;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads ISO 8601, and the other spellings of a time that can be read only one way. */
public final class TimeText {
  /** The hyphen before a time with dots is Db2's. */
  private static final Pattern DATE_AND_TIME =
      Pattern.compile(
          "(?i)(?<date>.{8,20}?)(?:T|,?\\h+|-(?=\\d\\d\\.))(?<hour>\\d\\d?)([:.])(?<minute>\\d\\d)"
              + "(?:\\3(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9})\\d{0,3})?)?"
              + "\\h?(?:(?<half>[AP])M\\b)?\\h?(?<zone>[-+A-Z].*)?");

  /** ISO 8601 may leave out the separators, or the minutes. */
  private static final Pattern SHORT_ISO =
      Pattern.compile(
          "(\\d{4})-?(\\d\\d)-?(\\d\\d)T(\\d\\d)(?:(\\d\\d)(\\d\\d(?:[.,]\\d+)?)?)?(Z|[-+][\\d:]+|)");

  /** An offset settles the time, whatever name follows it. */
  private static final Pattern OFFSET =
      Pattern.compile("([-+][\\d:]+)(?:\\[[\\w/+-]+]| [A-Z]{3,4})?");

  private static final Pattern UTC = Pattern.compile("(?i)Z|UTC?|GMT|Z\\[UTC]");
  static final Pattern EITHER_WAY = Pattern.compile("\\d\\d?[-/]\\d\\d?[-/]\\d{2,4}\\b.*");
  private static final Pattern BARE_NUMBER = Pattern.compile("\\d+([.,]\\d+)?");
  private static final DateTimeFormatter DATE =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[uuuu-M-d][uuuu/M/d][uuuu.M.d][d.M.uuuu][d MMM uuuu][d MMMM uuuu]")
          .appendPattern("[d-MMM-uuuu][MMM [ ]d[,] uuuu][MMMM d, uuuu]")
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);

  private TimeText() {}

  /** A date, a local time or a zoned time. Throws {@link DateTimeException} for other text. */
  public static Temporal parse(String text) {
    if (EITHER_WAY.matcher(text).matches()) {
      throw new BadCell(
          "is a date whose order of day and month is not known; give --time-format, such as"
              + " 'd/M/yyyy H:mm' or 'M/d/yyyy H:mm'");
    }
    if (BARE_NUMBER.matcher(text).matches()) {
      throw new BadCell(
          "is a bare number; give --time-format, such as epoch-seconds or yyyyMMdd, or export a"
              + " spreadsheet's serial days as dates");
    }
    Matcher parts = DATE_AND_TIME.matcher(text);
    if (!parts.matches()) {
      Matcher iso = SHORT_ISO.matcher(text);
      return iso.matches() ? parse(inFull(iso)) : LocalDate.parse(text, DATE);
    }
    if (parts.group("second") == null
        && text.startsWith(".", parts.end("hour"))
        && text.regionMatches(true, parts.start("hour") - 1, "T", 0, 1)) {
      throw new BadCell(
          "has minutes after its point, or a part of an hour as in ISO 8601; give --time-format");
    }
    String fraction = parts.group("fraction");
    int hour = hour(Integer.parseInt(parts.group("hour")), parts.group("half"));
    LocalTime time =
        LocalTime.of(
            hour == 24 ? 0 : hour,
            Integer.parseInt(parts.group("minute")),
            Integer.parseInt(Objects.requireNonNullElse(parts.group("second"), "0")),
            fraction == null ? 0 : Integer.parseInt(Strings.padEnd(fraction, 9, '0')));
    if (hour == 24 && !time.equals(LocalTime.MIDNIGHT)) {
      throw new DateTimeException("A day ends at 24:00.");
    }
    LocalDateTime local =
        LocalDate.parse(parts.group("date"), DATE).plusDays(hour / 24).atTime(time);
    String zone = parts.group("zone");
    return zone == null ? local : inZone(local, zone(zone));
  }

  private static String inFull(Matcher iso) {
    return "%s-%s-%sT%s:%s:%s%s"
        .formatted(
            iso.group(1),
            iso.group(2),
            iso.group(3),
            iso.group(4),
            Objects.requireNonNullElse(iso.group(5), "00"),
            Objects.requireNonNullElse(iso.group(6), "00"),
            iso.group(7));
  }

  /** The library would move a time that never was by an hour. */
  static ZonedDateTime inZone(LocalDateTime time, ZoneId zone) {
    if (zone.getRules().getValidOffsets(time).isEmpty()) {
      throw new BadCell(
          "is in an hour that the clocks of its zone skipped; check its zone or --time-zone");
    }
    return time.atZone(zone);
  }

  private static int hour(int hour, @Nullable String half) {
    return half == null
        ? hour
        : ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
            + (half.equalsIgnoreCase("P") ? 12 : 0);
  }

  private static ZoneId zone(String text) {
    if (UTC.matcher(text).matches()) {
      return ZoneOffset.UTC;
    }
    Matcher offset = OFFSET.matcher(text);
    if (offset.matches()) {
      return ZoneOffset.of(offset.group(1));
    }
    if (text.matches("[A-Z]{3,4}")) {
      throw new BadCell(
          "has a zone's abbreviation, whose offset is not certain; export the offset");
    }
    return ZoneId.of(text);
  }
}
