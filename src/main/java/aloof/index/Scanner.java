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

  Scanner(Index index, Queries queries, Nearest[] nearest) {
    this.index = index;
    this.queries = queries;
    this.nearest = nearest;
    layout = index.layout;
    margins = index.shape.margins();
    stride = layout.stride();
    tile = new float[TILE_BLOCKS * layout.tileFloats()];
    visitors = new int[queries.count];
    centered = layout.newRows(queries.count + GROUP);
    norms = new float[queries.count + GROUP];
    offsets = new double[queries.count];
  }

  /**
   * Whether a record within {@code reach} of a center, {@code offset} away, can be in the query's
   * radius.
   */
  boolean reaches(int query, double offset, double reach) {
    return offset * (1 - margins.gamma()) <= nearest[query].radius + queries.errors[query] + reach;
  }

  /** Adds a query to the next {@link #scan} of this cell. */
  void admit(int cell, int query) {
    norms[visiting] =
        Kernel.ACTIVE.center(
            stride,
            queries.rows,
            query * stride,
            index.shape.tree().centers,
            cell * stride,
            centered,
            visiting * stride);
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
      if (watcher == null && visiting <= 2) {
        count = 1;
        for (int v = 0; v < visiting; v++) {
          scanAlone(cell, blocks[b], v);
        }
      } else {
        count = Math.min(Math.clamp(b, 1, TILE_BLOCKS), blocks.length - b);
        scanTile(cell, b, count, watcher);
      }
    }
    visiting = 0;
  }

  private void dismiss(double reach) {
    for (int v = visiting - 1; v >= 0; v--) {
      if (!reaches(visitors[v], offsets[v], reach)) {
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
    double far = nearest[visitors[v]].radius + queries.errors[visitors[v]] + error;
    return (float) ((far * far + margins.square(offsets[v], reach)) * (1 + 0x1p-22));
  }

  private void collect(int cell, Block block, int v, int at, float limit) {
    Nearest best = nearest[visitors[v]];
    for (int rows = Kernel.ACTIVE.under(out, at, limit) & block.live();
        rows != 0;
        rows &= rows - 1) {
      int row = Integer.numberOfTrailingZeros(rows);
      double square = out[at + row];
      double error =
          queries.errors[visitors[v]] + index.shape.error(cell, layout.scale(block.data(), row));
      // (a + b)² ≤ 2 (a² + b²) spares a root.
      double doubt = 2 * margins.gamma() * ((double) norms[v] + layout.norm(block.data(), row));
      double far = best.radius + error;
      if (square - doubt <= far * far) {
        best.offer(
            block,
            row,
            Math.sqrt(Math.max(0, square - doubt)) - error,
            Math.sqrt(Math.max(0, square + doubt)) + error);
      }
    }
  }
}
