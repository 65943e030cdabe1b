package aloof.ingest.sql;

import aloof.ingest.table.Table;
import aloof.proto.WatermarkNote.Hashes;
import aloof.proto.WatermarkNote.Range;
import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Finds the rows that have appeared behind a watermark. The values there are cut into ranges, each
 * with the count and the sum of its rows' keys, a key being a hash of id and value. The database
 * adds them up again, and only the keys of the ranges that differ are fetched. A count alone would
 * miss a row that arrives where another has left.
 */
final class ClosedRanges {
  private static final int USUAL_RANGES = 200;

  /** Past this many, all are cut anew, so that they fit a note. */
  private static final int MAX_RANGES = 400;

  /** Without an index, the database tries each term of a condition on each row. */
  private static final int MAX_TERMS = 32;

  /** The values between which a range has this many unknown keys. */
  private record Span(BigDecimal from, BigDecimal to, long rows, LongPredicate known) {}

  private final Session session;
  private final MarkColumn mark;
  private final HashFiles files;
  private final List<Range> before;
  private final List<BigDecimal> lasts;
  private final BigDecimal wasOpenFrom;
  private final NavigableMap<BigDecimal, Span> spans = new TreeMap<>();
  private final List<Range> after = new ArrayList<>();
  private HashFiles.Builder keys;
  private BigDecimal lastValue;
  private long rangeRows;
  private long guessedRows;

  /** With no range {@code before}, the rows below {@code wasOpenFrom} count as taken. */
  ClosedRanges(
      Session session,
      MarkColumn mark,
      HashFiles files,
      List<Range> before,
      BigDecimal wasOpenFrom) {
    this.session = session;
    this.mark = mark;
    this.files = files;
    this.before = before;
    this.wasOpenFrom = wasOpenFrom;
    // The last range reaches up to the open values.
    lasts =
        before.stream()
            .limit(Math.max(0, before.size() - 1))
            .map(range -> new BigDecimal(range.getLast()))
            .toList();
    keys = files.builder();
    lastValue = mark.lowest();
  }

  /** Looks for late rows, and returns the ranges of all values that are now closed. */
  List<Range> survey(BigDecimal openFrom) throws SQLException {
    BitSet changed = compare(openFrom);
    String sql =
        "SELECT %s, %s %s ORDER BY aloof_source.%s"
            .formatted(
                mark.column().selected(),
                mark.selectedKey(),
                session.from(within(changed, openFrom)),
                mark.column().quoted());
    try (ResultSet rows = session.run(sql, Table.blockRows(2))) {
      var cursor = new Cursor(rows);
      for (int range = 0; range < before.size(); range++) {
        if (changed.get(range)) {
          reread(range, cursor);
        } else {
          if (keys.count() > 0) {
            cut(lasts.get(range - 1), false);
          }
          after.add(before.get(range));
        }
      }
      while (cursor.more) {
        cursor.keep();
      }
    }
    cut(lastValue, true);
    return after;
  }

  /** The ranges to read again. The last is always among them, so that it can grow. */
  private BitSet compare(BigDecimal openFrom) throws SQLException {
    var changed = new BitSet();
    changed.set(0, lasts.size() + 1);
    String key = mark.keyInSql();
    boolean byRange = key != null && !lasts.isEmpty() && before.size() <= MAX_RANGES;
    String sql =
        byRange
            ? "SELECT count(*), r, sum(k) FROM (SELECT %s AS r, %s AS k %s) aloof_keys GROUP BY r"
                .formatted(rangeOf(0, lasts.size()), key, session.from(mark.below(openFrom)))
            : "SELECT count(*) " + session.from(mark.below(openFrom));
    long total = 0;
    try (ResultSet rows = session.run(sql)) {
      while (rows.next()) {
        total += rows.getLong(1);
        if (byRange && rows.getInt(2) < lasts.size()) {
          Hashes known = before.get(rows.getInt(2)).getKeys();
          changed.set(
              rows.getInt(2),
              known.getCount() != rows.getLong(1)
                  || known.getSum() != rows.getBigDecimal(3).longValue());
        }
      }
    }
    rangeRows = Math.max(HashFiles.MAX_LISTED, total / USUAL_RANGES);
    if (changed.stream().filter(range -> !changed.get(range + 1)).count() > MAX_TERMS) {
      changed.set(0, lasts.size());
    }
    return changed;
  }

  /** A binary search in SQL. */
  private String rangeOf(int first, int last) {
    int middle = (first + last) / 2;
    return first == last
        ? Integer.toString(first)
        : "CASE WHEN %s THEN %s ELSE %s END"
            .formatted(
                mark.atMost(lasts.get(middle)), rangeOf(first, middle), rangeOf(middle + 1, last));
  }

  private String within(BitSet ranges, BigDecimal openFrom) {
    List<String> terms = new ArrayList<>();
    for (int first = ranges.nextSetBit(0); first >= 0; ) {
      int last = ranges.nextClearBit(first) - 1;
      terms.add(
          (first == 0 ? "" : mark.above(lasts.get(first - 1)) + " AND ")
              + (last == lasts.size() ? mark.below(openFrom) : mark.atMost(lasts.get(last))));
      first = ranges.nextSetBit(last + 1);
    }
    return String.join(" OR ", terms);
  }

  private void reread(int range, Cursor cursor) throws SQLException {
    Hashes set = before.get(range).getKeys();
    LongPredicate members = files.members(set);
    LongPredicate known = members == null ? _ -> false : members;
    Span unknown = null;
    long count = 0;
    long sum = 0;
    while (cursor.more
        && (range < lasts.size()
            ? cursor.value.compareTo(lasts.get(range)) <= 0
            : cursor.value.compareTo(wasOpenFrom) < 0)) {
      if (!known.test(cursor.key)) {
        unknown =
            unknown == null
                ? new Span(cursor.value, cursor.value, 1, known)
                : new Span(unknown.from(), cursor.value, unknown.rows() + 1, known);
      }
      count++;
      sum += cursor.key;
      cursor.keep();
    }
    if (unknown != null && (count != set.getCount() || sum != set.getSum())) {
      spans.put(unknown.from(), unknown);
      guessedRows += members == null ? unknown.rows() : 0;
    }
  }

  private void cut(BigDecimal last, boolean mayList) {
    after.add(
        Range.newBuilder()
            .setLast(last.stripTrailingZeros().toPlainString())
            .setKeys(keys.finish(mayList))
            .build());
    keys = files.builder();
  }

  /** The keys of the changed ranges, by rising value. */
  private final class Cursor {
    private final ResultSet rows;
    boolean more;
    BigDecimal value = lastValue;
    long key;

    Cursor(ResultSet rows) throws SQLException {
      this.rows = rows;
      advance();
    }

    /** Adds this key to the new ranges, and moves on. */
    void keep() throws SQLException {
      if (keys.count() >= rangeRows && value.compareTo(lastValue) > 0) {
        cut(lastValue, false);
      }
      keys.add(key);
      lastValue = value;
      advance();
    }

    private void advance() throws SQLException {
      more = rows.next();
      if (more) {
        value = mark.read(rows, 1);
        key = mark.readKey(rows, 2, value);
      }
    }
  }

  /** Conditions that together cover the late rows, and perhaps known ones between them. */
  List<String> lateConditions() {
    int each = Math.max(1, Math.ceilDiv(spans.size(), MAX_TERMS));
    return Lists.partition(List.copyOf(spans.values()), each).stream()
        .map(
            near ->
                mark.atLeast(near.getFirst().from()) + " AND " + mark.atMost(near.getLast().to()))
        .toList();
  }

  /** Whether no row is late. */
  boolean noneLate() {
    return spans.isEmpty();
  }

  boolean isLate(BigDecimal value, long key) {
    Map.Entry<BigDecimal, Span> span = spans.floorEntry(value);
    return span != null
        && value.compareTo(span.getValue().to()) <= 0
        && !span.getValue().known().test(key);
  }

  long lateRows() {
    return spans.values().stream().mapToLong(Span::rows).sum();
  }

  /** How many of the late rows count as such only because their range's file is lost. */
  long guessedRows() {
    return guessedRows;
  }
}
