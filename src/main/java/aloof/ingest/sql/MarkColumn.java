package aloof.ingest.sql;

import aloof.model.Refusal;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A watermark's column, with its values as numbers: times are seconds since 1970. Values that no
 * literal can spell in every database, such as infinities, count as the lowest or the highest.
 */
final class MarkColumn {
  private static final BigDecimal HUGE = BigDecimal.TEN.pow(66);

  /** The names are stored. */
  enum Kind {
    NUMBER,
    DATE,
    LOCAL_TIME,
    ZONED_TIME
  }

  private final Session session;
  private final SqlColumn column;
  private final Kind kind;
  private final BigDecimal lowest;
  private final BigDecimal highest;

  MarkColumn(Session session, SqlColumn column) {
    this.session = session;
    this.column = column;
    kind =
        switch (column.type()) {
          case Types.TINYINT,
              Types.SMALLINT,
              Types.INTEGER,
              Types.BIGINT,
              Types.NUMERIC,
              Types.DECIMAL ->
              Kind.NUMBER;
          case Types.DATE -> Kind.DATE;
          case Types.TIMESTAMP -> Kind.LOCAL_TIME;
          case Types.TIMESTAMP_WITH_TIMEZONE -> Kind.ZONED_TIME;
          default ->
              throw new Refusal(
                  "The watermark '"
                      + column.name()
                      + "' must be an integer, decimal, date or timestamp.");
        };
    // MySQL misplaces its zero TIMESTAMP when it is compared with a time that the type can't hold.
    boolean since1970 = session.dialect() == Dialect.MYSQL && kind == Kind.ZONED_TIME;
    Instant first = Instant.parse(since1970 ? "1970-01-01T00:00:01Z" : "0001-01-01T00:00:00Z");
    lowest = kind == Kind.NUMBER ? HUGE.negate() : seconds(first);
    highest = kind == Kind.NUMBER ? HUGE : seconds(Instant.parse("9999-12-31T00:00:00Z"));
  }

  Kind kind() {
    return kind;
  }

  SqlColumn column() {
    return column;
  }

  BigDecimal number(Object cell) {
    BigDecimal value =
        switch (cell) {
          case OffsetDateTime time -> seconds(time.toInstant());
          case LocalDateTime time -> number(time.atOffset(ZoneOffset.UTC));
          case LocalDate date -> number(date.atStartOfDay());
          // PostgreSQL's decimals can be infinite or NaN, which it sorts last.
          case Double odd when !Double.isFinite(odd) -> odd < 0 ? lowest : highest;
          case Number number -> new BigDecimal(number.toString());
          case String zero when zero.startsWith("0000-00-00") -> lowest;
          default ->
              throw new Refusal(
                  "The watermark '" + column.name() + "' has a date that doesn't exist.");
        };
    return value.max(lowest).min(highest);
  }

  BigDecimal read(ResultSet row, int at) throws SQLException {
    return number(Objects.requireNonNull(column.read(row, at)));
  }

  BigDecimal overlap(@Nullable String text) {
    if (text == null) {
      return BigDecimal.ZERO;
    }
    if (kind == Kind.NUMBER && text.matches("\\d{1,18}")) {
      return new BigDecimal(text);
    }
    if (kind != Kind.NUMBER && text.matches("\\d{1,6}[smhd]")) {
      Duration time = Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
      return BigDecimal.valueOf(
          kind == Kind.DATE ? Math.ceilDiv(time.toSeconds(), 86_400) * 86_400 : time.toSeconds());
    }
    throw new Refusal(
        "For this watermark, --overlap takes "
            + (kind == Kind.NUMBER ? "a whole number." : "a time such as 30s, 15m, 2h or 1d."));
  }

  BigDecimal lowest() {
    return lowest;
  }

  /** The highest value up to the present, so that a row from the future doesn't count. */
  BigDecimal newest() throws SQLException {
    // A local time's zone is not known. A date must have begun everywhere.
    Duration ahead = Duration.ofHours(kind == Kind.DATE ? -12 : kind == Kind.LOCAL_TIME ? 15 : 0);
    String past =
        kind == Kind.NUMBER
            ? "1 = 1"
            : atMost(seconds(Instant.now().truncatedTo(ChronoUnit.MILLIS).plus(ahead)));
    try (ResultSet row =
        session.run(
            "SELECT "
                + column.selected("max(" + column.quoted() + ")")
                + " "
                + session.from(past))) {
      Object newest = row.next() ? column.read(row, 1) : null;
      return newest == null ? lowest : number(newest);
    }
  }

  /** Conditions, which are to be made in the order in which they stand in the query. */
  String atLeast(BigDecimal value) {
    return value.compareTo(lowest) <= 0 ? column.quoted() + " IS NOT NULL" : compare(">=", value);
  }

  String atMost(BigDecimal value) {
    return compare("<=", value);
  }

  String above(BigDecimal value) {
    return compare(">", value);
  }

  String below(BigDecimal value) {
    return value.compareTo(lowest) <= 0 ? "1 = 0" : compare("<", value);
  }

  private String compare(String operator, BigDecimal value) {
    Object typed =
        switch (kind) {
          // Compared with a decimal, an integer column could not use its index.
          case NUMBER ->
              value.scale() == 0 && value.precision() < 19 ? (Object) value.longValue() : value;
          case DATE -> time(value).toLocalDate();
          case LOCAL_TIME -> time(value).toLocalDateTime();
          case ZONED_TIME -> time(value);
        };
    return column.quoted() + " " + operator + " " + session.value(typed);
  }

  private static BigDecimal seconds(Instant time) {
    return BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
  }

  private static OffsetDateTime time(BigDecimal seconds) {
    long nanos = seconds.remainder(BigDecimal.ONE).movePointRight(9).longValue();
    return Instant.ofEpochSecond(seconds.longValue(), nanos).atOffset(ZoneOffset.UTC);
  }
}
