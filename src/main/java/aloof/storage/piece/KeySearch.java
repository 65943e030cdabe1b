package aloof.storage.piece;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;

/** Finds the rows with some given keys, in one piece after another. For one thread. */
public final class KeySearch {
  /** Told of a row whose key is the one at this index. */
  public interface Hits {
    void found(int index, int row);
  }

  private static final int LEAST_WORDS = 256;

  private final long[] wanted;
  private final LongSummaryStatistics range;

  /**
   * A bit for each key's print. It is tested for every stored row, so it has no hash of its own.
   */
  private final long[] sieve;

  // A hash table with chains, of indexes into the keys.
  private final int[] heads;
  private final int[] next;

  /** The keys may repeat, and come in any order. */
  public KeySearch(long[] keys) {
    wanted = keys;
    range = Arrays.stream(keys).summaryStatistics();
    sieve = new long[Math.max(LEAST_WORDS, Integer.highestOneBit(keys.length))];
    heads = new int[2 * Integer.highestOneBit(keys.length | 1)];
    next = new int[keys.length];
    Arrays.fill(heads, -1);
    for (int index = 0; index < keys.length; index++) {
      int print = KeyPrints.of(keys[index]);
      sieve[print >>> 6 & (sieve.length - 1)] |= 1L << print;
      next[index] = heads[slot(print)];
      heads[slot(print)] = index;
    }
  }

  private int slot(int print) {
    return print & (heads.length - 1);
  }

  public void in(Piece piece, Hits hits) {
    BitSet rows = candidates(piece);
    piece.expectKeys(rows);
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long key = piece.keys().get(row);
      for (int index = heads[slot(KeyPrints.of(key))]; index >= 0; index = next[index]) {
        if (wanted[index] == key) {
          hits.found(index, row);
        }
      }
    }
  }

  /** The rows that have a wanted key's print. */
  BitSet candidates(Piece piece) {
    PieceKeys keys = piece.keys();
    if (wanted.length == 0 || range.getMax() < keys.min || range.getMin() > keys.max) {
      return new BitSet();
    }
    KeyPrints prints = keys.prints();
    // Finding the range's ends would cost as much.
    if (wanted.length <= 2) {
      return probe(prints);
    }
    int from = prints.start(range.getMin());
    int to = prints.end(range.getMax());
    if (wanted.length < (to - from) / KeyPrints.ROWS_PER_PROBE) {
      return probe(prints);
    }
    BitSet rows = new BitSet();
    for (int row = from; (row = prints.nextIn(sieve, row, to)) < to; row++) {
      if (isWanted(prints.get(row)) && !piece.erased().get(row)) {
        rows.set(row);
      }
    }
    return rows;
  }

  private BitSet probe(KeyPrints prints) {
    BitSet rows = new BitSet();
    for (long key : wanted) {
      for (int row = prints.next(key, 0); row >= 0; row = prints.next(key, row + 1)) {
        rows.set(row);
      }
    }
    return rows;
  }

  private boolean isWanted(int print) {
    int index = heads[slot(print)];
    while (index >= 0 && KeyPrints.of(wanted[index]) != print) {
      index = next[index];
    }
    return index >= 0;
  }
}
