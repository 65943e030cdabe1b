package aloof.kernel;

/**
 * The inner loops for rows that are held as the bins of their features. A <i>tile</i> has a column
 * of {@link #ROWS} bins for each feature. A query has a table of {@link #BINS} unsigned bytes for
 * each, so one shuffle and one add take a feature of a whole vector of rows. Sums stop at {@link
 * #FAR}. Both forms give the same bytes, and hold no state.
 *
 * <p>A <i>head</i> describes {@code ROWS} boxes in three tiles: their lowest bins, their highest,
 * and their middles.
 */
public interface Tables {
  Tables ACTIVE = Kernel.ACTIVE instanceof VectorKernel ? new VectorTables() : new PlainTables();

  int ROWS = Long.SIZE;
  int BINS = BlockLayout.LANES * Float.BYTES;
  int FAR = 255;

  /** The features between two chances to give up. */
  int STAGE = 8;

  /**
   * A point's tables, one for each step, in any order of its features. The steps are whole stages,
   * and those past the last feature have tables of zeros.
   */
  final class Query {
    public final int features;
    public final int stages;
    final byte[] tables;

    /** For each step: where its feature's column starts, and the point's own bin in four bytes. */
    final int[] steps;

    public Query(int features) {
      this.features = features;
      stages = Math.ceilDiv(features, STAGE);
      tables = new byte[stages * STAGE * BINS];
      steps = new int[2 * stages * STAGE];
    }

    public void set(int step, int feature, int bin) {
      steps[2 * step] = feature * ROWS;
      steps[2 * step + 1] = bin * 0x01010101;
    }
  }

  /** Where a bin's range is held, among those of all features. */
  static int place(int feature, int bin) {
    return feature * BINS + bin % Float.BYTES * BlockLayout.LANES + bin / Float.BYTES;
  }

  /**
   * Fills a query's tables with {@code (gap * scale)² + bias}, rounded to the nearest, where the
   * gap is from the point to a bin's range. The point's own bins get 0. The bias is 0 or -0.5.
   */
  void fill(
      Query query, float[] rows, int row, float[] lows, float[] highs, float scale, float bias);

  /**
   * Those of a head's marked boxes whose sum over the first stages is under the limit. A box counts
   * its nearest bin, which is the query's own, clamped.
   */
  long boxes(Query query, int stages, byte[] heads, int head, long marked, int limit);

  /** Writes the whole sum of each of a head's boxes, or its mean with that of the middle. */
  void rank(Query query, byte[] heads, int head, boolean middles, byte[] out, int at);

  /**
   * Adds one stage to the sums of some tiles' rows, which the first stage starts afresh.
   *
   * @param starts where each tile starts, after the base. Tile i has its sums from {@code i * ROWS}
   * @return those of the marked tiles that still have a sum under the limit
   */
  long add(
      Query query,
      int stage,
      byte[] tiles,
      int base,
      int[] starts,
      long marked,
      int limit,
      byte[] sums);

  /** A bit for each of the {@code ROWS} sums from {@code at} that is under the limit. */
  long under(byte[] sums, int at, int limit);

  /** How many of the first sums, a multiple of {@code ROWS}, are under the limit. */
  int countUnder(byte[] sums, int count, int limit);

  /**
   * The squared distance from a plain row to a row-major encoded one, as a sum of squared gaps. The
   * forms may round differently. The words need room for a whole vector.
   */
  float square(
      BlockLayout layout, int[] words, int at, float[] centers, int center, float[] rows, int row);
}
