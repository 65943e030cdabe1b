package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.ColumnMap;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hash of a row's values in some columns. It stays the same if their types are widened.
 *
 * @param columns indexes into the source's
 * @param legacy as before 0.4.0, when it did not
 */
record RowHash(List<Integer> columns, boolean legacy) {
  /** By the {@link #names} in a note. Null if the source lacks one. */
  static @Nullable RowHash named(List<Integer> names, List<SqlColumn> source) {
    List<Integer> present = source.stream().map(RowHash::name).toList();
    return present.containsAll(names)
        ? new RowHash(names.stream().map(present::indexOf).toList(), false)
        : null;
  }

  /** As hashes, so that those of the widest schema fit a note. */
  List<Integer> names(List<SqlColumn> source) {
    return columns.stream().map(at -> name(source.get(at))).toList();
  }

  static int name(SqlColumn column) {
    return Hashing.sha256().hashString(ColumnMap.key(column.name()), UTF_8).asInt();
  }

  long of(IntFunction<@Nullable Object> cells) {
    List<String> texts =
        Lists.transform(
            columns, at -> legacy ? String.valueOf(cells.apply(at)) : spelled(cells.apply(at)));
    return Hashing.sha256().hashString(texts.toString(), UTF_8).asLong();
  }

  static String spelled(@Nullable Object cell) {
    return switch (cell) {
      case Float narrow -> spelled(narrow.doubleValue());
      case Double odd when !Double.isFinite(odd) -> odd.toString();
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case LocalDate day ->
          spelled(day.equals(LocalDate.MAX) ? LocalDateTime.MAX : day.atStartOfDay());
      case OffsetDateTime time ->
          spelled(
              time.equals(OffsetDateTime.MAX) || time.equals(OffsetDateTime.MIN)
                  ? time.toLocalDateTime()
                  : LocalDateTime.ofInstant(time.toInstant(), ZoneOffset.UTC));
      case List<?> items -> items.stream().map(RowHash::spelled).toList().toString();
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case null, default -> String.valueOf(cell);
    };
  }
}
