package aloof.storage.piece;

import static aloof.model.Rows.CHUNK;
import static aloof.storage.piece.PieceShape.DOUBLE;
import static aloof.storage.piece.PieceShape.FLOAT;
import static aloof.storage.piece.PieceShape.INT;

import com.google.common.primitives.Ints;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** A piece's values. An erased row's are zeros. */
final class PieceValues {
  private static final int CHUNKS_AHEAD = 16;
  private static final int SAMPLE_BYTES = 64 << 10;

  private final PieceBytes bytes;
  private final PieceShape shape;
  private final MemorySegment header;
  private final ErasedRows erased;
  private final long start;
  private final int stride;

  /** Where the rows' checks are, or 0 if each follows its row. */
  private final long checks;

  private volatile boolean resident = true;

  PieceValues(PieceBytes bytes, PieceShape shape, MemorySegment header, ErasedRows erased) {
    this.bytes = bytes;
    this.shape = shape;
    this.header = header;
    this.erased = erased;
    start = shape.values();
    stride = shape.stride();
    checks = shape.isFirstFormat() ? FirstFormat.rowChecks(shape) : 0;
  }

  void read(int from, int rows, float[] into) {
    int features = shape.features();
    for (int done = 0, step; done < rows; done += step) {
      step = step(from + done, rows - done);
      MemorySegment copy = MemorySegment.ofArray(copy(from + done, step));
      for (int i = 0; i < step; i++) {
        MemorySegment.copy(copy, FLOAT, (long) i * stride, into, (done + i) * features, features);
      }
    }
  }

  void read(int from, int rows, double[] into) {
    int features = shape.features();
    boolean wide = shape.has(PieceShape.WIDE);
    for (int done = 0, step; done < rows; done += step) {
      step = step(from + done, rows - done);
      MemorySegment copy = MemorySegment.ofArray(copy(from + done, step));
      for (int i = 0, at = done * features; i < step; i++, at += features) {
        if (wide) {
          MemorySegment.copy(copy, DOUBLE, (long) i * stride, into, at, features);
        } else {
          for (int f = 0, first = i * stride / 4; f < features; f++) {
            into[at + f] = copy.getAtIndex(FLOAT, first + f);
          }
        }
      }
    }
  }

  void verify() {
    for (int from = 0; from < shape.rows() && stride > 0; from += CHUNK) {
      int rows = step(from, shape.rows() - from);
      // A chunk's checksum also passes over rows whose own checks were written wrong.
      check(copy(from, rows), from, rows);
    }
  }

  private static int step(int row, int left) {
    return Math.min(left, CHUNK - row % CHUNK);
  }

  /** Verified rows from within one chunk. They last until this thread's next read. */
  private byte[] copy(int from, int rows) {
    boolean wholeChunk = from % CHUNK == 0 && rows == Math.min(CHUNK, shape.rows() - from);
    if (from % CHUNK == 0) {
      readAhead(from);
    }
    byte[] copy = bytes.copy(start + (long) from * stride, rows * stride);
    if (wholeChunk && !erased.anyOf(from, rows)) {
      int checksum = header.get(INT, shape.chunkChecksums() + 4L * (from / CHUNK));
      if (PieceShape.crc(copy, 0, rows * stride) != checksum) {
        throw bytes.damage("a block fails its checksum");
      }
      return copy;
    }
    check(copy, from, rows);
    return copy;
  }

  private void check(byte[] copy, int from, int rows) {
    for (int i = 0; i < rows && stride > 0; i++) {
      checkRow(copy, i * stride, from + i);
    }
  }

  private void checkRow(byte[] copy, int at, int row) {
    int end = at + shape.rowBytes();
    if (erased.rows().get(row)) {
      Arrays.fill(copy, at, end, (byte) 0);
      return;
    }
    int expected =
        checks > 0
            ? bytes.intAt(checks + 4L * row)
            : Ints.fromBytes(copy[end + 3], copy[end + 2], copy[end + 1], copy[end]);
    if ((PieceShape.crc(copy, at, end - at) ^ row ^ shape.seal()) != expected) {
      throw bytes.damage("a row fails its checksum");
    }
  }

  /** A read of a chunk's first row is taken for a scan, and the disk is kept some chunks ahead. */
  private void readAhead(int from) {
    expectChunk(from);
    for (int ahead = from == 0 ? 1 : CHUNKS_AHEAD; ahead <= CHUNKS_AHEAD; ahead++) {
      expectChunk(from + ahead * CHUNK);
    }
  }

  private void expectChunk(int from) {
    if (from < shape.rows()) {
      bytes.expect(start + (long) from * stride, (long) step(from, shape.rows() - from) * stride);
    }
  }

  void expect(int row) {
    if (!resident) {
      bytes.expect(start + (long) row * stride, stride);
      if (checks > 0) {
        bytes.expect(checks + 4L * row, 4);
      }
    }
  }

  void checkResidence() {
    long half = (long) shape.rows() * stride / 2;
    resident = bytes.isResident(start + half, Math.min(half, SAMPLE_BYTES));
  }
}
