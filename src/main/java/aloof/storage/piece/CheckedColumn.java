package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** A column of int64 in which each is followed by its check, so that one read finds both. */
record CheckedColumn(PieceBytes bytes, long start, int rows, int seal, BitSet erased)
    implements LongColumn {
  static final int ENTRY_BYTES = 12;

  private static final int STEP = 2048;

  /** Puts the entries of the rows from {@code first} on into a column of a file. */
  static void write(byte[] file, int start, int first, long[] values, int count, int seal) {
    int[] words = new int[3 * count];
    for (int i = 0; i < count; i++) {
      words[3 * i] = (int) values[i];
      words[3 * i + 1] = (int) (values[i] >>> 32);
      words[3 * i + 2] = IdKeys.check(values[i], first + i) ^ seal;
    }
    long at = start + (long) ENTRY_BYTES * first;
    MemorySegment.copy(words, 0, MemorySegment.ofArray(file), INT, at, words.length);
  }

  static long value(int[] words, int entry) {
    return Integer.toUnsignedLong(words[3 * entry]) | (long) words[3 * entry + 1] << 32;
  }

  private long at(int row) {
    return start + (long) ENTRY_BYTES * row;
  }

  @Override
  public long unchecked(int row) {
    return bytes.longAt(at(row));
  }

  @Override
  public long get(int row) {
    long value = unchecked(row);
    if ((IdKeys.check(value, row) ^ seal) != bytes.intAt(at(row) + 8)) {
      throw damage();
    }
    return value;
  }

  @Override
  public void read(long[] into) {
    expect(0, rows);
    int[] words = new int[3 * Math.min(STEP, rows)];
    for (int first = 0; first < rows; first += STEP) {
      int count = Math.min(STEP, rows - first);
      bytes.readInts(at(first), 3 * count, words);
      decode(words, first, count, into);
    }
  }

  private void decode(int[] words, int first, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      long value = value(words, i);
      if ((IdKeys.check(value, first + i) ^ seal) != words[3 * i + 2] && !erased.get(first + i)) {
        throw damage();
      }
      into[first + i] = value;
    }
  }

  @Override
  public void expect(int from, int to) {
    bytes.expect(at(from), at(to) - at(from));
  }

  private Damage damage() {
    return bytes.damage("a key or a time fails its check");
  }
}
