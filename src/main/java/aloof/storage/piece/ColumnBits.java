package aloof.storage.piece;

/**
 * Cuts a column of 32-bit words down to the bits that it uses, without loss. A flag takes one bit,
 * a small count about four, and a measurement about 28. For one thread.
 *
 * <p>Exponents are counted from the column's smallest, except that 0 stays 0. The sign moves down
 * beside the highest bit in use, and bits that are 0 in every word are cut off at both ends. One
 * word says how, and the remaining bits follow without gaps.
 */
final class ColumnBits {
  /** The exponents' bits: of a float32, of a float64's high word, and of any other word. */
  static final int FLOAT = 0x7f800000;

  static final int DOUBLE = 0x7ff00000;
  static final int PLAIN = 0;

  /** The loops touch this many words past a column's end, which spares them a branch. */
  static final int SLACK = 2;

  private static final int SIGN = Integer.MIN_VALUE;
  private static final long WORD = 0xffffffffL;

  final int[] packed;

  /** The next word of {@link #packed} to write or read. */
  int at;

  private final int[] column;

  ColumnBits(int rows, int columns) {
    packed = new int[(rows + 1) * columns + SLACK];
    column = new int[rows];
  }

  /** Appends the words {@code first}, {@code first + stride} and so on. */
  void pack(int[] words, int first, int stride, int rows, int exponent) {
    for (int row = 0; row < rows; row++) {
      column[row] = words[first + row * stride];
    }
    int least = least(rows, exponent);
    int base = least == Integer.MAX_VALUE ? 0 : least + 1 - Integer.lowestOneBit(exponent);
    int used = rebase(rows, exponent, base);
    int signShift = Integer.numberOfLeadingZeros(used & ~SIGN) - 1;
    used = lowerSign(used, signShift);
    int low = Integer.numberOfTrailingZeros(used) % 32;
    int width = 32 - Integer.numberOfLeadingZeros(used >>> low);
    packed[at++] = base | width << 10 | low << 5 | signShift;
    write(rows, signShift, low, width);
  }

  /** One under the least exponent other than 0. A loop of its own becomes vector code. */
  private int least(int rows, int exponent) {
    int least = Integer.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, ((column[row] & exponent) - 1) & ~SIGN);
    }
    return least;
  }

  /** Returns the bits that any word has set. */
  private int rebase(int rows, int exponent, int base) {
    int used = 0;
    for (int row = 0; row < rows; row++) {
      column[row] -= unlessZero(column[row] & exponent, base);
      used |= column[row];
    }
    return used;
  }

  private void write(int rows, int signShift, int low, int width) {
    for (int row = 0; row < rows; row++) {
      column[row] = lowerSign(column[row], signShift) >>> low;
    }
    int next = at;
    long pending = 0;
    int bits = 0;
    for (int row = 0; row < rows; row++) {
      pending |= (column[row] & WORD) << bits;
      bits += width;
      packed[next] = (int) pending;
      next += bits >>> 5;
      pending >>>= bits & 32;
      bits &= 31;
    }
    packed[next] = (int) pending;
    at += Math.ceilDiv(rows * width, 32);
  }

  /** The reverse of {@link #pack}. */
  void unpack(int[] words, int first, int stride, int rows, int exponent) {
    int how = packed[at++];
    int base = how & exponent;
    int width = how >>> 10 & 63;
    int low = how >>> 5 & 31;
    int signShift = how & 31;
    read(rows, width);
    // A loop of its own, which the compiler turns into vector code.
    for (int row = 0; row < rows; row++) {
      int kept = column[row] << low;
      int word = (kept & ~(SIGN >>> signShift)) | (kept << signShift & SIGN);
      column[row] = word + unlessZero(word & exponent, base);
    }
    for (int row = 0; row < rows; row++) {
      words[first + row * stride] = column[row];
    }
  }

  private void read(int rows, int width) {
    int mask = (int) ((1L << width) - 1);
    int start = at;
    for (int row = 0, bit = 0; row < rows; row++, bit += width) {
      int from = start + (bit >>> 5);
      long pair = (packed[from] & WORD) | (long) packed[from + 1] << 32;
      column[row] = (int) (pair >>> (bit & 31)) & mask;
    }
    at += Math.ceilDiv(rows * width, 32);
  }

  private static int lowerSign(int word, int shift) {
    return (word & ~SIGN) | (word & SIGN) >>> shift;
  }

  /** Without a branch, which a column of flags would mispredict. */
  private static int unlessZero(int exponent, int value) {
    return -exponent >> 31 & value;
  }
}
