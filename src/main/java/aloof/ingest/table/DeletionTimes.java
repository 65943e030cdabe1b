package aloof.ingest.table;

import com.google.common.collect.Range;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a column such as {@code deleted_at}. Tables that allow no null there mark their live rows
 * by 0, infinity, or the first or last day of some type, so only a time of our age deletes.
 */
final class DeletionTimes {
  /** MySQL itself finds it by IS NULL. */
  private static final Pattern ZERO_DATE = Pattern.compile("0000-00-00[ T0:.Z]*");

  private static final long FIRST = Instant.parse("1980-01-01T00:00:00Z").toEpochMilli();

  private static final long END = Instant.parse("2049-12-30T00:00:00Z").toEpochMilli();

  /** The last of a 32-bit timestamp, in any zone. */
  private static final Range<Long> END_OF_UNIX_TIME =
      Range.closed(
          Instant.parse("2038-01-18T00:00:00Z").toEpochMilli(),
          Instant.parse("2038-01-20T00:00:00Z").toEpochMilli());

  /** Which time it is doesn't matter, so any reading will do. */
  private final List<EventTimes> readings;

  DeletionTimes(EventTimes given) {
    readings =
        Stream.concat(
                Stream.of(given, new EventTimes(null, ZoneOffset.UTC)),
                Stream.of("epoch-seconds", "epoch-millis", "epoch-micros", "epoch-nanos")
                    .map(unit -> new EventTimes(unit, ZoneOffset.UTC)))
            .toList();
  }

  /** Throws {@link BadCell} for a cell that is neither empty nor such a time. */
  boolean deletes(@Nullable Object cell) {
    if (Values.isEmpty(cell)
        || (cell instanceof String text && ZERO_DATE.matcher(text.strip()).matches())) {
      return false;
    }
    if (readings.stream().noneMatch(times -> isReal(times, cell))) {
      throw new BadCell(
          "is no real time of a deletion, and may mark a live row; leave it empty for those, and"
              + " name another form of time with --time-format");
    }
    return true;
  }

  private static boolean isReal(EventTimes times, @Nullable Object cell) {
    try {
      long millis = times.millis(cell);
      return millis >= FIRST && millis < END && !END_OF_UNIX_TIME.contains(millis);
    } catch (BadCell _) {
      return false;
    }
  }
}
