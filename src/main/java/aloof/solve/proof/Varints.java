package aloof.solve.proof;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Numbers of seven bits a byte. A check's pages are read and written in place: as protobuf's own
 * lists, those of 50 banks took a third of a gigabyte at the hub.
 */
final class Varints {
  private static final int LONGEST = 10;

  private Varints() {}

  /** A double with few bits becomes a short number. */
  static long pack(double value) {
    return Long.reverse(Double.doubleToRawLongBits(value));
  }

  static double unpack(long packed) {
    return Double.longBitsToDouble(Long.reverse(packed));
  }

  static final class Out {
    private byte[] bytes = new byte[64];
    private int size;

    void add(long value) {
      makeRoom(LONGEST);
      long rest = value;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        bytes[size++] = (byte) (rest | 0x80);
      }
      bytes[size++] = (byte) rest;
    }

    /** Leaves the other empty. */
    void take(Out other) {
      makeRoom(other.size);
      System.arraycopy(other.bytes, 0, bytes, size, other.size);
      size += other.size;
      other.size = 0;
    }

    private void makeRoom(int more) {
      if (size + more > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * (size + more));
      }
    }

    int size() {
      return size;
    }

    ByteString toBytes() {
      return ByteString.copyFrom(bytes, 0, size);
    }
  }

  static final class In {
    private final byte[] bytes;

    /** The next byte's place. */
    int at;

    In(ByteString source) {
      bytes = source.toByteArray();
    }

    boolean isDone() {
      return at >= bytes.length;
    }

    long next() {
      long value = 0;
      for (int shift = 0; ; shift += 7) {
        byte one = bytes[at++];
        value |= (one & 0x7fL) << shift;
        if (one >= 0) {
          return value;
        }
      }
    }
  }
}
