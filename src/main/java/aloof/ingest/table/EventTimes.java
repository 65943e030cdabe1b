package aloof.ingest.table;

import aloof.storage.piece.Batch;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts cells to epoch milliseconds. It never guesses: a wrong time expires a live record. */
public final class EventTimes {
  /** The power of ten that turns each unit into milliseconds. */
  private static final Map<String, Integer> UNITS =
      Map.of("epoch-seconds", 3, "epoch-millis", 0, "epoch-micros", -3, "epoch-nanos", -6);

  /**
   * A count in another unit, a date such as 20261201 or a spreadsheet's serial day falls outside
   * these years.
   */
  private static final BigDecimal FIRST_COUNT = BigDecimal.valueOf(startOf(1980));

  private static final BigDecimal END_OF_COUNTS = BigDecimal.valueOf(startOf(2200));
  private static final long FIRST = startOf(1);
  private static final long END = startOf(10_000);

  /** NumPy's missing value, PostgreSQL's time after all others, and MySQL's zero date. */
  private static final Pattern NEVER = Pattern.compile("(?i)nan|infinity|0000-00-00[ 0:.]*");

  /** As spreadsheets and C's %g round. Java, Python and R leave out only the final zeros. */
  private static final Pattern ROUNDED = Pattern.compile(".*E\\+\\d+|\\d(\\.\\d{1,5})?e\\+\\d+");

  /** Digits that sort as their times do. Fixed ones may come first, as IBM i's century does. */
  private static final Pattern YEAR_FIRST =
      Pattern.compile("('\\d+'|\\d*)[yu]+(MMdd|DDD)H*m*s*(\\.?S+)?");

  private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-./]\\d\\d?[-./]\\d{2,4}\\b.*");

  /** Its first two numbers differ, and each could be the month. */
  private static final Pattern DOTTED_EITHER_WAY =
      Pattern.compile("0?([1-9]|1[0-2])\\.(?!0?\\1\\.)0?([1-9]|1[0-2])\\.\\d{4}.*");

  private final boolean ordersVersions;
  private final boolean monthFirst;
  private final ZoneId zone;
  private final @Nullable Integer unit;
  private final Function<String, Temporal> parser;

  public EventTimes(@Nullable String format, ZoneId zone) {
    this.zone = zone;
    unit = format == null ? null : UNITS.get(format);
    ordersVersions = format != null && unit == null && !YEAR_FIRST.matcher(format).matches();
    monthFirst = format != null && format.matches("[^dyu]*[ML].*");
    parser =
        format == null || unit != null ? TimeText::parse : new TimePattern(format, zone)::parse;
  }

  private static long startOf(int year) {
    return LocalDate.of(year, 1, 1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }

  /** {@link Batch#NO_TIME} for an empty cell. */
  public long millis(@Nullable Object cell) {
    if (cell == null || isNever(cell)) {
      return Batch.NO_TIME;
    }
    try {
      long millis = convert(cell);
      if (millis < FIRST || millis >= END) {
        throw new BadCell("is not a time in the years 1 to 9999");
      }
      return millis;
    } catch (DateTimeException | ArithmeticException | NumberFormatException _) {
      throw notTime();
    }
  }

  /** Whether {@link #asVersion} makes times of numbers. */
  public boolean ordersVersions() {
    return ordersVersions;
  }

  /** The time that the user's pattern finds, in no zone but the text's own. Else the same cell. */
  public @Nullable Object asVersion(@Nullable Object cell) {
    if (!ordersVersions || cell == null || isNever(cell)) {
      return cell;
    }
    try {
      return switch (cell) {
        case String _, Long _, Integer _ -> parser.apply(cell.toString().strip());
        default -> cell;
      };
    } catch (DateTimeException _) {
      throw notTime();
    }
  }

  /** The same for a column other than the event time, which may be spelled in its own way. */
  public @Nullable Object asOtherVersion(@Nullable Object cell) {
    if (!ordersVersions
        || !(cell instanceof String text)
        || !YEAR_LAST.matcher(text.strip()).matches()) {
      return cell;
    }
    try {
      return parser.apply(text.strip());
    } catch (DateTimeException _) {
      if (monthFirst) {
        throw new BadCell(
            "is a date whose order of day and month is not known; export it in the form of --time-format, or as 2025-01-31T23:59:00Z");
      }
      return cell;
    }
  }

  /**
   * The same for a deletion. Its versions are compared with those of other loads, which may have
   * had the month first, so points don't show the order.
   */
  public @Nullable Object asDeletionsVersion(@Nullable Object cell) {
    Object version = asVersion(cell);
    if (version instanceof String text
        && (DOTTED_EITHER_WAY.matcher(text.strip()).matches()
            || TimeText.EITHER_WAY.matcher(text.strip()).matches())) {
      throw new BadCell(
          "is a date whose order of day and month is not known; give --time-format, such as"
              + " 'd.M.yyyy' or 'M/d/yyyy H:mm'");
    }
    return version;
  }

  /** Whether the pattern reads these digits as a date of our times, by which they don't sort. */
  public boolean isUnsortedDate(@Nullable Object cell) {
    String digits = ordersVersions ? String.valueOf(cell).strip() : "";
    // A column of integers drops the zero that a day begins with.
    return digits.matches("\\d+") && (isRecent(digits) || isRecent("0" + digits));
  }

  private boolean isRecent(String text) {
    try {
      int year = LocalDate.from(parser.apply(text)).getYear();
      return year >= 1980 && year < 2050;
    } catch (DateTimeException | BadCell _) {
      return false;
    }
  }

  private static boolean isNever(Object cell) {
    return switch (cell) {
      case String text -> Values.meansNothing(text) || NEVER.matcher(text).matches();
      case Double number -> number.isNaN();
      default ->
          cell.equals(OffsetDateTime.MAX)
              || cell.equals(LocalDateTime.MAX)
              || cell.equals(LocalDate.MAX);
    };
  }

  private long convert(Object cell) {
    return switch (cell) {
      case Instant _, OffsetDateTime _, ZonedDateTime _ ->
          Instant.from((Temporal) cell).toEpochMilli();
      case LocalDateTime time -> convert(TimeText.inZone(time, zone));
      case LocalDate date -> convert(date.atStartOfDay(zone));
      case Number _, String _ when unit != null -> count(cell, unit);
      case String _, Long _, Integer _ -> convert(parser.apply(cell.toString().strip()));
      default -> throw notTime();
    };
  }

  private static long count(Object cell, int unit) {
    String text = cell.toString().strip();
    var count = new BigDecimal(text);
    BigDecimal millis = count.scaleByPowerOfTen(unit);
    boolean lacksDigits = count.scale() < 0 && millis.scale() < 0;
    if (cell instanceof Float
        || (cell instanceof String && lacksDigits && ROUNDED.matcher(text).matches())) {
      throw new BadCell(
          "was saved as a float, which may have lost digits; export the times with all of them");
    }
    if (millis.compareTo(FIRST_COUNT) < 0 || millis.compareTo(END_OF_COUNTS) >= 0) {
      throw new BadCell(
          "is not in the years 1980 to 2199; check whether --time-format should be epoch-seconds,"
              + " epoch-millis, epoch-micros or epoch-nanos");
    }
    return millis.longValue();
  }

  private static BadCell notTime() {
    return new BadCell(
        "is not a time in the expected form; --time-format names another form than"
            + " 2025-01-31T23:59:00Z");
  }
}
