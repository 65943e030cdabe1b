package aloof.storage.piece;

/** A Bloom filter of keys that sets three bits of one word, so a test misses the cache once. */
final class KeyFilter {
  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  private final long[] words;

  /** With six keys for each word, it takes about one stranger in fifty for a member. */
  KeyFilter(long words) {
    this.words = new long[Math.toIntExact(Math.max(1, words))];
  }

  /** Says whether the key may have been added before. */
  boolean add(long key) {
    long hash = key * SPREAD;
    int word = word(hash);
    long before = words[word];
    words[word] |= bits(hash);
    return words[word] == before;
  }

  void addAll(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      var _ = add(keys[i]);
    }
  }

  boolean mayHave(long key) {
    long hash = key * SPREAD;
    long bits = bits(hash);
    return (words[word(hash)] & bits) == bits;
  }

  private int word(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long bits(long hash) {
    long mixed = (hash ^ (hash >>> 32)) * SPREAD;
    return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46);
  }
}
