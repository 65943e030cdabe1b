package aloof.ingest.sql;

import aloof.ingest.table.Table;
import aloof.model.Refusal;
import aloof.model.Unavailable;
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

  /** The values between which a range has unknown keys. */
  private record Span(BigDecimal from, BigDecimal to, TakenRows taken) {}

  private final Session session;
  private final MarkColumn mark;
  private final RowKey wasKey;
  private final RowKey key;
  private final HashFiles files;
  private final List<Range> before;
  private final List<TakenRows> taken;
  private final List<BigDecimal> lasts;
  private final BigDecimal wasOpenFrom;
  private final BigDecimal openFrom;
  private final NavigableMap<BigDecimal, Span> spans = new TreeMap<>();
  private final List<Range> after = new ArrayList<>();

  // The keys that change their standing, as the survey and then the query for rows saw them.
  private final Tally surveyed = new Tally();
  private final Tally fetched = new Tally();

  private HashFiles.Builder keys;
  private BigDecimal lastValue;
  private long rangeRows;
  private long knownKeys;
  private long unknownKeys;

  /**
   * With no range {@code before}, the rows below {@code wasOpenFrom} count as taken.
   *
   * @param wasKey that of the ranges before
   */
  ClosedRanges(
      Session session,
      MarkColumn mark,
      RowKey wasKey,
      HashFiles files,
      List<Range> before,
      BigDecimal wasOpenFrom,
      BigDecimal openFrom) {
    this.session = session;
    this.mark = mark;
    this.wasKey = wasKey;
    this.files = files;
    this.before = before;
    this.wasOpenFrom = wasOpenFrom;
    this.openFrom = openFrom;
    key = new RowKey(wasKey.dialect(), wasKey.id(), wasKey.mark(), false);
    taken = before.stream().map(range -> files.taken(range.getKeys(), wasKey.legacy())).toList();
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
  List<Range> survey() throws SQLException {
    BigDecimal end = openFrom.max(wasOpenFrom);
    BitSet changed = compare(end);
    String sql =
        "SELECT %s, %s %s ORDER BY aloof_source.%s"
            .formatted(
                mark.column().selected(),
                wasKey.legacy() ? key.selected() + ", " + wasKey.selected() : key.selected(),
                session.from(within(changed, end)),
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
          knownKeys += before.get(range).getKeys().getCount();
        }
      }
      while (cursor.more) {
        cursor.keep();
      }
    }
    refuseRespelledKeys();
    cut(lastValue, true);
    return after;
  }

  /** The server spells a key, and no list of the ways in which it may change that is complete. */
  private void refuseRespelledKeys() {
    long earlier = before.stream().mapToLong(range -> range.getKeys().getCount()).sum();
    if (knownKeys == 0 && unknownKeys == earlier && earlier > 1) {
      throw new Refusal(
          "The loader can't tell which rows are new, since all the older ones have gone and as many others have come, as when the id's or the watermark's type or character set changes. Cast it back, or go on with a query for only the later rows. --from-start takes all rows again, over any later change in the bank.");
    }
  }

  /**
   * The ranges to read again: also those that open or whose files are lost. The last is always
   * among them, so that it can grow.
   */
  private BitSet compare(BigDecimal end) throws SQLException {
    var changed = new BitSet();
    changed.set(0, lasts.size() + 1);
    String keySql = key.inSql();
    boolean byRange =
        keySql != null && !wasKey.legacy() && !lasts.isEmpty() && before.size() <= MAX_RANGES;
    String sql =
        byRange
            ? "SELECT count(*), r, sum(k) FROM (SELECT %s AS r, %s AS k %s) aloof_keys GROUP BY r"
                .formatted(rangeOf(0, lasts.size()), keySql, session.from(mark.below(end)))
            : "SELECT count(*) " + session.from(mark.below(end));
    long total = 0;
    try (ResultSet rows = session.run(sql)) {
      while (rows.next()) {
        total += rows.getLong(1);
        if (byRange && rows.getInt(2) < lasts.size()) {
          int range = rows.getInt(2);
          Hashes known = before.get(range).getKeys();
          changed.set(
              range,
              known.getCount() != rows.getLong(1)
                  || known.getSum() != rows.getBigDecimal(3).longValue()
                  || lasts.get(range).compareTo(openFrom) >= 0
                  || taken.get(range).isLost());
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

  private String within(BitSet ranges, BigDecimal end) {
    List<String> terms = new ArrayList<>();
    for (int first = ranges.nextSetBit(0); first >= 0; ) {
      int last = ranges.nextClearBit(first) - 1;
      terms.add(
          (first == 0 ? "" : mark.above(lasts.get(first - 1)) + " AND ")
              + (last == lasts.size() ? mark.below(end) : mark.atMost(lasts.get(last))));
      first = ranges.nextSetBit(last + 1);
    }
    return String.join(" OR ", terms);
  }

  private void reread(int range, Cursor cursor) throws SQLException {
    TakenRows known = taken.get(range);
    Span unknown = null;
    while (cursor.more
        && (range < lasts.size()
            ? cursor.value.compareTo(lasts.get(range)) <= 0
            : cursor.value.compareTo(wasOpenFrom) < 0)) {
      if (!known.isNew(cursor.was)) {
        knownKeys++;
      } else {
        unknownKeys++;
        surveyed.add(cursor.was);
        unknown =
            unknown == null
                ? new Span(cursor.value, cursor.value, known.again())
                : new Span(unknown.from(), cursor.value, unknown.taken());
      }
      cursor.keep();
    }
    known.finish();
    if (unknown != null) {
      spans.put(unknown.from(), unknown);
    }
  }

  private boolean closesOrOpens(BigDecimal value) {
    return (value.compareTo(wasOpenFrom) < 0) != (value.compareTo(openFrom) < 0);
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
    long was;
    private long now;

    Cursor(ResultSet rows) throws SQLException {
      this.rows = rows;
      advance();
    }

    /** Adds this key to the new ranges unless its value is open now, and moves on. */
    void keep() throws SQLException {
      if (closesOrOpens(value)) {
        surveyed.add(was);
      }
      if (value.compareTo(openFrom) < 0) {
        if (keys.count() >= rangeRows && value.compareTo(lastValue) > 0) {
          cut(lastValue, false);
        }
        keys.add(now);
        lastValue = value;
      }
      advance();
    }

    private void advance() throws SQLException {
      more = rows.next();
      if (more) {
        value = mark.read(rows, 1);
        now = key.read(rows, 2, value);
        was = wasKey.legacy() ? wasKey.read(rows, 3, value) : now;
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

  /** Each fetched row that is or was closed must pass through here. */
  boolean isLate(BigDecimal value, long oldKey) {
    if (closesOrOpens(value)) {
      fetched.add(oldKey);
    }
    Map.Entry<BigDecimal, Span> span = spans.floorEntry(value);
    boolean late =
        span != null
            && value.compareTo(span.getValue().to()) <= 0
            && span.getValue().taken().isNew(oldKey);
    if (late) {
      fetched.add(oldKey);
    }
    return late;
  }

  /** The new ranges count the surveyed rows as taken, and a source need not have a snapshot. */
  void requireAllFetched() {
    if (!fetched.matches(surveyed.toSet())) {
      throw new Unavailable(
          "The query's rows changed while they were being read; repeat the load.");
    }
  }
}
