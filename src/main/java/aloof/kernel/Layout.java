package aloof.kernel;

import jdk.incubator.vector.FloatVector;

/**
 * How a block of {@link #WIDTH} records is held in an {@code int[]}. A record is its offset from a
 * center, as one signed byte a feature and one float scale. Word {@code g} packs the features
 * {@code g}, {@code words + g}, {@code 2 words + g} and {@code 3 words + g}, low byte first. After
 * the words come the scale, the squared norm and the caller's reference.
 *
 * <p>A finished block is column-major: field {@code i} of row {@code r} is at {@code i * WIDTH +
 * r}. While it is filled it is row-major.
 */
public record Layout(int features) {
  /** Floats in one vector register. */
  public static final int LANES = FloatVector.SPECIES_PREFERRED.length();

  public static final int WIDTH = 2 * LANES;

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

  /** Has room for the whole vector that the last row's words are written with. */
  public int[] newBlock() {
    return new int[fields() * WIDTH + Math.max(0, Math.ceilDiv(words(), LANES) * LANES - fields())];
  }

  /** Has room for a whole vector at the last value. */
  public float[] newRows(int rows) {
    return new float[rows * stride() + LANES];
  }

  public float scale(int[] block, int row) {
    return Float.intBitsToFloat(block[scaleField() * WIDTH + row]);
  }

  public float norm(int[] block, int row) {
    return Float.intBitsToFloat(block[normField() * WIDTH + row]);
  }

  /** One decoded feature of a row. */
  public float offset(int[] block, int row, int feature) {
    return (byte) (block[feature % words() * WIDTH + row] >> (8 * (feature / words())))
        * scale(block, row);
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
