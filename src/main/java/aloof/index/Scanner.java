package aloof.index;

import static aloof.kernel.Kernel.GROUP;
import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import aloof.kernel.Layout;
import org.jspecify.annotations.Nullable;

/**
 * Measures a batch of queries against one cell at a time, so that each block is fetched and decoded
 * once for all of them. For one thread.
 */
final class Scanner {
  /** Sees the computed squares from one query to one block, whatever the query's radius. */
  interface Watcher {
    /** Whether it wants anything from this block. */
    boolean watches(int cell, int block);

    void see(int cell, int block, int query, double offset, float[] squares, int at);
  }

  private static final int TILE_BLOCKS = 4;

  private final Index index;
  private final Layout layout;
  private final Margins margins;
  private final int stride;
  private final Queries queries;
  private final Nearest[] nearest;
  private final float[] tile;
  private final float[] out = new float[GROUP * TILE_BLOCKS * WIDTH];
  private final float[] limits = new float[GROUP];
  // For each query still visiting the cell: its number, centered row, squared norm and norm.
  private final int[] visitors;
  private final float[] centered;
  private final float[] norms;
  private final double[] offsets;
  private int visiting;

  /** The queries' errors as the cell being scanned sees them. */
  private double[] errors;

  private final float[] gap;

  /** Keeps the compiler from removing {@link #touch}. */
  int touched;

  Scanner(Index index, Queries queries, Nearest[] nearest) {
    this.index = index;
    this.queries = queries;
    this.nearest = nearest;
    layout = index.layout;
    margins = index.shape.margins();
    stride = layout.stride();
    tile = new float[TILE_BLOCKS * layout.tileFloats()];
    visitors = new int[queries.count];
    errors = queries.errors;
    gap = layout.newRows(1);
    centered = layout.newRows(queries.count + GROUP);
    norms = new float[queries.count + GROUP];
    offsets = new double[queries.count];
  }

  /**
   * Whether a record within {@code reach} of a center, {@code offset} away, can be in the query's
   * radius.
   */
  boolean reaches(int query, double offset, double error, double reach) {
    return offset * (1 - margins.gamma()) <= nearest[query].radius + error + reach;
  }

  /** Adds a query to the next {@link #scan} of this cell. */
  void admit(int cell, int query) {
    Shape shape = index.shape;
    double[] anchor = shape.anchors()[cell];
    if (anchor == null) {
      norms[visiting] =
          Kernel.ACTIVE.center(
              stride,
              queries.rows,
              query * stride,
              shape.tree().centers,
              cell * stride,
              centered,
              visiting * stride);
    } else {
      Frame.offset(queries.points[query], anchor, gap);
      norms[visiting] =
          Kernel.ACTIVE.center(
              stride,
              gap,
              0,
              shape.tree().centers,
              shape.wildCell() * stride,
              centered,
              visiting * stride);
    }
    errors = anchor == null ? queries.errors : queries.pointErrors;
    offsets[visiting] = Math.sqrt(norms[visiting]);
    visitors[visiting++] = query;
  }

  /**
   * Scans a cell from the outside in. Without a watcher, a query leaves once the blocks lie too
   * near the center to be within its radius, which for an outlier is mostly after the first.
   */
  void scan(int cell, @Nullable Watcher watcher) {
    Block[] blocks = index.cells[cell];
    for (int b = 0, count; b < blocks.length && visiting > 0; b += count) {
      if (watcher == null) {
        dismiss(blocks[b].reach());
      }
      count = Math.min(Math.clamp(b, 1, TILE_BLOCKS), blocks.length - b);
      step(cell, b, count, watcher);
    }
    visiting = 0;
  }

  /**
   * Scans a whole cell from the inside out. The inner rows tend to be the nearest, so a loose
   * radius shrinks at once and few rows are offered.
   */
  void scanOutward(int cell) {
    Block[] blocks = index.cells[cell];
    if (blocks.length > 0) {
      dismiss(blocks[0].reach());
    }
    for (int end = blocks.length, count; end > 0 && visiting > 0; end -= count) {
      count = Math.min(Math.clamp(blocks.length - end, 1, TILE_BLOCKS), end);
      step(cell, end - count, count, null);
    }
    visiting = 0;
  }

  private void step(int cell, int first, int count, @Nullable Watcher watcher) {
    touch(index.cells[cell], first, count);
    if (watcher != null || visiting > 2) {
      scanTile(cell, first, count, watcher);
      return;
    }
    for (int b = first; b < first + count; b++) {
      for (int v = 0; v < visiting; v++) {
        scanAlone(cell, index.cells[cell][b], v);
      }
    }
  }

  /**
   * Reads a word of each cache line. Java has no prefetch, and this tight loop has many misses in
   * flight at once, where the kernel's long loops have few.
   */
  private void touch(Block[] blocks, int first, int count) {
    int sum = 0;
    for (int b = first; b < first + count; b++) {
      int[] data = blocks[b].data();
      for (int at = 0; at < data.length; at += 16) {
        sum += data[at];
      }
    }
    touched += sum;
  }

  private void dismiss(double reach) {
    for (int v = visiting - 1; v >= 0; v--) {
      if (!reaches(visitors[v], offsets[v], errors[visitors[v]], reach)) {
        visiting--;
        visitors[v] = visitors[visiting];
        norms[v] = norms[visiting];
        offsets[v] = offsets[visiting];
        System.arraycopy(centered, visiting * stride, centered, v * stride, stride);
      }
    }
  }

  private void scanAlone(int cell, Block block, int v) {
    Kernel.ACTIVE.scanOne(layout, block.data(), centered, v * stride, norms[v], out);
    collect(cell, block, v, 0, limit(v, block.reach(), block.error()));
  }

  private void scanTile(int cell, int first, int count, @Nullable Watcher watcher) {
    Block[] blocks = index.cells[cell];
    double error = 0;
    int watched = 0;
    for (int b = 0; b < count; b++) {
      Block block = blocks[first + b];
      Kernel.ACTIVE.decode(layout, block.data(), block.live(), tile, b * layout.tileFloats());
      error = Math.max(error, block.error());
      watched |= watcher != null && watcher.watches(cell, first + b) ? 1 << b : 0;
    }
    double reach = blocks[first].reach();
    for (int v = 0; v < visiting; v += GROUP) {
      int members = Math.min(GROUP, visiting - v);
      for (int j = 0; j < GROUP; j++) {
        limits[j] = j < members ? limit(v + j, reach, error) : Float.NEGATIVE_INFINITY;
      }
      for (int hits = Kernel.ACTIVE.scan(stride, tile, count, centered, norms, v, limits, out);
          hits != 0;
          hits &= hits - 1) {
        int b = Integer.numberOfTrailingZeros(hits) / GROUP;
        int j = Integer.numberOfTrailingZeros(hits) % GROUP;
        collect(cell, blocks[first + b], v + j, (j * count + b) * WIDTH, limits[j]);
      }
      for (int bits = watched; watcher != null && bits != 0; bits &= bits - 1) {
        int b = Integer.numberOfTrailingZeros(bits);
        for (int j = 0; j < members; j++) {
          watcher.see(
              cell, first + b, visitors[v + j], offsets[v + j], out, (j * count + b) * WIDTH);
        }
      }
    }
  }

  /** A computed square at or over this belongs to a record beyond the radius. */
  private float limit(int v, double reach, double error) {
    double far = nearest[visitors[v]].radius + errors[visitors[v]] + error;
    return (float) ((far * far + margins.square(offsets[v], reach)) * (1 + 0x1p-22));
  }

  private void collect(int cell, Block block, int v, int at, float limit) {
    Nearest best = nearest[visitors[v]];
    double slack = errors[visitors[v]] + index.shape.error(cell, 0);
    float twoGammas = (float) (2 * margins.gamma());
    for (int rows = Kernel.ACTIVE.under(out, at, limit) & block.live();
        rows != 0;
        rows &= rows - 1) {
      int row = Integer.numberOfTrailingZeros(rows);
      float error = (float) (slack + margins.perScale() * layout.coarseness(block.data(), row));
      // (a + b)² ≤ 2 (a² + b²) spares a root.
      best.offer(
          block,
          row,
          out[at + row],
          twoGammas * (norms[v] + layout.norm(block.data(), row)),
          error);
    }
  }
}
