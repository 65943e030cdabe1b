package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;

import aloof.index.build.Margins;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.kernel.Sieve;
import org.jspecify.annotations.Nullable;

/**
 * Measures a batch of queries against one cell at a time, so that each block is fetched and decoded
 * once for all of them. Every square that it reports is a float32 one. Where few rows are within
 * the radii, a {@link Sieve} first picks out those worth measuring. For one thread.
 */
final class Scanner {
  /** Sees the computed squares from one query to one block, whatever the query's radius. */
  interface Watcher {
    /** Whether it wants anything from this block. */
    boolean watches(int block);

    void see(int block, int query, double offset, float[] squares, int at);
  }

  private static final int TILE_BLOCKS = 4;

  /** Decoding a tile doesn't pay for fewer queries. */
  static final int TILE_VISITORS = 3;

  /** The sieve pays while {@link #busy} is under this. */
  private static final double QUIET = 0.4;

  private final Cells cells;
  private final BlockLayout layout;
  private final Margins margins;
  private final int stride;
  private final Queries queries;
  private final double[] radii;
  private final StretchProbe harvester;
  private final CellQueries visitors;
  private final Sieve sieve;

  /** The blocks of the present step. */
  private final Block[] blocks;

  private final float[] tile;
  private final float[] out = new float[GROUP * TILE_BLOCKS * WIDTH];
  private final float[] limits = new float[GROUP];

  /** Whether the sieve holds the visitors. */
  private boolean rounded;

  /** The share of recent pairs of a block and a visitor that had a row worth measuring. */
  private double busy = 1;

  /** Whether most visitors stayed to the end of the last cell. */
  private boolean staying;

  /** Whether the scan is for upper bounds only, so that no row needs the benefit of the doubt. */
  private boolean probing;

  /** Keeps the compiler from removing {@link Block#touch}. */
  int touched;

  Scanner(Index index, Queries queries, Nearest[] nearest) {
    this(index, queries, nearest, Nearest.radii(nearest), queries.count);
  }

  /**
   * For at most this many visitors at once. Other scanners may share the {@code nearest} and their
   * {@link Nearest#radii}.
   */
  Scanner(Index index, Queries queries, Nearest[] nearest, double[] radii, int capacity) {
    this.queries = queries;
    cells = index.cells;
    this.radii = radii;
    layout = index.layout;
    margins = index.shape.margins();
    stride = layout.stride();
    tile = new float[TILE_BLOCKS * layout.tileFloats()];
    blocks = Block.array(layout, Math.max(Math.max(TILE_BLOCKS, Sieve.BLOCKS), Stretches.BLOCKS));
    visitors = new CellQueries(index.shape, queries, nearest, radii, capacity);
    harvester = new StretchProbe(layout, visitors);
    sieve = new Sieve(layout, capacity);
  }

  /**
   * Whether a record within {@code reach} of a center, {@code offset} away, can be in the query's
   * radius.
   */
  boolean reaches(int query, double offset, double error, double reach) {
    return margins.reaches(offset, radii[query] + error + reach);
  }

  /** Fetches a query that will soon be admitted. See {@link Block#touch}. */
  void expect(int query) {
    float sum = (float) (radii[query] + queries.errors[query]);
    for (int f = 0; f < stride + 15; f += 16) {
      sum += queries.rows[query * stride + Math.min(f, stride - 1)];
    }
    touched += Float.floatToRawIntBits(sum);
  }

  /** Adds a query to the next {@link #scan} of this cell. */
  void admit(int cell, int query) {
    visitors.add(cell, query);
  }

  /**
   * Scans a cell from the outside in. Without a watcher, a query leaves once the blocks lie too
   * near the center to be within its radius, which for an outlier is mostly after the first.
   */
  void scan(int cell, @Nullable Watcher watcher) {
    int first = cells.first(cell);
    int size = cells.end(cell) - first;
    probing = false;
    int admitted = visitors.count;
    for (int b = 0, count; b < size && visitors.count > 0; b += count) {
      if (watcher == null) {
        visitors.dismiss(cells.reach(first + b), rounded ? sieve : null);
      }
      // Steps start small, and in float32, since visitors that leave do so fastest at first.
      boolean sifting = watcher == null && (staying || b >= 2) && worthSifting();
      int most = sifting ? Sieve.BLOCKS : TILE_BLOCKS;
      count = Math.min(sifting && staying ? most : Math.clamp(b, 1, most), size - b);
      step(cell, first + b, count, sifting, watcher);
    }
    staying = 2 * visitors.count > admitted;
    leave();
  }

  /**
   * Scans a stretch for upper bounds only: it may pass over a row at the very edge of the radius.
   */
  void probe(int cell, int from, int to) {
    probing = true;
    visitors.dismiss(cells.reach(from), null);
    if (worthSifting()) {
      for (int b = from; b < to; b += Sieve.BLOCKS) {
        step(cell, b, Math.min(Sieve.BLOCKS, to - b), true, null);
      }
    } else if (visitors.count > 0) {
      touched += cells.load(from, to - from, blocks);
      observe(harvester.harvest(cell, blocks, to - from), to - from);
    }
    leave();
  }

  private void leave() {
    visitors.count = 0;
    rounded = false;
  }

  private boolean worthSifting() {
    return busy < QUIET
        && visitors.count >= TILE_VISITORS
        && layout.features() <= Sieve.MAX_FEATURES;
  }

  private void step(int cell, int first, int count, boolean sifting, @Nullable Watcher watcher) {
    if (visitors.count == 0) {
      return;
    }
    touched += cells.load(first, count, blocks);
    if (watcher == null && visitors.count < TILE_VISITORS) {
      scanAlone(cell, count);
      return;
    }
    observe(sifting ? sift(cell, count) : scanTile(cell, first, count, watcher), count);
  }

  private void observe(int found, int count) {
    // A small step says little, so the past counts as 64 more pairs.
    busy = (64 * busy + found) / (64 + count * visitors.count);
  }

  private void scanAlone(int cell, int count) {
    for (int b = 0; b < count; b++) {
      Block block = blocks[b];
      for (int v = 0; v < visitors.count; v++) {
        measure(cell, block, block.live, v, limit(v, block.reach, block.error));
      }
    }
  }

  /** Returns how many pairs of a block and a visitor had a row to offer. */
  private int scanTile(int cell, int first, int count, @Nullable Watcher watcher) {
    double error = 0;
    int watched = 0;
    for (int b = 0; b < count; b++) {
      Block block = blocks[b];
      Kernel.ACTIVE.decode(layout, block.data, block.live, tile, b * layout.tileFloats());
      error = Math.max(error, block.error);
      watched |= watcher != null && watcher.watches(first + b) ? 1 << b : 0;
    }
    double reach = blocks[0].reach;
    int found = 0;
    for (int v = 0; v < visitors.count; v += GROUP) {
      int members = Math.min(GROUP, visitors.count - v);
      for (int j = 0; j < GROUP; j++) {
        limits[j] = j < members ? limit(v + j, reach, error) : Float.NEGATIVE_INFINITY;
      }
      int hits =
          Kernel.ACTIVE.scan(
              stride, tile, count, visitors.centered, visitors.norms, v, limits, out);
      found += Integer.bitCount(hits);
      for (; hits != 0; hits &= hits - 1) {
        int b = Integer.numberOfTrailingZeros(hits) / GROUP;
        int j = Integer.numberOfTrailingZeros(hits) % GROUP;
        int at = (j * count + b) * WIDTH;
        collect(cell, blocks[b], v + j, at, Kernel.ACTIVE.under(out, at, limits[j]));
      }
      for (int bits = watched; watcher != null && bits != 0; bits &= bits - 1) {
        int b = Integer.numberOfTrailingZeros(bits);
        for (int j = 0; j < members; j++) {
          watcher.see(
              first + b,
              visitors.numbers[v + j],
              visitors.offsets[v + j],
              out,
              (j * count + b) * WIDTH);
        }
      }
    }
    return found;
  }

  /** Returns how many pairs of a block and a visitor had a row that passed the sieve. */
  private int sift(int cell, int count) {
    double error = 0;
    float least = Float.POSITIVE_INFINITY;
    float most = 0;
    for (int b = 0; b < count; b++) {
      error = Math.max(error, blocks[b].error);
      least = Math.min(least, blocks[b].leastNorm());
      most = Math.max(most, blocks[b].mostNorm());
    }
    if (!rounded) {
      sieve.setQueries(visitors.centered, visitors.offsets, visitors.count);
      rounded = true;
    }
    sieve.startTile(least, most);
    for (int b = 0; b < count; b++) {
      sieve.addBlock(blocks[b].data);
    }
    double reach = blocks[0].reach;
    int found = 0;
    for (int v = 0; v < visitors.count; v += GROUP) {
      int members = Math.min(GROUP, visitors.count - v);
      for (int j = 0; j < members; j++) {
        limits[j] = limit(v + j, reach, error);
        sieve.limit(v + j, (double) limits[j] - visitors.norms[v + j], !probing);
      }
      long hits = sieve.sift(v, members);
      found += Long.bitCount(hits);
      for (; hits != 0; hits &= hits - 1) {
        int hit = Long.numberOfTrailingZeros(hits);
        int j = hit % GROUP;
        measure(cell, blocks[hit / GROUP], sieve.halves(hit), v + j, limits[j]);
      }
    }
    return found;
  }

  private void measure(int cell, Block block, int rows, int v, float limit) {
    Kernel.ACTIVE.scanOne(
        layout, block.data, rows, visitors.centered, v * stride, visitors.norms[v], out, 0);
    collect(cell, block, v, 0, rows & Kernel.ACTIVE.under(out, 0, limit));
  }

  /**
   * A computed square at or over this belongs to a record beyond the radius or, in a probe, to one
   * whose upper bound is.
   */
  private float limit(int v, double reach, double error) {
    if (probing) {
      return (float) (visitors.radii[v] * visitors.radii[v]);
    }
    double far = visitors.radii[v] + visitors.errors[v] + error;
    return (float) ((far * far + margins.square(visitors.offsets[v], reach)) * (1 + 0x1p-22));
  }

  /** Offers the live ones of some rows, whose squares are in {@code out} from {@code at}. */
  private void collect(int cell, Block block, int v, int at, int rows) {
    if (rows == 0) {
      return;
    }
    Nearest best = visitors.nearest(v);
    synchronized (best) {
      for (int bits = rows & block.live; bits != 0; bits &= bits - 1) {
        int row = Integer.numberOfTrailingZeros(bits);
        visitors.offer(v, best, cell, block, row, out[at + row]);
      }
      visitors.shrink(v, best);
    }
  }
}
