package aloof.ingest.table;

import aloof.model.Refusal;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts cells to epoch milliseconds. It never guesses: a wrong time expires a live record. */
public final class EventTimes {
  /** ISO 8601, and the other dates that can be read only one way, unlike 01/02/2024. */
  private static final DateTimeFormatter USUAL =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[uuuu-MM-dd][uuuu/M/d][d.M.uuuu][d MMM uuuu][d-MMM-uuuu][MMM d, uuuu]")
          .appendPattern("[['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ][XXX][X]['UTC']]")
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final long EARLIEST = Instant.parse("0001-01-01T00:00:00Z").toEpochMilli();
  private static final long LATEST = Instant.parse("+10000-01-01T00:00:00Z").toEpochMilli();

  private final ZoneId zone;
  private final long millisPerUnit;
  private final DateTimeFormatter format;

  public EventTimes(@Nullable String pattern, ZoneId zone) {
    this.zone = zone;
    millisPerUnit = "epoch-seconds".equals(pattern) ? 1000 : "epoch-millis".equals(pattern) ? 1 : 0;
    format = pattern == null || millisPerUnit > 0 ? USUAL : formatter(pattern);
  }

  private static DateTimeFormatter formatter(String pattern) {
    try {
      return new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(pattern)
          // Strict parsing needs an era to go with the customary yyyy.
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException _) {
      throw new Refusal(
          "The time format must be epoch-seconds, epoch-millis or a pattern such as"
              + " 'dd.MM.yyyy HH:mm'.");
    }
  }

  public long millis(Object cell) {
    try {
      long millis = convert(cell);
      if (millis < EARLIEST || millis >= LATEST) {
        throw new BadCell("is not a time in the years 1 to 9999");
      }
      return millis;
    } catch (DateTimeException | ArithmeticException | NumberFormatException _) {
      throw notTime();
    }
  }

  private long convert(Object cell) {
    return switch (cell) {
      case Instant time -> time.toEpochMilli();
      case OffsetDateTime time -> time.toInstant().toEpochMilli();
      case ZonedDateTime time -> time.toInstant().toEpochMilli();
      case LocalDateTime time -> convert(time.atZone(zone));
      case LocalDate date -> convert(date.atStartOfDay(zone));
      case Number number when millisPerUnit > 0 -> Math.round(number.doubleValue() * millisPerUnit);
      case String text when millisPerUnit > 0 -> convert(new BigDecimal(text));
      case String _, Long _, Integer _ -> convert(parse(cell.toString()));
      default -> throw notTime();
    };
  }

  private Object parse(String text) {
    Object time = format.parseBest(text, ZonedDateTime::from, LocalDateTime::from, LocalDate::from);
    return time instanceof LocalDateTime local && text.endsWith("UTC")
        ? local.toInstant(ZoneOffset.UTC)
        : time;
  }

  private static BadCell notTime() {
    return new BadCell(
        "is not a time in the expected form; --time-format names another form than"
            + " 2025-01-31T23:59:00Z");
  }
}
