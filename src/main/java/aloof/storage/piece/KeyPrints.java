package aloof.storage.piece;

import java.util.BitSet;

/**
 * A 32-bit hash of each of a piece's keys, on the heap. With random ids any piece may have any key,
 * and these tell which rows can without a read from the disk (journal/replaced-ids.md). Immutable.
 */
final class KeyPrints {
  /** Looking one key up costs about as much as sifting this many rows. */
  static final int ROWS_PER_PROBE = 64;

  private static final int BLOCK = 64;

  private final int[] prints;

  /** For each block of rows, a number between its keys and those before it. */
  private final long[] fences;

  private final double secondFence;
  private final double blocksPerKey;
  private final BitSet erased;

  private KeyPrints(int[] prints, long[] fences, BitSet erased) {
    this.prints = prints;
    this.fences = fences;
    this.erased = erased;
    secondFence = fences[Math.min(1, fences.length - 1)];
    blocksPerKey = (fences.length - 2) / Math.max(1, fences[fences.length - 1] - secondFence);
    erased.stream().forEach(row -> prints[row] = 0);
  }

  /** For rising keys. */
  static KeyPrints of(long[] keys, BitSet erased) {
    int[] prints = new int[keys.length];
    for (int row = 0; row < keys.length; row++) {
      prints[row] = of(keys[row]);
    }
    long[] fences = new long[Math.ceilDiv(keys.length, BLOCK)];
    fences[0] = Long.MIN_VALUE;
    for (int block = 1; block < fences.length; block++) {
      // Rounded as far as it can be, since it outlasts its key's erasure.
      long key = keys[block * BLOCK];
      fences[block] = key & -Long.highestOneBit((key ^ keys[block * BLOCK - 1]) | 1);
    }
    return new KeyPrints(prints, fences, erased);
  }

  /** A partition's keys share the high bits of their mix, so this takes the low ones. */
  static int of(long key) {
    return (int) IdKeys.mix(key);
  }

  KeyPrints without(BitSet rows) {
    return new KeyPrints(prints.clone(), fences, rows);
  }

  int get(int row) {
    return prints[row];
  }

  /** The first row from this one on that may have the key, or -1. */
  int next(long key, int from) {
    int print = of(key);
    for (int block = firstBlock(key); block < fences.length && fences[block] <= key; block++) {
      int end = Math.min(prints.length, (block + 1) * BLOCK);
      for (int row = Math.max(from, block * BLOCK); row < end; row++) {
        if (prints[row] == print && !erased.get(row)) {
          return row;
        }
      }
    }
    return -1;
  }

  /** No earlier row has this key or a larger one. */
  int start(long key) {
    return firstBlock(key) * BLOCK;
  }

  /** No row from here on has this key or a smaller one. */
  int end(long key) {
    return key == Long.MAX_VALUE ? prints.length : Math.min(prints.length, start(key + 1) + BLOCK);
  }

  /**
   * The last block whose fence is under the key, or the first. With random keys a guess lands
   * beside it, which spares most of the cache misses of halving.
   */
  private int firstBlock(long key) {
    int low = Math.clamp((long) (1 + (key - secondFence) * blocksPerKey), 0, fences.length - 1);
    int high = low;
    for (int step = 1; low > 0 && fences[low] >= key; step *= 2) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = 1; high < fences.length && fences[high] < key; step *= 2) {
      low = high;
      high = Math.min(fences.length, high + step);
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (fences[middle] < key) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * The first of some rows whose print's low bits name a set bit, or else their end. The words are
   * a power of two.
   */
  int nextIn(long[] words, int from, int to) {
    int mask = words.length - 1;
    for (int row = from; row < to; row++) {
      if ((words[prints[row] >>> 6 & mask] >>> prints[row] & 1) != 0) {
        return row;
      }
    }
    return to;
  }

  /** Adds those of some rows that pass a filter to a set. */
  void sift(KeyFilter filter, int from, int to, BitSet passed) {
    for (int row = from; (row = filter.next(prints, row, to)) < to; row++) {
      passed.set(row, !erased.get(row));
    }
  }

  /** Adds some rows to one filter, and those that it seems to have already to the other. */
  void noteRepeats(int from, int to, KeyFilter seen, KeyFilter twice) {
    for (int row = from; row < to; row++) {
      if (seen.add(prints[row])) {
        var _ = twice.add(prints[row]);
      }
    }
  }

  void addTo(KeyFilter filter) {
    for (int print : prints) {
      var _ = filter.add(print);
    }
  }
}
