package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Parquet's hybrid of repeated and bit-packed integers, for levels and dictionary codes. */
final class RleDecoder {
  private final ByteBuffer in;
  private final int bits;
  private long left;
  private boolean packed;
  private int repeated;
  private long bitAt;

  RleDecoder(ByteBuffer in, int bits) {
    checkState(bits >= 0 && bits <= Integer.SIZE, "a page has codes of over 32 bits");
    this.in = in.slice().order(ByteOrder.LITTLE_ENDIAN);
    this.bits = bits;
    // Codes of no bits are all zero, and some writers store nothing for them.
    left = bits == 0 ? Long.MAX_VALUE : 0;
  }

  /** Passes over the next {@code count} integers if one run shows them all to be {@code value}. */
  boolean skipAll(int value, int count) {
    startRun();
    if (packed || repeated != value || left < count) {
      return false;
    }
    left -= count;
    return true;
  }

  int peek() {
    startRun();
    return packed ? unpack(bitAt) : repeated;
  }

  int next() {
    int value = peek();
    left--;
    bitAt += bits;
    return value;
  }

  void read(int[] out, int count) {
    for (int at = 0; at < count; ) {
      startRun();
      int step = (int) Math.min(left, count - at);
      if (packed) {
        for (int i = 0; i < step; i++) {
          out[at + i] = unpack(bitAt + (long) i * bits);
        }
        bitAt += (long) step * bits;
      } else {
        Arrays.fill(out, at, at + step, repeated);
      }
      left -= step;
      at += step;
    }
  }

  private int unpack(long bit) {
    int at = (int) (bit >>> 3);
    long word =
        at <= in.limit() - Long.BYTES
            ? in.getLong(at)
            : bytes(at, (int) ((bit & 7) + bits + 7) / 8);
    return (int) (word >>> (bit & 7) & ((1L << bits) - 1));
  }

  private long bytes(int at, int count) {
    long word = 0;
    for (int i = 0; i < count; i++) {
      word |= Byte.toUnsignedLong(in.get(at + i)) << (8 * i);
    }
    return word;
  }

  /** Each turn consumes a byte, so an empty run can't make this spin. */
  private void startRun() {
    while (left == 0) {
      long header = 0;
      int next = 0x80;
      for (int shift = 0; next >= 0x80; shift += 7) {
        checkState(in.hasRemaining() && shift < 35, "a page has fewer values than its header says");
        next = Byte.toUnsignedInt(in.get());
        header |= (long) (next & 0x7f) << shift;
      }
      packed = (header & 1) == 1;
      left = packed ? (header >>> 1) * 8 : header >>> 1;
      long bytes = packed ? left / 8 * bits : (bits + 7) / 8;
      bitAt = 8L * in.position();
      repeated = packed ? 0 : (int) bytes(in.position(), (int) bytes);
      // Writers may leave out the padding of the last run.
      in.position((int) Math.min(in.limit(), in.position() + bytes));
    }
  }
}
