package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.proto.WatermarkNote;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigDecimal;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far a SQL source has been read. More rows may yet come with the highest value seen, so the
 * next query includes that value, and skips the rows already taken by their hashes. Times are held
 * as seconds since 1970, so that all kinds compare as numbers.
 */
public final class Watermark {
  /** What fits a catalog note. Past it, rows at the mark are taken again, which replaces them. */
  private static final int MAX_REMEMBERED = 8000;

  /** One row dated in the future must not hide all real rows until then. Zones differ by less. */
  private static final Duration FUTURE = Duration.ofHours(15);

  private enum Kind {
    NUMBER,
    DATE,
    LOCAL_TIME,
    ZONED_TIME
  }

  private final SqlSource source;
  private final WatermarkNote last;
  private final @Nullable BigDecimal lastMark;
  private final Set<Long> taken;
  private final BigDecimal future = seconds(Instant.now().plus(FUTURE));
  private final List<List<?>> rowsAtMark = new ArrayList<>();
  private Kind kind = Kind.NUMBER;
  private @Nullable BigDecimal mark;

  public Watermark(SqlSource source, @Nullable ByteString note) {
    this.source = source;
    try {
      last = WatermarkNote.parseFrom(note == null ? ByteString.EMPTY : note);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's watermark is unreadable", e);
    }
    lastMark = note == null ? null : new BigDecimal(last.getValue());
    mark = lastMark;
    taken = Set.copyOf(last.getTakenList());
  }

  String column() {
    return Objects.requireNonNull(source.watermarkColumn());
  }

  /** The lowest value to ask for, in the column's JDBC type, or null for all rows. */
  @Nullable Object start(int sqlType) {
    kind =
        switch (sqlType) {
          case Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.NUMERIC, Types.DECIMAL ->
              Kind.NUMBER;
          case Types.DATE -> Kind.DATE;
          case Types.TIMESTAMP -> Kind.LOCAL_TIME;
          case Types.TIMESTAMP_WITH_TIMEZONE -> Kind.ZONED_TIME;
          default ->
              throw new Refusal(
                  "The watermark '"
                      + column()
                      + "' must be an integer, decimal, date or timestamp.");
        };
    BigDecimal overlap = overlap();
    if (lastMark == null) {
      return null;
    }
    if (!last.getKind().equals(kind.name())) {
      throw new Refusal("The type of '" + column() + "' has changed; load once with --from-start.");
    }
    BigDecimal start = lastMark.subtract(overlap);
    return switch (kind) {
      // Compared with a decimal, an integer column could not use its index.
      case NUMBER ->
          start.scale() == 0 && start.precision() < 19 ? (Object) start.longValue() : start;
      case DATE -> time(start).toLocalDate();
      case LOCAL_TIME -> time(start).toLocalDateTime();
      case ZONED_TIME -> time(start);
    };
  }

  private BigDecimal overlap() {
    String text = source.overlap();
    if (text == null) {
      return BigDecimal.ZERO;
    }
    if (kind == Kind.NUMBER && text.matches("\\d{1,18}")) {
      return new BigDecimal(text);
    }
    if (kind != Kind.NUMBER && text.matches("\\d{1,6}[smhd]")) {
      return BigDecimal.valueOf(
          Duration.parse((text.endsWith("d") ? "P" : "PT") + text).toSeconds());
    }
    throw new Refusal(
        "For this watermark, --overlap takes "
            + (kind == Kind.NUMBER ? "a whole number." : "a time such as 30s, 15m, 2h or 1d."));
  }

  /** Whether the row is still to be taken. Every row of the query must pass through here. */
  boolean isNew(@Nullable Object cell, List<?> row) {
    BigDecimal value = cell == null ? null : number(cell);
    if (value == null || (kind != Kind.NUMBER && value.compareTo(future) > 0)) {
      return true;
    }
    if (mark == null || value.compareTo(mark) > 0) {
      mark = value;
      rowsAtMark.clear();
    }
    if (value.compareTo(mark) == 0 && rowsAtMark.size() <= MAX_REMEMBERED) {
      rowsAtMark.add(row);
    }
    return lastMark == null || value.compareTo(lastMark) != 0 || !taken.contains(hash(row));
  }

  /** The note to commit with the rows, unless no row has ever been seen. */
  public Map<String, ByteString> toNote(String name, Listener listener) {
    if (mark == null) {
      return Map.of();
    }
    if (rowsAtMark.size() > MAX_REMEMBERED) {
      listener.note(
          "Note: over 8,000 rows share the highest '"
              + column()
              + "'; the next load takes the rest of them again.");
    }
    var note = WatermarkNote.newBuilder().setKind(kind.name()).setValue(mark.toPlainString());
    rowsAtMark.stream().limit(MAX_REMEMBERED).map(Watermark::hash).forEach(note::addTaken);
    return Map.of(name, note.build().toByteString());
  }

  private static long hash(List<?> row) {
    return Hashing.sha256().hashString(row.toString(), UTF_8).asLong();
  }

  /** Null for a NaN or an infinity, which PostgreSQL's decimals can hold. */
  private static @Nullable BigDecimal number(Object cell) {
    return switch (cell) {
      case OffsetDateTime time -> seconds(time.toInstant());
      case LocalDateTime time -> number(time.atOffset(ZoneOffset.UTC));
      case LocalDate date -> number(date.atStartOfDay());
      case Double _ -> null;
      default -> new BigDecimal(cell.toString());
    };
  }

  private static BigDecimal seconds(Instant time) {
    return BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
  }

  private static OffsetDateTime time(BigDecimal seconds) {
    long nanos = seconds.remainder(BigDecimal.ONE).movePointRight(9).longValue();
    return Instant.ofEpochSecond(seconds.longValue(), nanos).atOffset(ZoneOffset.UTC);
  }
}
