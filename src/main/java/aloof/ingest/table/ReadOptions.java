package aloof.ingest.table;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How to read a source.
 *
 * @param listColumn a column that holds all features as a list, or null to match by name
 * @param timeColumn the event time, or null for none
 * @param timeFormat a DateTimeFormatter pattern, epoch-seconds or epoch-millis; null for ISO 8601
 * @param zone the zone of times that carry no offset
 * @param decimalComma null to tell from the file
 * @param encoding of a CSV file without a byte-order mark
 */
public record ReadOptions(
    String idColumn,
    @Nullable String listColumn,
    @Nullable String timeColumn,
    @Nullable String timeFormat,
    ZoneId zone,
    @Nullable Boolean decimalComma,
    Charset encoding) {
  public static final ReadOptions DEFAULT =
      new ReadOptions("id", null, null, null, ZoneOffset.UTC, null, StandardCharsets.UTF_8);
}
