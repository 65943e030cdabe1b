package aloof.index.build;

import static aloof.kernel.BlockLayout.WIDTH;

import java.util.Arrays;
import java.util.BitSet;

/**
 * References, for tests of millions in random order. Records mostly come and go a piece at a time,
 * so a summary that fits a core's cache answers nearly all. Immutable.
 */
public final class RefSet {
  /** A page has 512 references. */
  private static final int PAGE_BITS = 9;

  private static final int PAGE_WORDS = (1 << PAGE_BITS) / Long.SIZE;
  private static final byte ALL = 1;
  private static final byte SOME = 2;

  private final long[] words;

  /** The last one is empty, and stands for all later references. */
  private final byte[] pages;

  public RefSet(BitSet refs) {
    pages = new byte[(refs.length() >>> PAGE_BITS) + 2];
    words = Arrays.copyOf(refs.toLongArray(), pages.length * PAGE_WORDS);
    for (int page = 0; page < pages.length; page++) {
      long all = -1;
      long any = 0;
      for (int word = page * PAGE_WORDS; word < (page + 1) * PAGE_WORDS; word++) {
        all &= words[word];
        any |= words[word];
      }
      pages[page] = all == -1 ? ALL : any != 0 ? SOME : 0;
    }
  }

  public boolean has(int ref) {
    int page = pages[Math.min(ref >>> PAGE_BITS, pages.length - 1)];
    return page == ALL || (page == SOME && bit(ref) != 0);
  }

  private int bit(int ref) {
    return (int) (words[Math.min(ref >>> 6, words.length - 1)] >>> ref) & 1;
  }

  /** A bit for each of a block's worth of references that it has. */
  int among(int[] refs, int from) {
    int rows = 0;
    int mixed = 0;
    for (int row = 0; row < WIDTH; row++) {
      int page = pages[Math.min(refs[from + row] >>> PAGE_BITS, pages.length - 1)];
      rows |= (page & ALL) << row;
      mixed |= (page >>> 1) << row;
    }
    for (; mixed != 0; mixed &= mixed - 1) {
      int row = Integer.numberOfTrailingZeros(mixed);
      rows |= bit(refs[from + row]) << row;
    }
    return rows;
  }
}
