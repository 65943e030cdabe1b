package aloof.kernel;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;

/**
 * Rules out rows by 16-bit arithmetic, which has twice the lanes of float32. For one thread.
 *
 * <p>It estimates |x|² + p·x, for a decoded row x and a query p as {@link Kernel#center} writes it.
 * With d features, let h = 0.501 sqrt(d) and N = 181 - h. A query is multiplied by a, and a tile's
 * rows by b, so that no norm passes N. Both are rounded to integers, P and X, which moves each by
 * less than h; the 0.001 covers all float32 roundings, which come to under 1,000 × 2^-24 a feature.
 *
 * <ol>
 *   <li>|P| and |X| are at most 181, so P·X is within ±32,761.
 *   <li>P·X - a b p·x = (P - a p)·X + a p·(X - b x), which is under 2 × 181 h by Cauchy and
 *       Schwarz.
 *   <li>A row's bias is at most a b (|x|² - m) + 1, where m is the tile's least |x|². One bias
 *       serves all queries, so it is made with their least a.
 *   <li>So if |x|² + p·x is under L, then bias + P·X is under a b (L - m) + 362 h + 1.
 *   <li>No bias is negative, so a sum can wrap around only from the top. That lowers it, and the
 *       row still passes.
 * </ol>
 *
 * <p>Here |x|² is the stored norm, whose rounding is within a float32 scan's own margin.
 */
public final class Sieve {
  /** With more features, too few bits are left for each to rule much out. */
  public static final int MAX_FEATURES = 128;

  /** The most blocks in a tile: it should fit the first-level cache, and its hits a long. */
  public static final int BLOCKS = Math.min(256 / WIDTH, Long.SIZE / GROUP);

  static final int MAX_BIAS = 16_383;
  private static final int NORM = 181;

  private final BlockLayout layout;
  private final int stride;
  private final double moved;
  private final int[] codes;
  private final float[] factors;
  private final int[] tile;
  private final int[] limits = new int[GROUP];
  private final int[] passed = new int[BLOCKS * GROUP];
  private float leastFactor;
  private float tileFactor;
  private float leastNorm;
  private int blocks;

  public Sieve(BlockLayout layout, int queries) {
    this.layout = layout;
    stride = layout.stride();
    moved = 0.501 * Math.sqrt(layout.features());
    codes = new int[(queries + GROUP) * stride + LANES];
    factors = new float[queries];
    tile = new int[BLOCKS * (stride + 1) * LANES];
  }

  static int twice(int code) {
    return (code & 0xffff) * 0x10001;
  }

  /** The 0.999 covers the rounding of a computed norm, and the floor its underflow. */
  private float factor(double norm) {
    return (float) (0.999 * (NORM - moved) / (norm + 0x1p-50));
  }

  /** Rounds the first {@code count} centered queries, given the norms of their offsets. */
  public void setQueries(float[] centered, double[] offsets, int count) {
    leastFactor = Float.MAX_VALUE;
    for (int q = 0; q < count; q++) {
      factors[q] = factor(2 * offsets[q]);
      leastFactor = factors[q] < leastFactor ? factors[q] : leastFactor;
      Kernel.ACTIVE.round(stride, centered, q * stride, factors[q], codes, q * stride);
    }
  }

  public void moveQuery(int from, int to) {
    System.arraycopy(codes, from * stride, codes, to * stride, stride);
    factors[to] = factors[from];
  }

  /** Starts a tile whose rows' stored squared norms are all in this range. */
  public void startTile(float least, float most) {
    leastNorm = least;
    tileFactor = factor(Math.sqrt(most));
    blocks = 0;
  }

  public void addBlock(int[] block) {
    Kernel.ACTIVE.narrow(
        layout,
        block,
        tileFactor,
        leastNorm,
        leastFactor * tileFactor,
        tile,
        blocks++ * (stride + 1) * LANES);
  }

  /**
   * Sets a query's limit on |x|² + p·x for this tile. Unless {@code surely}, there is no margin,
   * and a row just under the limit may fail.
   */
  public void limit(int query, double limit, boolean surely) {
    double steps =
        (limit - leastNorm) * factors[query] * tileFactor + (surely ? 2 * NORM * moved + 2 : 0);
    limits[query % GROUP] =
        twice(Math.max(Short.MIN_VALUE, Math.min(Short.MAX_VALUE, (int) steps)));
  }

  /**
   * Sifts the tile for up to a group of queries, the first of which starts a group.
   *
   * @return bit {@code GROUP * b + j} is set if a row of block {@code b} passed query {@code first
   *     + j}. Dead rows may pass too
   */
  public long sift(int first, int count) {
    long hits = 0;
    for (int b = 0; b < blocks; b += 2) {
      Kernel.ACTIVE.sift(stride, tile, b, codes, first, limits, passed);
    }
    for (int i = 0; i < passed.length; i += WIDTH) {
      hits |= Integer.toUnsignedLong(Kernel.ACTIVE.nonZero(passed, i)) << i;
    }
    // The kernel also saw whatever lay past the last query and the last block.
    return hits
        & (0x1111111111111111L * ((1 << count) - 1))
        & (-1L >>> (Long.SIZE - GROUP * blocks));
  }

  /** For a bit of the last sift, all rows of each half of the block in which a row passed. */
  public int halves(int hit) {
    return ((passed[hit] & 0x55555555) == 0 ? 0 : BlockLayout.LOW_HALF)
        | ((passed[hit] & 0xaaaaaaaa) == 0 ? 0 : BlockLayout.LOW_HALF << LANES);
  }
}
