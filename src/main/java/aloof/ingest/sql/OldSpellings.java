package aloof.ingest.sql;

import static java.util.Collections.binarySearch;

import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether rows that a note from before 0.4.0 doesn't know are old ones, which a wider type spells
 * anew. The note names no types. So each known row rules out those that would spell it otherwise,
 * and the unknown rows are looked up as the remaining ones would spell them.
 */
final class OldSpellings {
  /** The most cells to keep, and to hash. Rows beyond that stay in doubt. */
  private static final long MAX_KEPT = 1 << 21;

  private static final long MAX_HASHED = 1 << 26;

  /** A cell's spelling in a narrower type, or null if that can't hold it. */
  private interface Narrower extends Function<Object, @Nullable String> {}

  private static final List<Narrower> NARROWER =
      Stream.<Narrower>concat(
              Stream.of(OldSpellings::asFloat, OldSpellings::asLocalTime, OldSpellings::asDate),
              IntStream.rangeClosed(0, 18).mapToObj(scale -> cell -> asDecimal(cell, scale)))
          .toList();

  private record Suspect(int column, Narrower type) {}

  private final Map<Integer, List<Narrower>> possible = new HashMap<>();
  private final List<Map<Integer, @Nullable Object>> unknown = new ArrayList<>();
  private final Set<Suspect> unchecked = new HashSet<>();
  private long knownRows;

  void add(Map<Integer, @Nullable Object> row, boolean known) {
    if (known) {
      knownRows++;
      row.forEach(
          (column, cell) ->
              types(column).removeIf(type -> !String.valueOf(cell).equals(spelled(cell, type))));
      return;
    }
    List<Suspect> suspects = new ArrayList<>();
    row.forEach(
        (column, cell) ->
            respelling(column, cell).forEach(type -> suspects.add(new Suspect(column, type))));
    if ((long) unknown.size() * row.size() >= MAX_KEPT) {
      unchecked.addAll(suspects);
    } else if (!suspects.isEmpty()) {
      unknown.add(row);
    }
  }

  /**
   * @param taken whether the note knows a row with these cells
   */
  boolean inDoubt(long rowsTaken, Predicate<IntFunction<@Nullable Object>> taken) {
    if (knownRows >= rowsTaken) {
      return false;
    }
    double hashed = 0;
    for (Map<Integer, @Nullable Object> row : unknown) {
      List<Integer> columns = row.keySet().stream().sorted().toList();
      List<List<String>> spellings =
          columns.stream().map(column -> spellings(column, row.get(column))).toList();
      hashed += spellings.stream().mapToDouble(List::size).reduce(row.size(), (a, b) -> a * b);
      if (hashed > MAX_HASHED
          || Lists.cartesianProduct(spellings).stream()
              .anyMatch(cells -> taken.test(column -> cells.get(binarySearch(columns, column))))) {
        return true;
      }
    }
    return unchecked.stream().anyMatch(each -> types(each.column()).contains(each.type()));
  }

  private List<Narrower> types(int column) {
    return possible.computeIfAbsent(column, _ -> new ArrayList<>(NARROWER));
  }

  /** The types that the column may have had, and that spell this cell otherwise. */
  private Stream<Narrower> respelling(int column, @Nullable Object cell) {
    return types(column).stream()
        .filter(type -> spelled(cell, type) != null && !("" + cell).equals(spelled(cell, type)));
  }

  private List<String> spellings(int column, @Nullable Object cell) {
    return Stream.concat(
            Stream.of("" + cell), respelling(column, cell).map(type -> "" + spelled(cell, type)))
        .distinct()
        .toList();
  }

  private static @Nullable String spelled(@Nullable Object cell, Narrower type) {
    if (cell instanceof List<?> items) {
      List<@Nullable String> texts = new ArrayList<>();
      items.forEach(item -> texts.add(spelled(item, type)));
      return texts.contains(null) ? null : texts.toString();
    }
    return cell == null ? "null" : type.apply(cell);
  }

  private static @Nullable String asFloat(Object cell) {
    return cell instanceof Double real && (real.isNaN() || real.floatValue() == real)
        ? Float.toString(real.floatValue())
        : null;
  }

  /** A float is wider than an integer, but than no other decimal. */
  private static @Nullable String asDecimal(Object cell, int scale) {
    BigDecimal value =
        switch (cell) {
          case BigDecimal wide when scale < wide.scale() -> wide;
          case Double real when scale == 0 && Double.isFinite(real) -> new BigDecimal(real);
          case Float real when scale == 0 && Float.isFinite(real) -> new BigDecimal(real);
          default -> null;
        };
    return value != null && value.stripTrailingZeros().scale() <= scale
        ? value.setScale(scale).toString()
        : null;
  }

  private static @Nullable String asLocalTime(Object cell) {
    return cell instanceof OffsetDateTime time ? time.toLocalDateTime().toString() : null;
  }

  private static @Nullable String asDate(Object cell) {
    return switch (cell) {
      case OffsetDateTime time -> asDate(time.toLocalDateTime());
      case LocalDateTime time when time.equals(time.toLocalDate().atStartOfDay()) ->
          time.toLocalDate().toString();
      default -> null;
    };
  }
}
