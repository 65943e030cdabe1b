package aloof.kernel;

/**
 * How a block of {@link #WIDTH} records is held in an {@code int[]}. A record is its offset from a
 * center, as one signed byte a feature and one float scale. Word {@code g} packs the features
 * {@code g}, {@code words + g}, {@code 2 words + g} and {@code 3 words + g}, low byte first. After
 * the words come the scale, the squared norm and the caller's reference. The scale's low byte is
 * not part of it: it grades how far rounding moved the record.
 *
 * <p>A finished block is column-major: field {@code i} of row {@code r} is at {@code i * WIDTH +
 * r}. While it is filled it is row-major.
 */
public record BlockLayout(int features) {
  /** Floats in one vector: 4, 8 or 16. */
  public static final int LANES = VectorSupport.SHAPE.vectorBitSize() / Float.SIZE;

  public static final int WIDTH = 2 * LANES;

  /** A bit for each row of a block. */
  public static final int ALL_ROWS = -1 >>> (32 - WIDTH);

  /** A bit for each row in the first half of a block. */
  static final int LOW_HALF = (1 << LANES) - 1;

  /** The bits of the scale's field that hold the grade. */
  static final int GRADE = 0xff;

  /** Squared rounding errors are summed as integers, in this many steps to a squared scale. */
  static final int STEPS = 128;

  public int words() {
    return (features + 3) / 4;
  }

  /** Floats from one plain row to the next. The features past the last are zero. */
  public int stride() {
    return 4 * words();
  }

  public int scaleField() {
    return words();
  }

  public int normField() {
    return words() + 1;
  }

  public int refField() {
    return words() + 2;
  }

  public int fields() {
    return words() + 3;
  }

  public int blockBytes() {
    return fields() * WIDTH * Integer.BYTES;
  }

  /** Has room for the whole vector that the last row's words are written with. */
  public int[] newBlock() {
    return new int[fields() * WIDTH + Math.max(0, Math.ceilDiv(words(), LANES) * LANES - fields())];
  }

  /** Has room for a whole vector at the last value. */
  public float[] newRows(int rows) {
    return new float[rows * stride() + LANES];
  }

  public float scale(int[] block, int row) {
    return scale(block[scaleField() * WIDTH + row]);
  }

  static float scale(int field) {
    return Float.intBitsToFloat(field & ~GRADE);
  }

  /**
   * The scale, shrunk by how much better than the worst case the row was rounded. The norm of the
   * rounding error is at most {@code sqrt(features) / 2} times this.
   */
  public float coarseness(int[] block, int row) {
    return coarseness(block[scaleField() * WIDTH + row]);
  }

  /** The same from the scale's field. It is exact, since the scale has 16 significant bits. */
  public static float coarseness(int field) {
    return scale(field) * (((field & GRADE) + 1) * 0x1p-8f);
  }

  /** The least scale that fits a feature of this size into a byte. */
  static float scaleFor(float largest) {
    return Float.intBitsToFloat((Float.floatToRawIntBits(largest * (1f / 127)) + GRADE) & ~GRADE);
  }

  /** Zero for a scale so small that the row is taken to lie at the center. */
  static float inverse(float scale) {
    return scale < 0x1p-107f ? 0 : 1 / scale;
  }

  /**
   * Writes a row-major row's scale, grade and norm. The grade is the error in 256ths of the worst
   * case, rounded up. {@link #coarseness} adds one more, for the rounding of these sums.
   *
   * @param squares the sum of the squared codes
   * @param steps at least the sum of the squared rounding errors, in {@link #STEPS}
   */
  void finish(int[] block, int at, float scale, int squares, int steps) {
    int grade = (int) (float) Math.sqrt(steps * (512f * 512 / STEPS / features)) + 1;
    block[at + scaleField()] = Float.floatToRawIntBits(scale) | Math.min(GRADE, grade);
    block[at + normField()] = Float.floatToRawIntBits(scale * squares * scale);
  }

  public float norm(int[] block, int row) {
    return Float.intBitsToFloat(block[normField() * WIDTH + row]);
  }

  /** The norm of a plain row. */
  public double length(float[] rows, int row) {
    double sum = 0;
    for (int at = row * stride(); at < (row + 1) * stride(); at++) {
      sum += (double) rows[at] * rows[at];
    }
    return Math.sqrt(sum);
  }

  /** Plain rows, column-major in blocks. */
  public float[] columns(float[] rows, int count) {
    int stride = stride();
    float[] columns = new float[Math.ceilDiv(count, WIDTH) * WIDTH * stride];
    for (int r = 0; r < count; r++) {
      for (int f = 0; f < stride; f++) {
        columns[(r / WIDTH * stride + f) * WIDTH + r % WIDTH] = rows[r * stride + f];
      }
    }
    return columns;
  }

  /** Floats in a decoded block: a column for each feature, then the squared norms. */
  public int tileFloats() {
    return (stride() + 1) * WIDTH;
  }
}
