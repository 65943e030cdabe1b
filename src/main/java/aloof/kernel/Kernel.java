package aloof.kernel;

import aloof.model.Transform;

/**
 * The inner loops. The float32 ones only filter, so the vector and plain forms may round
 * differently. They hold no state.
 */
public interface Kernel {
  /** {@code -Daloof.kernel=plain} chooses the plain twin on any processor. */
  Kernel ACTIVE =
      "plain".equals(System.getProperty("aloof.kernel")) || !VectorSupport.suffices()
          ? new PlainKernel()
          : new VectorKernel();

  /** Queries that {@link #scan} takes at once. */
  int GROUP = 4;

  /** Queries that {@link #sift} takes at once. With eight, AVX2 would be a register short. */
  int SIFTED = 7;

  /** Features that {@link #screen} compares. */
  int SCREENED = 12;

  /** Rows that {@link #route} takes at once. */
  int ROUTED = 8;

  /** Points in a block of {@link #exactSquares}. */
  int EXACT_WIDTH = 2 * BlockLayout.WIDTH;

  /** Centers that {@link #centerSquares} takes at once. */
  int CENTERS = 16;

  /** Points in a tile of {@link #anyNear}. */
  int NEAR_WIDTH = 8 * BlockLayout.LANES;

  /**
   * Writes {@code (raw - origin) * unit} for each of {@code count} rows, from row {@code at} on.
   * Past a row's last feature it writes zeros, whatever follows that row in {@code raw}.
   */
  void shift(
      BlockLayout layout,
      float[] raw,
      int count,
      float[] origin,
      float[] unit,
      float[] rows,
      int at);

  /**
   * Applies a transform to each value, in place. Both forms give the very bits of its {@code
   * apply}.
   */
  void transform(Transform transform, double[] values);

  /**
   * For the {@link #ROUTED} rows whose offsets are {@code offsets[at]} and on, writes to {@code
   * picks[at]} and on the lane with the least {@code bias + row · weights}. The table has a vector
   * of biases, then {@code fan} weights for each feature, then room for a whole vector at the last.
   * The lanes past {@code fan} need a bias that keeps them from winning. A row that isn't finite
   * gets any lane. The last {@code ROUTED * LANES} ints of {@code picks} are scratch space.
   */
  void route(
      int stride,
      float[] tables,
      int table,
      int fan,
      float[] rows,
      int[] offsets,
      int at,
      int[] picks);

  /** Writes each lane's sum in {@link #route}, for one row. */
  void weigh(int stride, float[] tables, int table, int fan, float[] rows, int row, float[] out);

  /**
   * Writes a row's words, scale, grade and norm, row-major. Each feature is within 0.5001 scales of
   * the row's offset from the center.
   *
   * @return the largest size of a feature's offset; nothing useful is written unless it is finite
   */
  float encode(
      BlockLayout layout, float[] rows, int row, float[] centers, int center, int[] block, int at);

  /**
   * Adds the difference of two rows to {@code sum}, whose values past the row are left undefined.
   */
  void addGap(int stride, float[] rows, int row, int other, float[] sum);

  /** Decodes a block. Rows whose bit in {@code live} is clear get an infinite norm. */
  void decode(BlockLayout layout, int[] block, int live, float[] tile, int at);

  /** Writes each row's {@link BlockLayout#coarseness}. */
  void coarseness(BlockLayout layout, int[] block, float[] out, int at);

  /**
   * Adds a gap, as {@link #center} writes it, to each row of a decoded block, and sums their norms
   * afresh. An infinite norm stays so.
   */
  void move(int stride, float[] tile, int at, float[] gap);

  /** Writes {@code -2 (row - center)} and returns {@code |row - center|²}. */
  float center(
      int stride, float[] rows, int row, float[] centers, int center, float[] into, int at);

  /**
   * Squared distances from {@link #GROUP} centered queries to decoded blocks. Query {@code j}
   * starts at {@code queries[(first + j) * stride]} and its results at {@code out[j * blocks *
   * WIDTH]}.
   *
   * @return bit {@code GROUP * b + j} is set if block {@code b} has a result under {@code
   *     limits[first + j]}
   */
  int scan(
      int stride,
      float[] tile,
      int blocks,
      float[] queries,
      float[] norms,
      int first,
      float[] limits,
      float[] out);

  /**
   * Squared distances from one centered query to a block, without decoding it. Each half of the
   * block is measured, dead rows included, if it has a bit in {@code rows}.
   */
  void scanOne(
      BlockLayout layout,
      int[] block,
      int rows,
      float[] queries,
      int query,
      float norm,
      float[] out,
      int at);

  /** Decodes some features of a block, each into a column, and adds the center's. */
  void positions(
      BlockLayout layout, int[] block, int[] features, float[] centers, int center, float[] tile);

  /**
   * Of the queries with the first {@code count} numbers, writes those whose squared distance to one
   * of a block's {@link #positions} is under {@code (range + error)² factor}, and returns how many.
   * Rows have {@link #SCREENED} features, and they and the ranges are held by number.
   */
  int screen(
      float[] tile,
      float[] rows,
      int[] numbers,
      int count,
      float[] ranges,
      float error,
      float factor,
      int[] into);

  /** Squared distances from a box to {@code out.length} points, column-major in blocks. */
  void boxSquares(int stride, float[] columns, float[] lows, float[] highs, float[] out);

  /**
   * Squared distances from {@link #CENTERS} column-major points to the rows with the first {@code
   * count} numbers. A row's are written from its number times {@code CENTERS}.
   */
  void centerSquares(
      int stride, float[] centers, float[] rows, int[] numbers, int count, float[] out);

  /**
   * A bit for each of {@link #CENTERS} squares whose {@linkplain #depths depth} is under its reach.
   */
  int reached(float[] squares, int at, float range, float factor, float[] reaches);

  /**
   * For each range, writes {@code sqrt(square) * factor - range}. The squares start at {@code at}.
   */
  void depths(float[] squares, int at, float[] ranges, float factor, float[] out);

  /**
   * Writes at least {@code (range + error)² + doubt (norm + reach²)} for each of {@code count}
   * queries, unless that underflows. Here and below, such arrays have room for whole vectors.
   */
  void limits(
      float[] ranges, float[] norms, int count, float error, float reach, float doubt, float[] out);

  /** Writes {@code length / (sqrt(norm) + Sieve.FLOOR)} for each query. */
  void factors(float[] norms, int count, float length, float[] out);

  /**
   * Rounds {@code -2 (row - center) * factor} to 16-bit codes, each in both halves of an int, for
   * the rows with these numbers. They are written {@code Sieve.PITCH} apart.
   */
  void round(
      int stride,
      float[] rows,
      int[] numbers,
      int count,
      float[] centers,
      int center,
      float[] factors,
      int[] codes);

  /**
   * Rounds a block's decoded offsets times {@code factor} to 16-bit codes: a vector for each
   * feature, in which int {@code i} holds row {@code i} and, above it, row {@code LANES + i}. A
   * last vector holds each row's level, {@code (norm - least) * perStep}: see {@link Sieve}.
   */
  void narrow(
      BlockLayout layout, int[] block, float factor, float least, float perStep, int[] tile);

  /**
   * With {@code w} a query's factor times the block's, writes its limit, {@code (square - norm -
   * least) w + margin}, and its weight, {@code step * w}. Both are held as codes are.
   */
  void narrowLimits(
      float[] squares,
      float[] norms,
      float[] factors,
      int count,
      float factor,
      float least,
      float step,
      float margin,
      int[] limits,
      int[] weights);

  /**
   * Compares {@code level * weight + row · query}, in 16 bits that wrap around, with each query's
   * limit. {@code passed} gets a bit for each row that is at or under it, in the tile's order. The
   * count is rounded up to a multiple of {@link #SIFTED}.
   *
   * @return whether any row passed
   */
  boolean sift(
      int stride, int[] tile, int[] codes, int[] weights, int[] limits, int count, int[] passed);

  /** Squared distances from a row to some blocks of column-major points, one after another. */
  void blockSquares(int stride, float[] columns, int[] blocks, float[] rows, int row, float[] out);

  /**
   * The same for the {@link #GROUP} rows from number {@code first}, which share each load, and some
   * blocks of the points. Row {@code j} has its results from {@code out[j * blocks.length *
   * WIDTH]}.
   */
  void groupSquares(
      int stride, float[] columns, int[] blocks, float[] rows, int first, float[] out);

  /** A bit for each of the {@code WIDTH} values from {@code at} that is under the limit. */
  int under(float[] values, int at, float limit);

  /** A bit for each of the {@code WIDTH} values from {@code at} that is under its own limit. */
  int under(float[] values, int at, float[] limits, int limitsAt);

  /** A bit for each of the {@code WIDTH} values from {@code at} that is not zero. */
  int nonZero(int[] values, int at);

  /** How many of {@code count} values, a multiple of {@code WIDTH}, are under the limit. */
  int countUnder(float[] values, int at, int count, float limit);

  /** The same, and writes their places, counted from {@code at}. There must be room for all. */
  int placesUnder(float[] values, int at, int count, float limit, int[] places);

  /** The sum of the terms from {@code from} whose values from {@code at} are under the limit. */
  float sumUnder(float[] values, int at, int count, float limit, float[] terms, int from);

  /**
   * The defining float64 squared distances, bit for bit, from a point to {@link #EXACT_WIDTH}
   * points held column-major.
   */
  void exactSquares(double[] columns, double[] point, double[] out);

  /**
   * Whether a point's squared distance to any of {@link #NEAR_WIDTH} column-major points is under a
   * positive limit. If so, it writes them all. It gives up as soon as every sum has reached the
   * limit.
   *
   * @param steps for each feature, in any order: where its column starts, and the point's float
   *     bits
   */
  boolean anyNear(float[] columns, int[] steps, int from, int to, float limit, float[] out);
}
