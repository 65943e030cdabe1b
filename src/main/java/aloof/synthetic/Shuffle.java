package aloof.synthetic;

/** A seeded permutation of [0, size) that needs no table. */
final class Shuffle {
  private static final int ROUNDS = 3;

  private final long size;
  private final long mask;
  private final int shift;
  private final long[] keys;

  Shuffle(long size, SplitMix dice) {
    this.size = size;
    int bits = Long.SIZE - Long.numberOfLeadingZeros(size);
    mask = (1L << bits) - 1;
    shift = bits / 2 + 1;
    keys = dice.longs(ROUNDS).toArray();
  }

  /**
   * Adding, multiplying by an odd number and folding in the high bits each permute [0, mask].
   * Repeating that until the result is in range permutes the range ("cycle walking").
   */
  long at(long index) {
    long x = index;
    do {
      for (long key : keys) {
        x = ((x + key) * SplitMix.GOLDEN_GAMMA) & mask;
        x ^= x >>> shift;
      }
    } while (x >= size);
    return x;
  }
}
