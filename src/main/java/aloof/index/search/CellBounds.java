package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;

import aloof.index.build.Frame;
import aloof.index.build.Margins;
import aloof.index.build.Threshold;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on scores from a record's own cell. Any k other records bound a score from above, and the
 * innermost ones are the best blind guess: in many dimensions, |p - x|² is about |p|² + |x|². A
 * cell's core is its innermost blocks that hold more than k rows. For one thread.
 */
final class CellBounds {
  /** Covers the rounding of a float32 sum of a few thousand squares. */
  private static final double SUM_MARGIN = 1.001;

  /** The squares from this share of a limit up to it mostly outnumber the rows found beyond k. */
  private static final float RIM = 0.975f;

  private final Index index;
  private final Selection selection;
  private final BlockLayout layout;
  private final int k;
  private final int stride;
  private final Cells cells;

  /** The same cells with only the neighbors. If they differ, so do their blocks' numbers. */
  private final Cells neighbors;

  private final Frame frame;

  /** The block whose rows are being bounded. */
  private final Block block;

  private final BlockQueue queue;
  private final BlockQueue coreQueue;
  private final float[] own;
  private final float[] centered;
  private final float[] norms = new float[GROUP];
  private final double[] errors = new double[GROUP];
  private final float[] noLimits = new float[GROUP];
  private final Pool pool;
  private float[] out = new float[WIDTH];

  CellBounds(Selection selection, int k) {
    this.selection = selection;
    index = selection.index;
    this.k = k;
    layout = index.layout;
    stride = layout.stride();
    cells = index.cells;
    neighbors = selection.neighbors.cells;
    frame = index.shape.frame();
    block = new Block(layout);
    queue = new BlockQueue(index);
    coreQueue = areAllNeighbors() ? queue : new BlockQueue(selection.neighbors);
    own = new float[layout.tileFloats()];
    centered = layout.newRows(GROUP);
    pool = new Pool(selection.neighbors);
  }

  private boolean areAllNeighbors() {
    return neighbors.equals(cells);
  }

  /** Whether a slot's row may be among its cell's neighbors from a block on. */
  private boolean mayBeAmong(int slot, int first) {
    return !areAllNeighbors() || slot / WIDTH >= first;
  }

  /** A bound for each whole block: through the center, the core is within the two reaches. */
  void byReach(int cell, Ranking into) {
    int core = neighbors.inner(cell, k + 1);
    for (int b = cells.first(cell); b < cells.end(cell); b++) {
      if (selection.rows(b) == 0) {
        continue;
      }
      into.add(
          core < 0
              ? Double.POSITIVE_INFINITY
              : frame.score(k, (double) cells.reach(b) + neighbors.reach(core)),
          b * WIDTH);
    }
  }

  /**
   * Bounds for the rows of some blocks from the core's moments, at one distance a row. If the
   * core's m rows have mean μ and mean squared norm s, their mean squared distance from p is |p -
   * μ|² + s - |μ|². The k nearest are on average no farther than all, and a mean is at most the
   * root mean square. If p is one of the m, the others' mean is m / (m - 1) times as large. The
   * same goes for their mean error.
   */
  void byMoments(int cell, long[] items, int from, int to, Ranking into) {
    boolean wild = cell == index.shape.wildCell();
    boolean gathered = !wild && isTooSmall(cell, k + 1);
    int core = wild || gathered ? -1 : neighbors.inner(cell, k + 1);
    coreQueue.add(core, core < 0 ? 0 : neighbors.end(cell) - core);
    for (int i = from; i < to; i++) {
      queue.add(Ranked.number(items[i]) / WIDTH, 1);
    }
    Moments moments = gathered ? gatheredMoments(cell) : core < 0 ? null : moments(cell, core);
    for (int i = from; i < to; i++) {
      int slot = Ranked.number(items[i]);
      queue.next(block);
      double doubt = 0;
      double factor = 1;
      if (moments != null) {
        Kernel.ACTIVE.scanOne(
            layout, block.data, block.live, centered, 0, moments.meanNorm(), out, 0);
        double span = (double) block.reach + moments.reach();
        doubt = (index.shape.margins().gamma() + WIDTH * 0x1p-24) * span * span;
        factor = mayBeAmong(slot, moments.first()) ? moments.rows() / (moments.rows() - 1.0) : 1;
      }
      for (int bits = selection.rows(slot / WIDTH); bits != 0; bits &= bits - 1) {
        int row = Integer.numberOfTrailingZeros(bits);
        double bound = Ranked.bound(items[i]);
        if (areAllNeighbors() && block.copies(row) > k) {
          bound = 0;
        } else if (moments != null) {
          bound =
              Math.min(
                  bound,
                  score(
                      (out[row] + doubt) * factor,
                      index.shape.error(cell, block.data, row) + moments.error() * factor));
        }
        into.add(bound, slot + row);
      }
    }
  }

  /** Whether many neighbors are wanted, and the inner half of a cell lacks this many rows. */
  private boolean isTooSmall(int cell, int rows) {
    return k > Pool.LOAN && neighbors.inner(cell, 2 * rows) < 0;
  }

  /** {@code first} is the outermost of the cell's own blocks in the core. */
  private record Moments(int rows, float meanNorm, double error, int first, double reach) {}

  private Moments moments(int cell, int core) {
    double[] sums = new double[stride + 1];
    int rows = 0;
    double errors = 0;
    for (int b = core; b < neighbors.end(cell); b++) {
      coreQueue.next(block);
      Kernel.ACTIVE.decode(layout, block.data, block.live, own, 0);
      addUp(own, 0, sums);
      for (int bits = block.live; bits != 0; bits &= bits - 1) {
        errors += index.shape.error(cell, block.data, Integer.numberOfTrailingZeros(bits));
        rows++;
      }
    }
    return new Moments(rows, center(sums, rows), errors / rows, core, neighbors.reach(core));
  }

  /** Of a core from several cells. Null if those have too few rows. */
  private @Nullable Moments gatheredMoments(int cell) {
    pool.gather(cell, k + 1);
    if (pool.rows <= k) {
      return null;
    }
    double[] sums = new double[stride + 1];
    double coarse = 0;
    for (int b = 0, at = 0; b < pool.blocks; b++, at += layout.tileFloats()) {
      addUp(pool.tile, at, sums);
      coarse += sumLive(pool.tile, at, pool.coarseness, b * WIDTH);
    }
    double error =
        index.shape.error(cell, Margins.up(coarse * SUM_MARGIN / pool.rows)) + pool.slack;
    return new Moments(pool.rows, center(sums, pool.rows), error, pool.first, pool.reach);
  }

  /**
   * A block is summed in float32, which adds at most {@code WIDTH} roundings to a square's terms.
   */
  private void addUp(float[] tile, int at, double[] sums) {
    for (int f = 0; f <= stride; f++) {
      sums[f] += sumLive(tile, at, tile, at + f * WIDTH);
    }
  }

  /** Dead rows have infinite norms. */
  private float sumLive(float[] tile, int at, float[] terms, int from) {
    return Kernel.ACTIVE.sumUnder(
        tile, at + stride * WIDTH, WIDTH, Float.POSITIVE_INFINITY, terms, from);
  }

  /** Leaves the core's mean in {@code centered}, as a query, and returns its mean squared norm. */
  private float center(double[] sums, int rows) {
    for (int f = 0; f < stride; f++) {
      centered[f] = (float) (-2 * sums[f] / rows);
    }
    return (float) (sums[stride] / rows);
  }

  /**
   * Bounds from the nearest of a {@link Pool}'s rows. If c of them lie within some radius, p aside,
   * and c is at least k, the score is at most k times their root mean square distance and mean
   * error.
   */
  void byPool(int cell, int rows, int lenders, long[] items, int from, int to, Ranking into) {
    int gathered = lenders == 0 ? 2 * k : 6 * k;
    if (isTooSmall(cell, gathered)) {
      pool.gather(cell, gathered);
    } else {
      pool.fill(cell, rows);
      // Fetching a lender's rows costs about what it saves one record.
      pool.borrow(cell, Math.min(lenders, to - from));
    }
    int count = pool.blocks;
    if (out.length < GROUP * count * WIDTH) {
      out = new float[GROUP * pool.coarseness.length];
    }
    int decoded = -1;
    for (int i = from; i < to; i += GROUP) {
      int members = Math.min(GROUP, to - i);
      for (int j = 0; j < members; j++) {
        decoded = query(cell, Ranked.number(items[i + j]), decoded, j);
      }
      Kernel.ACTIVE.scan(stride, pool.tile, count, centered, norms, 0, noLimits, out);
      for (int j = 0; j < members; j++) {
        into.add(
            fromSquares(cell, items[i + j], errors[j], j * count * WIDTH, count * WIDTH),
            Ranked.number(items[i + j]));
      }
    }
  }

  /** Makes a row query {@code j}, and returns the number of the block that is now decoded. */
  private int query(int cell, int slot, int decoded, int j) {
    if (slot / WIDTH != decoded) {
      cells.load(slot / WIDTH, block);
      Kernel.ACTIVE.decode(layout, block.data, -1, own, 0);
    }
    int row = slot % WIDTH;
    for (int f = 0; f < stride; f++) {
      centered[j * stride + f] = -2 * own[f * WIDTH + row];
    }
    norms[j] = own[stride * WIDTH + row];
    errors[j] = index.shape.error(cell, block.data, row);
    return slot / WIDTH;
  }

  private double fromSquares(int cell, long item, double ownError, int at, int count) {
    int slot = Ranked.number(item);
    double ownReach = cells.reach(slot / WIDTH);
    double reach = pool.reach;
    int self = mayBeAmong(slot, pool.first) ? 1 : 0;
    double guess = Math.min(Ranked.bound(item) * frame.unit / k, ownReach + reach);
    float limit = Threshold.find(out, at, count, k + self, (float) (guess * guess));
    int others = Kernel.ACTIVE.countUnder(out, at, count, limit) - self;
    if (others < k || cell == index.shape.wildCell()) {
      return Ranked.bound(item);
    }
    // Each computed square plus its doubt is at least zero, p's own too, so keeping that one is
    // safe.
    double doubt = index.shape.margins().square(ownReach, reach) * SUM_MARGIN;
    double sum =
        (Kernel.ACTIVE.sumUnder(out, at, count, limit, out, at) + doubt * (others + self))
            * SUM_MARGIN;
    // Rows beyond k can be left out. Those in the rim each take at least its square with them.
    float rim = Math.min(limit * RIM, Float.MAX_VALUE);
    int inRim = others + self - Kernel.ACTIVE.countUnder(out, at, count, rim);
    int kept = Math.max(k, others - inRim);
    sum -= (double) (others - kept) * rim;
    float coarse = Kernel.ACTIVE.sumUnder(out, at, count, limit, pool.coarseness, 0);
    double error = index.shape.error(cell, Margins.up(coarse * SUM_MARGIN / kept)) + pool.slack;
    return Math.min(Ranked.bound(item), score(sum / kept, ownError + error));
  }

  /** The bound from a mean square between decoded positions, in the records' own units. */
  private double score(double meanSquare, double errors) {
    return frame.score(k, Math.sqrt(Math.max(0, meanSquare)) + errors);
  }
}
