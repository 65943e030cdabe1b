package aloof.storage.piece;

/**
 * A Bloom filter of {@link KeyPrints} that sets five bits of one word, so a test misses the cache
 * once.
 */
final class KeyFilter {
  /** A filter this small stays in the cache, so it may be roomier than it has to be. */
  private static final int CACHED_WORDS = 32 << 10;

  private final long[] words;
  private final long spread;

  /**
   * With four keys for each word, it takes about one stranger in two hundred for a member.
   *
   * @param seed filters with different ones make different mistakes
   */
  KeyFilter(long words, int seed) {
    this.words = new long[Math.toIntExact(Math.max(1, words))];
    this.spread = IdKeys.mix(seed + 1L) | 1;
  }

  static KeyFilter forKeys(long keys, int seed) {
    return new KeyFilter(Math.max(keys / 4, Math.min(4 * keys + 64, CACHED_WORDS)), seed);
  }

  /** Says whether it may have been added before. */
  boolean add(int print) {
    long hash = hash(print);
    int word = word(hash);
    long before = words[word];
    words[word] |= bits(hash);
    return words[word] == before;
  }

  boolean mayHave(int print) {
    long hash = hash(print);
    long bits = bits(hash);
    return (words[word(hash)] & bits) == bits;
  }

  /** The first index in this range whose print it may have, or else the range's end. */
  int next(int[] prints, int from, int to) {
    for (int i = from; i < to; i++) {
      if (mayHave(prints[i])) {
        return i;
      }
    }
    return to;
  }

  private long hash(int print) {
    return print * spread;
  }

  private int word(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long bits(long hash) {
    return 1L << (hash >>> 26)
        | 1L << (hash >>> 20)
        | 1L << (hash >>> 14)
        | 1L << (hash >>> 8)
        | 1L << (hash >>> 2);
  }
}
