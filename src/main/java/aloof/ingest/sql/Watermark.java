package aloof.ingest.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.WatermarkNote;
import aloof.proto.WatermarkNote.Range;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a SQL source's rows have been taken. It trusts neither the column to rise nor any clock.
 *
 * <p>The newest value, and all above it, are open: such a row may still be changed under the same
 * value, so each load fetches them and compares hashes of whole rows. Lower values are closed, and
 * {@link ClosedRanges} finds the rows that appear among them all the same.
 */
public final class Watermark implements AutoCloseable {
  private static final BigDecimal MICROSECOND = BigDecimal.valueOf(1, 6);

  private final SqlSource source;
  private final WatermarkNote last;
  private final Listener listener;
  private final HashFiles files;
  private @Nullable Pass pass;

  /**
   * @param note what the last committed load left, or null to take all rows
   * @param folder this source's own, for what doesn't fit the note
   */
  public Watermark(
      SqlSource source, @Nullable ByteString note, Path folder, boolean dryRun, Listener listener) {
    this.source = source;
    this.listener = listener;
    try {
      last = WatermarkNote.parseFrom(note == null ? ByteString.EMPTY : note);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's watermark is unreadable", e);
    }
    files = new HashFiles(folder, !dryRun, listener);
    if (note != null) {
      files.keepOnly(
          Stream.concat(
              Stream.of(last.getOpen()), last.getRangesList().stream().map(Range::getKeys)));
    }
  }

  Pass start(Session session, MarkColumn mark) throws SQLException {
    if (!last.getKind().isEmpty() && !last.getKind().equals(mark.kind().name())) {
      throw new Refusal(
          "The type of '" + mark.column().name() + "' has changed; load once with --from-start.");
    }
    pass = new Pass(session, mark);
    return pass;
  }

  /** The note to commit with the rows, once all have been read. */
  public ByteString toNote() {
    return Objects.requireNonNull(pass).finish().toByteString();
  }

  /** One load's reading of the source. */
  final class Pass {
    private final MarkColumn mark;
    private final BigDecimal wasOpenFrom;
    private final BigDecimal openFrom;
    private final @Nullable LongPredicate wasOpen;
    private final HashFiles.Builder open = files.builder();
    private final ClosedRanges closed;
    private final List<Range> ranges;
    private final BigDecimal wasHighest;
    private BigDecimal highest;
    private long lateRows;

    private Pass(Session session, MarkColumn mark) throws SQLException {
      this.mark = mark;
      BigDecimal overlap = mark.overlap(source.overlap());
      BigDecimal stored =
          last.getValue().isEmpty() ? mark.lowest() : new BigDecimal(last.getValue());
      // A note of 0.1.0 knows only the rows at its value.
      wasOpenFrom = last.hasOpen() ? stored : stored.subtract(overlap).max(mark.lowest());
      wasOpen =
          last.hasOpen()
              ? files.members(last.getOpen())
              : Set.copyOf(last.getTakenList())::contains;
      wasHighest = last.hasOpen() ? new BigDecimal(last.getHighest()) : stored;
      highest = mark.lowest();
      BigDecimal newest = mark.newest();
      boolean bulk = overlap.signum() == 0 && isBulkStamp(session, newest);
      openFrom = wasOpenFrom.max(bulk ? newest.add(MICROSECOND) : newest.subtract(overlap));
      closed = new ClosedRanges(session, mark, files, last.getRangesList(), wasOpenFrom);
      ranges = closed.survey(openFrom);
    }

    /** Left open, all rows that one statement stamped would be fetched again by the next load. */
    private boolean isBulkStamp(Session session, BigDecimal time) throws SQLException {
      if (mark.kind() == MarkColumn.Kind.NUMBER || mark.kind() == MarkColumn.Kind.DATE) {
        return false;
      }
      try (ResultSet row =
          session.run(
              "SELECT count(*) "
                  + session.from(mark.atLeast(time) + " AND " + mark.atMost(time)))) {
        return row.next() && row.getLong(1) > HashFiles.MAX_LISTED;
      }
    }

    /** Covers every row that may be new, and those without a value. */
    String condition() {
      List<String> terms = new ArrayList<>(closed.lateConditions());
      terms.add(mark.atLeast(wasOpenFrom));
      terms.add(mark.column().quoted() + " IS NULL");
      return String.join(" OR ", terms);
    }

    /** What to select besides a row's cells, or null. */
    @Nullable String selectedKey() {
      return closed.noneLate() ? null : mark.selectedKey();
    }

    /** Every row that meets the condition must pass through here. Its key follows its cells. */
    boolean isNew(@Nullable Object cell, List<?> cells, ResultSet row) throws SQLException {
      if (cell == null) {
        return true;
      }
      BigDecimal value = mark.number(cell);
      if (value.compareTo(wasOpenFrom) < 0) {
        boolean late =
            !closed.noneLate() && closed.isLate(value, mark.readKey(row, cells.size() + 1, value));
        lateRows += late ? 1 : 0;
        return late;
      }
      boolean staysOpen = value.compareTo(openFrom) >= 0;
      // Spares most of a night's rows their hash.
      if (!staysOpen && value.compareTo(wasHighest) > 0) {
        return true;
      }
      long hash = Hashing.sha256().hashString(cells.toString(), UTF_8).asLong();
      if (staysOpen) {
        open.add(hash);
        highest = highest.max(value);
      }
      return wasOpen == null || !wasOpen.test(hash);
    }

    private WatermarkNote finish() {
      // The new ranges count these rows as taken.
      if (lateRows < closed.lateRows()) {
        throw new Unavailable(
            "The query's rows changed while they were being read; repeat the load.");
      }
      if (closed.guessedRows() > 0 || wasOpen == null) {
        listener.note(
            "Note: the record of the rows taken so far is not all on this machine, so some are taken again.");
      } else if (lateRows > 0) {
        listener.note(
            "Note: %s of the rows had appeared behind the watermark.".formatted(lateRows));
      }
      return WatermarkNote.newBuilder()
          .setKind(mark.kind().name())
          .setValue(openFrom.toPlainString())
          .setHighest(highest.toPlainString())
          .setOpen(open.finish(true))
          .addAllRanges(ranges)
          .build();
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
