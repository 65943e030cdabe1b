package aloof.index.search;

import static aloof.kernel.Tables.ROWS;

import aloof.index.build.Boxes;
import aloof.index.build.Shape;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.kernel.Tables;

/**
 * Sums up to {@code ROWS} tiles for a query, and measures the rows that pass. For one thread.
 *
 * <p>Their squares are sums of squared gaps. Centering the query moves it by at most u (|x| +
 * distance), which a row's error and gamma have to spare: see {@link aloof.index.build.Margins}.
 */
final class FringeScanner {
  /** See {@link Work}. */
  long work;

  /** Keeps the compiler from removing the fetches. */
  int touched;

  final byte[] sums = new byte[ROWS * ROWS];

  private final Split split;
  private final Queries queries;
  private final BlockLayout layout;
  private final float twoGammas;
  private final int tileBytes;
  private final float[] gap;

  /** The tiles to sum are this one plus each of the others. At first those are a group's. */
  int base;

  private final int[] tiles = new int[ROWS];
  private final int[] starts = new int[ROWS];
  private final int[] rows = new int[ROWS * ROWS];

  FringeScanner(Split split, Queries queries) {
    this.split = split;
    this.queries = queries;
    layout = split.core.layout;
    twoGammas = (float) (2 * split.core.shape.margins().gamma());
    gap = layout.newRows(1);
    tileBytes = ROWS * layout.features();
    for (int place = 0; place < ROWS; place++) {
      set(place, place);
    }
  }

  /** A bit for each of the first things, of which there is at least one. */
  static long first(int count) {
    return -1L >>> (ROWS - Math.min(ROWS, count));
  }

  void set(int place, int tile) {
    tiles[place] = tile;
    starts[place] = tile * tileBytes;
  }

  /** Returns those of the marked places whose tiles have a whole sum under the limit. */
  long sum(FringeQuery query, Boxes part, long marked, int limit) {
    long near = marked;
    for (int stage = 0; stage < query.tables.stages && near != 0; stage++) {
      work += (long) Work.STAGE * Long.bitCount(near);
      near =
          Tables.ACTIVE.add(
              query.tables, stage, part.tiles, base * tileBytes, starts, near, limit, sums);
    }
    return near;
  }

  /** Offers the rows of those tiles whose sums are under the limit. */
  void offer(FringeQuery query, Boxes part, long near, int limit, Nearest best) {
    int count = 0;
    for (long places = near; places != 0; places &= places - 1) {
      int place = Long.numberOfTrailingZeros(places);
      int start = (base + tiles[place]) * ROWS;
      long bits = Tables.ACTIVE.under(sums, place * ROWS, limit) & first(part.rows - start);
      for (; bits != 0; bits &= bits - 1) {
        rows[count++] = (start + Long.numberOfTrailingZeros(bits)) * layout.fields();
      }
    }
    // Java has no prefetch, and this has many misses in flight at once.
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += part.fields[rows[i]] + part.fields[rows[i] + layout.refField()];
    }
    touched += sum;
    for (int i = 0; i < count; i++) {
      measure(query.number, part, rows[i], best);
    }
    work += (long) Work.OFFER * count;
  }

  private void measure(int query, Boxes part, int at, Nearest best) {
    Shape shape = part.shape;
    int stride = layout.stride();
    int cell = part.fields[at + layout.normField()];
    float square;
    double moved;
    if (cell < 0) {
      square =
          Kernel.ACTIVE.center(
              stride, queries.rows, query * stride, part.plain, ~cell * stride, gap, 0);
      moved = Slots.rounding(split.fringe.radius);
    } else {
      square =
          Tables.ACTIVE.square(
              layout,
              part.fields,
              at,
              shape.centers(),
              cell * stride,
              queries.rows,
              query * stride);
      moved = shape.error(cell, BlockLayout.coarseness(part.fields[at + layout.scaleField()]));
    }
    float error = (float) (queries.errors[query] + moved);
    int ref = part.fields[at + layout.refField()];
    double far = best.radius + error;
    if (square <= far * far * (1 + 2 * twoGammas) && split.live.has(ref)) {
      best.offer(ref, square, twoGammas * square, error);
    }
  }
}
