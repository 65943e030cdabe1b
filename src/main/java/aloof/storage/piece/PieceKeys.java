package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.LONG;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A piece's keys, which rise. An erased row has none, and is never found. */
final class PieceKeys {
  /** Keys this close together are fetched with those between them, which spares system calls. */
  private static final int NEAR_ROWS = 1024;

  /** No key lies outside these. */
  final long min;

  final long max;

  private final PieceBytes bytes;
  private final int rows;
  private final BitSet erased;
  private final LongColumn column;
  private volatile @Nullable KeyPrints prints;

  /**
   * @param earlier the same keys before some more rows were erased
   */
  PieceKeys(
      PieceBytes bytes,
      PieceShape shape,
      MemorySegment header,
      BitSet erased,
      @Nullable PieceKeys earlier) {
    this.bytes = bytes;
    this.erased = erased;
    rows = shape.rows();
    min = header.get(LONG, PieceShape.MIN_KEY);
    max = header.get(LONG, PieceShape.MAX_KEY);
    column =
        shape.isFirstFormat()
            ? FirstFormat.Column.keys(bytes, shape, header)
            : new CheckedColumn(bytes, shape.keys(), rows, shape.seal(), erased);
    KeyPrints known = earlier == null ? null : earlier.prints;
    prints = known == null ? null : known.without(erased);
  }

  long get(int row) {
    return column.get(row);
  }

  /** Copies all to the start of {@code into}. An erased row repeats the one before it. */
  void read(long[] into) {
    column.read(into);
    erased.stream().forEach(row -> into[row] = row == 0 ? Long.MIN_VALUE : into[row - 1]);
  }

  void expectAll() {
    column.expect(0, rows);
  }

  void expect(BitSet wanted) {
    inRuns(wanted, column::expect);
  }

  /** Tells the start and the end of each run of rows that are worth fetching together. */
  static void inRuns(BitSet wanted, BiConsumer<Integer, Integer> each) {
    for (int from = wanted.nextSetBit(0), next; from >= 0; from = next) {
      int last = from;
      while ((next = wanted.nextSetBit(last + 1)) >= 0 && next - last < NEAR_ROWS) {
        last = next;
      }
      each.accept(from, last + 1);
    }
  }

  boolean hasPrints() {
    return prints != null;
  }

  /** Made on first use, and kept. */
  KeyPrints prints() {
    KeyPrints known = prints;
    if (known == null) {
      long[] keys = new long[rows];
      read(keys);
      known = KeyPrints.of(keys, erased);
      prints = known;
    }
    return known;
  }

  /** The first row with this key that passes the test, or -1. */
  int find(long key, IntPredicate test) {
    if (key < min || key > max) {
      return -1;
    }
    KeyPrints known = prints;
    int first = known != null ? known.next(key, 0) : firstAtLeast(key);
    if (first < 0) {
      return -1;
    }
    for (int row = first; row < rows; row = erased.nextClearBit(row + 1)) {
      long found = get(row);
      if (found > key) {
        break;
      }
      if (found == key && test.test(row)) {
        return row;
      }
    }
    return -1;
  }

  /**
   * The search itself runs on unverified keys. The true keys are sorted, so a verified smaller one
   * just before its result proves that nothing was passed over.
   */
  private int firstAtLeast(long key) {
    int row = search(key);
    int before = erased.previousClearBit(row - 1);
    if (before >= 0 && get(before) >= key) {
      throw bytes.damage("its keys are out of order");
    }
    return erased.nextClearBit(row);
  }

  /**
   * Keys are mostly spread evenly, so two guesses land near the place, with far fewer cache misses
   * than halving. From there the search widens and then halves, which is right for any keys.
   */
  private int search(long key) {
    int last = rows - 1;
    double rowsPerKey = last / Math.max(1, (double) max - min);
    int low = Math.clamp((long) (((double) key - min) * rowsPerKey), 0, last);
    low = Math.clamp(low + (long) (((double) key - unchecked(low)) * rowsPerKey), 0, last);
    int high = low;
    for (int step = 4; low > 0 && unchecked(low) >= key; step *= 2) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = 4; high < last && unchecked(high) < key; step *= 2) {
      low = high;
      high = Math.min(last, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (unchecked(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long unchecked(int row) {
    int stored = erased.previousClearBit(row);
    return stored < 0 ? Long.MIN_VALUE : column.unchecked(stored);
  }
}
