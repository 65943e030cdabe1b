package aloof.storage.piece;

import static aloof.model.Rows.NO_TIME;
import static aloof.storage.piece.PieceShape.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A piece's event times. An erased row has none. */
final class PieceTimes {
  /** No row's time lies outside these. */
  final long earliest;

  final long latest;

  private final PieceShape shape;
  private final BitSet erased;
  private final LongColumn column;
  private volatile @Nullable BitSet timeless;

  PieceTimes(PieceBytes bytes, PieceShape shape, MemorySegment header, BitSet erased) {
    this.shape = shape;
    this.erased = erased;
    this.earliest = header.get(LONG, PieceShape.MIN_TIME);
    if (shape.isFirstFormat()) {
      latest = FirstFormat.latestTime(header);
      column = FirstFormat.Column.times(bytes, shape, header);
    } else {
      latest = header.get(LONG, PieceShape.MAX_TIME);
      column = new CheckedColumn(bytes, shape.times(), shape.rows(), shape.seal(), erased);
    }
    timeless = shape.has(PieceShape.ALL_TIMED) ? erased : null;
  }

  /** Puts the earliest and the latest of these times into a header. */
  static void writeRange(long[] times, MemorySegment header) {
    long earliest = NO_TIME;
    long latest = Long.MIN_VALUE;
    for (long time : times) {
      earliest = Math.min(earliest, time);
      latest = time == NO_TIME ? latest : Math.max(latest, time);
    }
    header.set(LONG, PieceShape.MIN_TIME, earliest);
    header.set(LONG, PieceShape.MAX_TIME, latest);
  }

  long[] all() {
    long[] times = new long[shape.rows()];
    read(times);
    return times;
  }

  void read(long[] into) {
    if (shape.has(PieceShape.TIMED)) {
      column.read(into);
      erased.stream().forEach(row -> into[row] = NO_TIME);
    } else {
      Arrays.fill(into, NO_TIME);
    }
  }

  long of(int row) {
    return shape.has(PieceShape.TIMED) && !erased.get(row) ? column.get(row) : NO_TIME;
  }

  /** Reads the times only if an end of the range lies among them. */
  BitSet between(long since, long until) {
    if (since >= until || earliest >= until || latest < since) {
      return new BitSet();
    }
    if (since > earliest || (latest >= until && until < NO_TIME)) {
      return scan(since, until);
    }
    BitSet rows = new BitSet();
    rows.set(0, shape.rows());
    rows.andNot(timeless());
    return rows;
  }

  private BitSet timeless() {
    BitSet known = timeless;
    if (known == null) {
      BitSet rows = scan(Long.MIN_VALUE, NO_TIME);
      rows.flip(0, shape.rows());
      known = rows.get(0, rows.length());
      timeless = known;
    }
    return known;
  }

  private BitSet scan(long since, long until) {
    long[] times = all();
    long[] words = new long[Math.ceilDiv(times.length, 64)];
    for (int row = 0; row < times.length; row++) {
      words[row >> 6] |= (times[row] >= since && times[row] < until ? 1L : 0) << row;
    }
    return BitSet.valueOf(words);
  }
}
