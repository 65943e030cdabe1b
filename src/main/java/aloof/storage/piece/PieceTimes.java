package aloof.storage.piece;

import static aloof.model.Rows.CHUNK;
import static aloof.model.Rows.NO_TIME;
import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;

import com.google.common.math.LongMath;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A piece's event times. */
final class PieceTimes {
  private final PieceBytes bytes;
  private final PieceShape shape;
  private final int checksum;
  private final long earliest;

  /** No row's time is later. */
  private final long latest;

  /** The file has one checksum for all times. These, made from verified bytes, vouch for fewer. */
  private volatile int @Nullable [] chunkChecksums;

  PieceTimes(PieceBytes bytes, PieceShape shape, MemorySegment header) {
    this.bytes = bytes;
    this.shape = shape;
    this.checksum = header.get(INT, PieceShape.TIMES_CHECKSUM);
    this.earliest = header.get(LONG, PieceShape.MIN_TIME);
    long span = Integer.toUnsignedLong(header.get(INT, PieceShape.TIME_SPAN));
    this.latest = span == 0 ? NO_TIME : LongMath.saturatedAdd(earliest, 1000 * span);
  }

  /** The header's field for these times: more seconds than lie between them, or 0 for too many. */
  static int span(long earliest, long latest) {
    long seconds = LongMath.saturatedSubtract(latest, earliest) / 1000 + 1;
    return seconds >>> 32 == 0 ? (int) seconds : 0;
  }

  long[] all() {
    long[] times = new long[shape.rows()];
    if (shape.has(PieceShape.TIMED)) {
      bytes.readLongs(shape.times(), times.length, checksum, times);
    } else {
      Arrays.fill(times, NO_TIME);
    }
    return times;
  }

  long of(int row) {
    if (!shape.has(PieceShape.TIMED)) {
      return NO_TIME;
    }
    int chunk = row / CHUNK;
    int expected = chunkChecksums()[chunk];
    byte[] copy =
        bytes.checkedCopy(shape.times() + 8L * CHUNK * chunk, chunkBytes(chunk), expected);
    return MemorySegment.ofArray(copy).getAtIndex(LONG, row % CHUNK);
  }

  BitSet between(long since, long until) {
    if (since >= until || earliest >= until || latest < since) {
      return new BitSet();
    }
    MemorySegment times = MemorySegment.ofArray(column());
    long[] words = new long[Math.ceilDiv(shape.rows(), 64)];
    for (int row = 0; row < shape.rows(); row++) {
      long time = times.getAtIndex(LONG, row);
      words[row >> 6] |= (time >= since && time < until ? 1L : 0) << row;
    }
    return BitSet.valueOf(words);
  }

  private byte[] column() {
    bytes.expect(shape.times(), 8L * shape.rows());
    return bytes.checkedCopy(shape.times(), 8 * shape.rows(), checksum);
  }

  private int[] chunkChecksums() {
    int[] known = chunkChecksums;
    if (known == null) {
      byte[] column = column();
      known = new int[shape.chunks()];
      Arrays.setAll(known, chunk -> PieceShape.crc(column, 8 * CHUNK * chunk, chunkBytes(chunk)));
      chunkChecksums = known;
    }
    return known;
  }

  private int chunkBytes(int chunk) {
    return 8 * Math.min(CHUNK, shape.rows() - chunk * CHUNK);
  }
}
