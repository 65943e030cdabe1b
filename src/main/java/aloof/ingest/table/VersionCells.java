package aloof.ingest.table;

import aloof.storage.piece.Version;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a cell of any source to a {@link Version}, which is the same whatever type holds it, or
 * throws {@link BadCell}. A time without a zone counts as UTC, so no option can reorder versions.
 */
public final class VersionCells {
  /** A position in PostgreSQL's log, such as 16/B374D848. */
  private static final Pattern LSN = Pattern.compile("(\\p{XDigit}{1,7})/(\\p{XDigit}{1,8})");

  /** Unlike a spreadsheet's 2.3E+07, it leaves out only final zeros. */
  private static final Pattern JAVA_FLOAT = Pattern.compile("\\d\\.\\d{1,16}E\\d\\d?");

  /** As Python spells a whole float. */
  private static final Pattern OTHER_FLOAT = Pattern.compile(".*(\\.0|[eE]\\+?\\d+)");

  private VersionCells() {}

  public static Version read(@Nullable Object cell, NumberText spelling) {
    try {
      return switch (cell) {
        case null -> throw new BadCell("is empty");
        case Long _, Integer _, Short _, Byte _ -> Version.of(((Number) cell).longValue());
        case BigInteger big -> Version.of(new BigDecimal(big), false);
        case BigDecimal big -> Version.of(big, false);
        case Double real -> ofFloat(real, 0x1p53);
        case Float real -> ofFloat(real, 0x1p24);
        case LocalDate date -> read(date.atStartOfDay(), spelling);
        case LocalDateTime time -> Version.of(time.toInstant(ZoneOffset.UTC));
        case Temporal time -> Version.of(Instant.from(time));
        case String text -> ofText(text.strip(), spelling);
        default -> throw notVersion();
      };
    } catch (ArithmeticException | NumberFormatException | DateTimeException _) {
      throw notVersion();
    }
  }

  /** PostgreSQL's infinite decimals come as floats. */
  private static Version ofFloat(double real, double exactBelow) {
    if (Double.isInfinite(real)) {
      return Version.of(real < 0 ? Version.LIMIT.negate() : Version.LIMIT, false);
    }
    if (Math.abs(real) >= exactBelow) {
      throw rounded();
    }
    return Version.of(BigDecimal.valueOf(real), false);
  }

  private static Version ofText(String text, NumberText spelling) {
    Long whole = Longs.tryParse(text);
    if (whole != null) {
      return Version.of(whole);
    }
    if (Values.isEmpty(text)) {
      throw new BadCell("is empty");
    }
    // MySQL's zero date.
    if (text.startsWith("0000-00-00")) {
      return Version.of(Instant.MIN);
    }
    Matcher lsn = LSN.matcher(text);
    if (lsn.matches()) {
      return Version.of(Long.parseLong(lsn.group(1), 16) << 32 | Long.parseLong(lsn.group(2), 16));
    }
    if (text.indexOf(':') < 0 && NumberText.isNumber(text)) {
      var number = new BigDecimal(spelling.plain(text));
      if (JAVA_FLOAT.matcher(text).matches()) {
        return ofFloat(number.doubleValue(), 0x1p53);
      }
      if (number.scale() < 0
          || (number.abs().doubleValue() >= 0x1p53 && OTHER_FLOAT.matcher(text).matches())) {
        throw rounded();
      }
      return Version.of(number, false);
    }
    try {
      return read(TimeText.parse(text), spelling);
    } catch (BadCell _) {
      // Its advice is for event times.
      throw notVersion();
    }
  }

  private static BadCell rounded() {
    return new BadCell(
        "was saved as a float, which may have lost digits; export the versions as integers");
  }

  private static BadCell notVersion() {
    return new BadCell(
        "is no version: a number of up to 28 digits and 9 decimals, or a time such as 2025-01-31T23:59:00Z");
  }
}
