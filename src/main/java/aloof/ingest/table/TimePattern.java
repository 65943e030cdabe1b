package aloof.ingest.table;

import aloof.model.Refusal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads times by the user's pattern, and refuses where the library would drop part of the text. */
final class TimePattern {
  private static final Pattern QUOTED = Pattern.compile("'[^']*'");
  private static final Pattern UTC = Pattern.compile("(?i).*(\\d\\h?Z|UTC|GMT)");

  /** Each is in use in zones with different offsets. */
  private static final Pattern SHARED_NAMES = Pattern.compile("[ABCGIPS]ST|CDT|[CP]T");

  private static final Pattern ABBREVIATION = Pattern.compile("[A-Z]{3,4}");

  /** The names that say whether it is summer, such as EST and Eastern Standard Time. */
  private static final List<DateTimeFormatter> SEASONAL_NAMES = formats("z", "zzzz");

  /** The names for the whole year, such as ET, Eastern Time and America/New_York. */
  private static final List<DateTimeFormatter> YEARLY_NAMES = formats("v", "vvvv", "VV");

  private static final List<ChronoField> TIME_FIELDS =
      Stream.of(ChronoField.values()).filter(ChronoField::isTimeBased).toList();

  private final DateTimeFormatter format;
  private final boolean namesZones;
  private final ZoneId given;

  /**
   * @param given settles a name that it shares with other zones
   */
  TimePattern(String pattern, ZoneId given) {
    this.given = given;
    String letters = QUOTED.matcher(pattern).replaceAll("");
    if (letters.matches(".*[hK].*") && !letters.matches(".*[aB].*")) {
      throw new Refusal(
          "In --time-format, hh is a 12-hour clock and needs an a for AM or PM; HH is 0 to 23.");
    }
    if (pattern.matches(".*[-+]\\d.*")) {
      throw new Refusal("In --time-format, write XXX for an offset, or it would be ignored.");
    }
    namesZones = letters.matches(".*[zv].*");
    try {
      format =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              // Strict parsing needs an era to go with the customary yyyy.
              .parseDefaulting(ChronoField.ERA, 1)
              .toFormatter(Locale.ENGLISH)
              .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException _) {
      throw new Refusal(
          "--time-format takes epoch-seconds, epoch-millis, epoch-micros, epoch-nanos or a pattern"
              + " such as 'dd.MM.yyyy HH:mm'.");
    }
  }

  Temporal parse(String text) {
    TemporalAccessor fields = format.parse(text);
    LocalDate date = LocalDate.from(fields);
    if (date.getYear() < 1000 && !text.contains(date.toString().substring(0, 4))) {
      throw new BadCell("has a year without its century; in --time-format, yy means 2000 to 2099");
    }
    LocalTime time = fields.query(TemporalQueries.localTime());
    if (time == null && TIME_FIELDS.stream().anyMatch(fields::isSupported)) {
      throw new BadCell("has a time of day that --time-format reads only in part; it is HH:mm:ss");
    }
    ZoneId zone = fields.query(TemporalQueries.offset());
    if (zone == null) {
      zone = UTC.matcher(text).matches() ? ZoneOffset.UTC : fields.query(TemporalQueries.zoneId());
    }
    if (zone == null) {
      return time == null ? date : date.atTime(time);
    }
    ZonedDateTime zoned =
        time == null ? date.atStartOfDay(zone) : TimeText.inZone(date.atTime(time), zone);
    return namesZones && !(zone instanceof ZoneOffset) ? named(zoned, text) : zoned;
  }

  /** The library takes EST for New York, even in July, and PST never for Manila. */
  private ZonedDateTime named(ZonedDateTime time, String text) {
    ZonedDateTime atHome = time.toLocalDateTime().atZone(given);
    String name =
        Stream.of(atHome, time, time.withMonth(1), time.withMonth(7))
            .flatMap(TimePattern::names)
            .filter(each -> hasWord(text, each))
            .max(Comparator.comparingInt(String::length))
            .orElseThrow(TimePattern::unclearName);
    return reading(atHome, name)
        .filter(found -> found.toLocalDateTime().equals(time.toLocalDateTime()))
        .or(() -> reading(time, name).filter(found -> !isShared(name, found)))
        .orElseThrow(TimePattern::unclearName);
  }

  private static Optional<ZonedDateTime> reading(ZonedDateTime time, String name) {
    return Stream.of(time, time.withLaterOffsetAtOverlap())
        .filter(choice -> names(choice).anyMatch(name::equals))
        .findFirst();
  }

  /** Regina has Central Time too, but no summer time. */
  private static boolean isShared(String name, ZonedDateTime time) {
    ZoneId zone = time.getZone();
    return SHARED_NAMES.matcher(name).matches()
        || (zone.getRules().isDaylightSavings(time.toInstant())
            && !name.equals(zone.getId())
            && SEASONAL_NAMES.stream().map(time::format).noneMatch(name::equals));
  }

  private static BadCell unclearName() {
    return new BadCell(
        "has a zone's abbreviation or name whose offset is not certain; export the offset, or give"
            + " its zone as --time-zone");
  }

  /** CET names a zone all year too, but is also its winter time. */
  private static Stream<String> names(ZonedDateTime time) {
    return Stream.concat(
        SEASONAL_NAMES.stream().map(time::format),
        YEARLY_NAMES.stream().map(time::format).filter(ABBREVIATION.asMatchPredicate().negate()));
  }

  private static boolean hasWord(String text, String word) {
    return text.matches("(?i).*(?<![a-z])" + Pattern.quote(word) + "(?![a-z]).*");
  }

  private static List<DateTimeFormatter> formats(String... patterns) {
    return Stream.of(patterns)
        .map(each -> DateTimeFormatter.ofPattern(each, Locale.ENGLISH))
        .toList();
  }
}
