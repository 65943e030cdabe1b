package aloof.kernel;

/** The plain twin of {@link VectorTables}. */
final class PlainTables implements Tables {
  @Override
  public void fill(
      Query query, float[] rows, int row, float[] lows, float[] highs, float scale, float bias) {
    for (int step = 0; step < query.features; step++) {
      int feature = query.steps[2 * step] / ROWS;
      float value = rows[row + feature];
      for (int bin = 0; bin < BINS; bin++) {
        int place = Tables.place(feature, bin);
        float gap = Math.max(0, Math.max(lows[place] - value, value - highs[place])) * scale;
        query.tables[step * BINS + bin] = (byte) Math.min(FAR, Math.rint(gap * gap + bias));
      }
      query.tables[step * BINS + own(query, step)] = 0;
    }
  }

  private static int own(Query query, int step) {
    return query.steps[2 * step + 1] & FAR;
  }

  private static int entry(Query query, int step, int bin) {
    return query.tables[step * BINS + bin] & FAR;
  }

  private static int boxSum(Query query, int stages, byte[] heads, int box) {
    int sum = 0;
    for (int step = 0; step < stages * STAGE; step++) {
      int low = box + query.steps[2 * step];
      int high = low + query.features * ROWS;
      sum += entry(query, step, Math.min(Math.max(own(query, step), heads[low]), heads[high]));
    }
    return Math.min(FAR, sum);
  }

  private static int rowSum(Query query, int from, int to, byte[] tiles, int row) {
    int sum = 0;
    for (int step = from * STAGE; step < to * STAGE; step++) {
      sum += entry(query, step, tiles[row + query.steps[2 * step]]);
    }
    return Math.min(FAR, sum);
  }

  @Override
  public long boxes(Query query, int stages, byte[] heads, int head, long marked, int limit) {
    long near = 0;
    for (long bits = marked; bits != 0; bits &= bits - 1) {
      int box = Long.numberOfTrailingZeros(bits);
      near |= boxSum(query, stages, heads, head + box) < limit ? 1L << box : 0;
    }
    return near;
  }

  @Override
  public void rank(Query query, byte[] heads, int head, boolean middles, byte[] out, int at) {
    for (int box = 0; box < ROWS; box++) {
      int sum = boxSum(query, query.stages, heads, head + box);
      if (middles) {
        int middle = head + 2 * query.features * ROWS + box;
        sum = sum / 2 + rowSum(query, 0, query.stages, heads, middle) / 2 + 1;
      }
      out[at + box] = (byte) sum;
    }
  }

  @Override
  public long add(
      Query query,
      int stage,
      byte[] tiles,
      int base,
      int[] starts,
      long marked,
      int limit,
      byte[] sums) {
    long near = 0;
    for (long bits = marked; bits != 0; bits &= bits - 1) {
      int tile = Long.numberOfTrailingZeros(bits);
      for (int row = 0; row < ROWS; row++) {
        int before = stage == 0 ? 0 : sums[tile * ROWS + row] & FAR;
        int sum = before + rowSum(query, stage, stage + 1, tiles, base + starts[tile] + row);
        sums[tile * ROWS + row] = (byte) Math.min(FAR, sum);
      }
      near |= under(sums, tile * ROWS, limit) != 0 ? 1L << tile : 0;
    }
    return near;
  }

  @Override
  public long under(byte[] sums, int at, int limit) {
    long bits = 0;
    for (int row = 0; row < ROWS; row++) {
      bits |= (sums[at + row] & FAR) < limit ? 1L << row : 0;
    }
    return bits;
  }

  @Override
  public int countUnder(byte[] sums, int count, int limit) {
    int found = 0;
    for (int at = 0; at < count; at += ROWS) {
      found += Long.bitCount(under(sums, at, limit));
    }
    return found;
  }

  @Override
  public float square(
      BlockLayout layout, int[] words, int at, float[] centers, int center, float[] rows, int row) {
    float scale = BlockLayout.scale(words[at + layout.scaleField()]);
    float sum = 0;
    for (int f = 0; f < layout.stride(); f++) {
      byte code = (byte) (words[at + f % layout.words()] >> (8 * (f / layout.words())));
      float gap = (centers[center + f] - rows[row + f]) + code * scale;
      sum += gap * gap;
    }
    return sum;
  }
}
