package aloof.ingest.sql;

import aloof.ingest.table.Listener;
import aloof.model.Refusal;
import aloof.proto.WatermarkNote;
import aloof.proto.WatermarkNote.Range;
import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which of a SQL source's rows have been taken. It trusts neither the column to rise nor any clock.
 *
 * <p>The newest value, and all above it, are open: such a row may still be changed under the same
 * value, so each load fetches them and compares hashes of whole rows. Lower values are closed, and
 * {@link ClosedRanges} finds the rows that appear among them all the same.
 */
public final class Watermark implements AutoCloseable {
  private final SqlSource source;
  private final WatermarkNote last;
  private final long generation;
  private final Path folder;
  private final boolean dryRun;
  private final Listener listener;
  private final HashFiles files;
  private @Nullable Pass pass;

  /**
   * @param note what the last committed load left, or null if there is none
   * @param folder this source's own, for what doesn't fit the note
   */
  public Watermark(
      SqlSource source, @Nullable ByteString note, Path folder, boolean dryRun, Listener listener) {
    this.source = source;
    this.folder = folder;
    this.dryRun = dryRun;
    this.listener = listener;
    WatermarkNote committed = parse(note == null ? ByteString.EMPTY : note);
    last = source.fromStart() ? WatermarkNote.getDefaultInstance() : committed;
    generation = committed.getGeneration() + 1;
    if (note != null && !dryRun) {
      KeptFiles.sweep(folder, committed);
    }
    files = new HashFiles(folder, !dryRun);
  }

  /**
   * @param wanted the columns that the load reads
   */
  Pass start(Session session, MarkColumn mark, SqlColumn id, List<Integer> wanted)
      throws SQLException {
    if (!last.getKind().isEmpty() && !last.getKind().equals(mark.kind().name())) {
      throw new Refusal(
          "The type of '" + mark.column().name() + "' has changed; load once with --from-start.");
    }
    if (last.hasIdColumn() && last.getIdColumn() != RowHash.name(id)) {
      throw new Refusal(
          "This feed's watermark is for another column of ids. Give each --id-column a --query of its own. --from-start takes all rows again, over any later change in the bank.");
    }
    pass = new Pass(session, mark, id, wanted);
    return pass;
  }

  /** The note to commit with the rows, once all have been read. */
  public ByteString toNote() {
    WatermarkNote note = Objects.requireNonNull(pass).finish();
    if (!dryRun) {
      KeptFiles.keep(folder, note);
    }
    return note.toByteString();
  }

  private static WatermarkNote parse(ByteString note) {
    try {
      return WatermarkNote.parseFrom(note);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The catalog's watermark is unreadable", e);
    }
  }

  /** One load's reading of the source. */
  final class Pass {
    private final MarkColumn mark;
    private final List<SqlColumn> columns;
    private final RowKey wasKey;
    private final RowHash wasHash;
    private final RowHash hash;
    private final BigDecimal wasOpenFrom;
    private final BigDecimal openFrom;
    private final TakenRows wasOpen;
    private final OldSpellings spellings = new OldSpellings();
    private final HashFiles.Builder open = files.builder();
    private final ClosedRanges closed;
    private final List<Range> ranges;
    private final BigDecimal wasHighest;
    private BigDecimal highest;
    private long lateRows;

    private Pass(Session session, MarkColumn mark, SqlColumn id, List<Integer> wanted)
        throws SQLException {
      this.mark = mark;
      columns = session.columns();
      boolean legacy = !last.getKind().isEmpty() && last.getGeneration() == 0;
      wasKey = new RowKey(session.dialect(), id, mark.column(), legacy);
      hash = new RowHash(wanted, false);
      // A row has changed only if it differs in the columns that were read of it.
      RowHash earlier =
          legacy ? new RowHash(wanted, true) : RowHash.named(last.getColumnsList(), columns);
      wasHash = Objects.requireNonNullElse(earlier, hash);
      BigDecimal overlap = mark.overlap(source.overlap());
      BigDecimal stored =
          last.getValue().isEmpty() ? mark.lowest() : new BigDecimal(last.getValue());
      if (last.hasOpen()) {
        wasOpenFrom = stored;
        wasHighest = new BigDecimal(last.getHighest());
        wasOpen =
            earlier == null
                ? TakenRows.lost(
                    last.getOpen(), "the source lacks a column that the last load read")
                : files.taken(last.getOpen(), legacy);
      } else {
        // A note of 0.1.0 knows only the rows at its value.
        wasOpenFrom = stored.subtract(overlap).max(mark.lowest());
        wasHighest = stored;
        HashTable taken = HashTable.of(last.getTakenList());
        wasOpen = row -> !taken.contains(row);
      }
      highest = mark.lowest();
      openFrom = mark.lowest().max(mark.newest().subtract(overlap));
      closed =
          new ClosedRanges(
              session, mark, wasKey, files, last.getRangesList(), wasOpenFrom, openFrom);
      ranges = closed.survey();
    }

    /** Covers every row that may be new, and those without a value. */
    String condition() {
      List<String> terms = new ArrayList<>(closed.lateConditions());
      terms.add(mark.atLeast(wasOpenFrom.min(openFrom)));
      terms.add(mark.column().quoted() + " IS NULL");
      return String.join(" OR ", terms);
    }

    /** The columns to read: those that are wanted, and those to compare. */
    List<Integer> selected() {
      return ImmutableSortedSet.<Integer>naturalOrder()
          .addAll(hash.columns())
          .addAll(wasHash.columns())
          .build()
          .asList();
    }

    /** What to select after them. */
    String selectedKey() {
      return wasKey.selected();
    }

    /**
     * Every row that meets the condition must pass through here.
     *
     * @param cell its watermark
     * @param cells by the source's column
     */
    boolean isNew(
        @Nullable Object cell, IntFunction<@Nullable Object> cells, ResultSet row, int keyAt)
        throws SQLException {
      if (cell == null) {
        return true;
      }
      BigDecimal value = mark.number(cell);
      boolean wasClosed = value.compareTo(wasOpenFrom) < 0;
      boolean isClosed = value.compareTo(openFrom) < 0;
      boolean late =
          (wasClosed || isClosed) && closed.isLate(value, wasKey.read(row, keyAt, value));
      lateRows += late ? 1 : 0;
      if (!isClosed) {
        open.add(hash.of(cells));
        highest = highest.max(value);
      }
      return wasClosed
          ? late
          : value.compareTo(wasHighest) > 0
              || (wasHash.legacy() ? isNewByOldSpelling(row) : !wasTaken(cells));
    }

    private boolean isNewByOldSpelling(ResultSet row) throws SQLException {
      Map<Integer, @Nullable Object> cells = new HashMap<>();
      for (int column : selected()) {
        cells.put(column, columns.get(column).readLegacy(row, cells.size() + 1));
      }
      boolean isNew = !wasTaken(cells::get);
      spellings.add(cells, !isNew);
      return isNew;
    }

    private boolean wasTaken(IntFunction<@Nullable Object> cells) {
      return !wasOpen.isNew(wasHash.of(cells));
    }

    private WatermarkNote finish() {
      closed.requireAllFetched();
      wasOpen.finish();
      if (spellings.inDoubt(last.getOpen().getCount(), this::wasTaken)) {
        throw new Refusal(TakenRows.LOOK_DIFFERENT);
      }
      if (lateRows > 0) {
        listener.note(
            "Note: %s of the rows had appeared behind the watermark.".formatted(lateRows));
      }
      boolean empty =
          open.count() == 0 && ranges.stream().allMatch(range -> range.getKeys().getCount() == 0);
      if (empty && !last.getKind().isEmpty()) {
        // A job may be about to refill the table with the rows that were taken.
        return last;
      }
      return WatermarkNote.newBuilder()
          .setGeneration(generation)
          .addAllColumns(hash.names(columns))
          .setIdColumn(RowHash.name(wasKey.id()))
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
