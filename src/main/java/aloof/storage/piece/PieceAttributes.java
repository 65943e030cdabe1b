package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;

import aloof.model.Attributes;
import aloof.model.Rows;
import aloof.storage.piece.PieceShape.Section;
import com.google.common.primitives.Ints;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The section of a piece that holds its rows' {@link Attributes}. It is the file's last.
 *
 * <pre>
 * ends     int32, where each row's entry ends among the entries
 * entries  a row's bytes, then their checksum xor the row's number, inverted
 * </pre>
 *
 * The header's checksum of the tail covers only the ends, so an entry can be erased by zeros. The
 * inversion makes those fail their check, also in an empty entry.
 */
final class PieceAttributes {
  private static final int CHECK_BYTES = 4;

  private final PieceBytes file;
  private final int rows;
  private final int seal;
  private final int endsAt;
  private final int entriesAt;
  private final int entryBytes;

  PieceAttributes(PieceBytes file, PieceShape shape) {
    this.file = file;
    rows = shape.rows();
    seal = shape.seal();
    endsAt = shape.section(Section.ATTRIBUTES);
    entriesAt = shape.attributes();
    entryBytes = shape.size() - entriesAt;
  }

  /** The size of a section whose rows have so many bytes in all. */
  static int bytes(int rows, int ownBytes) {
    return rows * (Integer.BYTES + CHECK_BYTES) + ownBytes;
  }

  static void write(List<byte[]> rows, int[] order, PieceShape shape, byte[] file) {
    int[] ends = new int[order.length];
    int first = shape.attributes();
    for (int row = 0, at = first; row < order.length; row++) {
      byte[] own = rows.get(order[row]);
      System.arraycopy(own, 0, file, at, own.length);
      at += own.length;
      int check = check(own, 0, own.length, row);
      for (int shift = 0; shift < 32; shift += 8) {
        file[at++] = (byte) (check >>> shift);
      }
      ends[row] = at - first;
    }
    MemorySegment.copy(
        ends, 0, MemorySegment.ofArray(file), INT, shape.section(Section.ATTRIBUTES), ends.length);
  }

  private static int check(byte[] bytes, int from, int length, int row) {
    return ~(PieceShape.crc(bytes, from, length) ^ row);
  }

  boolean present() {
    return endsAt >= 0;
  }

  byte[] read(int row) {
    if (!present()) {
      return Attributes.NONE;
    }
    int start = start(row);
    int length = length(start, start(row + 1));
    byte[] entry = file.copy((long) entriesAt + start, length);
    verify(entry, 0, length, row);
    return Arrays.copyOf(entry, length - CHECK_BYTES);
  }

  /** Where a row's entry lies. It is verified, so a damaged end can't point at a neighbor. */
  PieceShape.Range place(int row) {
    return new PieceShape.Range(entriesAt + start(row), read(row).length + CHECK_BYTES);
  }

  void verify(BitSet erased) {
    scan(erased, true, (_, _, _, _) -> {});
  }

  void expect() {
    if (present()) {
      file.expect(endsAt, (long) entriesAt - endsAt + entryBytes);
    }
  }

  /** The rows, dead or not, whose attribute at this place has one of the values. */
  BitSet having(int place, List<byte[]> values, BitSet erased) {
    BitSet found = new BitSet();
    if (present()) {
      scan(
          erased,
          false,
          (row, chunk, from, to) -> {
            if (Attributes.has(chunk, from, to, place, values)) {
              found.set(row);
            }
          });
    }
    return found;
  }

  private interface Visitor {
    void visit(int row, byte[] chunk, int from, int to);
  }

  /**
   * Shows each row that is not erased, once it is verified.
   *
   * @param strict whether the erased ones must be blank already
   */
  private void scan(BitSet erased, boolean strict, Visitor visitor) {
    int[] ends = new int[rows];
    file.readInts(endsAt, ends.length, ends);
    for (int row = 0, start = 0; row < ends.length; ) {
      int to = Math.min(ends.length, row + Rows.CHUNK);
      int first = start;
      int total = 0;
      for (int each = row; each < to; each++) {
        total += length(first + total, ends[each]);
      }
      byte[] chunk = file.copy((long) entriesAt + first, total);
      for (; row < to; start = ends[row++]) {
        int length = ends[row] - start;
        if (!erased.get(row)) {
          verify(chunk, start - first, length, row);
          visitor.visit(row, chunk, start - first, ends[row] - first - CHECK_BYTES);
        } else if (strict
            && !Arrays.equals(
                chunk, start - first, ends[row] - first, new byte[length], 0, length)) {
          throw file.damage("an erased row is not blank");
        }
      }
    }
  }

  private void verify(byte[] copy, int from, int length, int row) {
    int at = from + length - CHECK_BYTES;
    if ((check(copy, from, at - from, row) ^ seal)
        != Ints.fromBytes(copy[at + 3], copy[at + 2], copy[at + 1], copy[at])) {
      throw file.damage("a row's attributes fail their checksum");
    }
  }

  private int start(int row) {
    return row == 0 ? 0 : file.intAt(endsAt + 4L * (row - 1));
  }

  private int length(int start, int end) {
    long length = (long) end - start;
    if (start < 0
        || length < CHECK_BYTES
        || length > CHECK_BYTES + Attributes.MAX_BYTES
        || end > entryBytes) {
      throw file.damage("a row's attributes are out of place");
    }
    return (int) length;
  }
}
