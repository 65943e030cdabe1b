package aloof.storage.piece;

import static aloof.model.Rows.CHUNK;
import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;

import aloof.model.Rows;
import aloof.proto.PieceFile;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What differs in the pieces of releases before 0.5.0, which are read but no longer written. Their
 * checksums span many rows, so they are erased by a rewrite.
 *
 * <pre>
 * 24  checksums of the keys, of the times and of the whole body: int32
 * 36  more seconds than lie between the earliest and the latest time, or 0: uint32
 * 64  digest: the first 16 bytes of the SHA-256 of bytes 0 to 23 and the body
 * 80  a checksum for each 512 rows of values, then the checksum of the header up to here
 * body, from the next multiple of 64:
 *     values, padded to 8 bytes; keys; times; key checks; row checks; text ends, text; origins
 * </pre>
 */
public final class FirstFormat {
  static final int KEYS_CHECKSUM = 24;
  static final int TIMES_CHECKSUM = 28;
  static final int BODY_CHECKSUM = 32;
  private static final int TIME_SPAN = 36;

  private FirstFormat() {}

  static int keyChecks(PieceShape shape) {
    return shape.times() + (shape.has(PieceShape.TIMED) ? 8 * shape.rows() : 0);
  }

  static int rowChecks(PieceShape shape) {
    return keyChecks(shape) + 4 * shape.rows();
  }

  /** No row's time is later. */
  static long latestTime(MemorySegment header) {
    long span = Integer.toUnsignedLong(header.get(INT, TIME_SPAN));
    return span == 0
        ? Rows.NO_TIME
        : LongMath.saturatedAdd(header.get(LONG, PieceShape.MIN_TIME), 1000 * span);
  }

  /** The digest that a load's piece had then, by which a repeat of that load is known. */
  public static ByteString digest(PieceFile file) {
    byte[] bytes = file.getBytes().toByteArray();
    PieceShape now = PieceShape.read(PieceName.of(file.getRef()), bytes, bytes.length);
    Seal.toggle(now, bytes);
    int flags = now.flags() & ~PieceShape.ALL_TIMED;
    var then = new PieceShape(1, flags, now.rows(), now.features(), now.textBytes(), List.of(), 0);
    byte[] old = new byte[then.size()];
    then.writeTo(MemorySegment.ofArray(old));
    int width = now.rowBytes();
    for (int row = 0; row < now.rows(); row++) {
      int entry = CheckedColumn.ENTRY_BYTES * row;
      System.arraycopy(bytes, now.keys() + entry, old, then.keys() + 8 * row, 8);
      System.arraycopy(bytes, now.keys() + entry + 8, old, keyChecks(then) + 4 * row, 4);
      if (now.has(PieceShape.TIMED)) {
        System.arraycopy(bytes, now.times() + entry, old, then.times() + 8 * row, 8);
      }
      if (width > 0) {
        int at = now.values() + now.stride() * row;
        System.arraycopy(bytes, at, old, then.values() + width * row, width);
        System.arraycopy(bytes, at + width, old, rowChecks(then) + 4 * row, 4);
      }
    }
    System.arraycopy(bytes, now.textEnds(), old, then.textEnds(), old.length - then.textEnds());
    return then.contentDigest(old);
  }

  /** A column with one checksum for all its rows. */
  static final class Column implements LongColumn {
    private final PieceBytes bytes;
    private final long start;
    private final int rows;
    private final int checksum;

    /** Where each row's check is, or 0 for the times, which have none. */
    private final long checks;

    /** Made from verified bytes, these vouch for fewer times. */
    private volatile int @Nullable [] chunkChecksums;

    private Column(PieceBytes bytes, long start, int rows, int checksum, long checks) {
      this.bytes = bytes;
      this.start = start;
      this.rows = rows;
      this.checksum = checksum;
      this.checks = checks;
    }

    static Column keys(PieceBytes bytes, PieceShape shape, MemorySegment header) {
      int checksum = header.get(INT, KEYS_CHECKSUM);
      return new Column(bytes, shape.keys(), shape.rows(), checksum, keyChecks(shape));
    }

    static Column times(PieceBytes bytes, PieceShape shape, MemorySegment header) {
      return new Column(bytes, shape.times(), shape.rows(), header.get(INT, TIMES_CHECKSUM), 0);
    }

    @Override
    public long unchecked(int row) {
      return bytes.longAt(start + 8L * row);
    }

    @Override
    public long get(int row) {
      if (checks == 0) {
        int chunk = row / CHUNK;
        int expected = chunkChecksums()[chunk];
        byte[] copy = bytes.checkedCopy(start + 8L * CHUNK * chunk, chunkBytes(chunk), expected);
        return MemorySegment.ofArray(copy).getAtIndex(LONG, row % CHUNK);
      }
      long key = unchecked(row);
      if (IdKeys.check(key, row) != bytes.intAt(checks + 4L * row)) {
        throw bytes.damage("a key fails its check");
      }
      return key;
    }

    @Override
    public void read(long[] into) {
      MemorySegment.copy(MemorySegment.ofArray(all()), LONG, 0, into, 0, rows);
    }

    @Override
    public void expect(int from, int to) {
      bytes.expect(start + 8L * from, 8L * (to - from));
      if (checks > 0) {
        bytes.expect(checks + 4L * from, 4L * (to - from));
      }
    }

    private byte[] all() {
      bytes.expect(start, 8L * rows);
      return bytes.checkedCopy(start, 8 * rows, checksum);
    }

    private int[] chunkChecksums() {
      int[] known = chunkChecksums;
      if (known == null) {
        byte[] all = all();
        known = new int[Math.ceilDiv(rows, CHUNK)];
        Arrays.setAll(known, chunk -> PieceShape.crc(all, 8 * CHUNK * chunk, chunkBytes(chunk)));
        chunkChecksums = known;
      }
      return known;
    }

    private int chunkBytes(int chunk) {
      return 8 * Math.min(CHUNK, rows - chunk * CHUNK);
    }
  }
}
