package aloof.index.search;

import aloof.index.build.Frame;
import aloof.index.build.Shape;
import aloof.kernel.BlockLayout;
import aloof.kernel.Kernel;
import aloof.kernel.Sieve;
import org.jspecify.annotations.Nullable;

/** The queries that are still scanning one cell, centered on it and packed for the kernel. */
final class CellQueries {
  int count;

  // For each visitor: its number, centered row, squared norm and norm.
  final int[] numbers;
  final float[] centered;
  final float[] norms;
  final double[] offsets;

  /** How far each may be from its record, as this cell sees it. */
  final double[] errors;

  /** A copy of each one's {@link Nearest#radius}, which spares a cache miss on every tile. */
  final double[] radii;

  private final Shape shape;
  private final Queries queries;
  private final int stride;
  private final float[] gap;

  private final Nearest[] nearest;
  private final double[] allRadii;
  private final BlockLayout layout;
  private final float twoGammas;

  CellQueries(Shape shape, Queries queries, Nearest[] nearest, double[] allRadii, int capacity) {
    this.allRadii = allRadii;
    this.nearest = nearest;
    layout = shape.layout();
    twoGammas = (float) (2 * shape.margins().gamma());
    this.shape = shape;
    this.queries = queries;
    stride = shape.layout().stride();
    gap = shape.layout().newRows(1);
    numbers = new int[capacity];
    centered = shape.layout().newRows(capacity + Kernel.GROUP);
    norms = new float[capacity + Kernel.GROUP];
    offsets = new double[capacity];
    errors = new double[capacity];
    radii = new double[capacity];
  }

  void add(int cell, int query) {
    double[] anchor = shape.anchors()[cell];
    float[] centers = shape.centers();
    if (anchor == null) {
      norms[count] =
          Kernel.ACTIVE.center(
              stride,
              queries.rows,
              query * stride,
              centers,
              cell * stride,
              centered,
              count * stride);
      errors[count] = queries.errors[query];
    } else {
      Frame.offset(queries.points[query], anchor, gap);
      norms[count] =
          Kernel.ACTIVE.center(
              stride, gap, 0, centers, shape.wildCell() * stride, centered, count * stride);
      errors[count] = queries.pointErrors[query];
    }
    offsets[count] = Math.sqrt(norms[count]);
    radii[count] = allRadii[query];
    numbers[count++] = query;
  }

  Nearest nearest(int v) {
    return nearest[numbers[v]];
  }

  /** Offers a row to a visitor's {@link #nearest}, whose lock the caller holds. */
  void offer(int v, Nearest best, int cell, Block block, int row, float square) {
    // (a + b)² ≤ 2 (a² + b²) spares a root.
    best.offer(
        block,
        row,
        square,
        twoGammas * (norms[v] + layout.norm(block.data, row)),
        (float) (errors[v] + shape.error(cell, block.data, row)));
  }

  /** Passes on a radius that offers have shrunk. The caller holds the lock. */
  void shrink(int v, Nearest best) {
    if (best.radius < radii[v]) {
      radii[v] = best.radius;
      allRadii[numbers[v]] = best.radius;
    }
  }

  /** Drops those that can't reach a row this near the center, from the sieve too if it has them. */
  void dismiss(double reach, @Nullable Sieve sieve) {
    for (int v = count - 1; v >= 0; v--) {
      if (!shape.margins().reaches(offsets[v], radii[v] + errors[v] + reach)) {
        count--;
        numbers[v] = numbers[count];
        norms[v] = norms[count];
        offsets[v] = offsets[count];
        errors[v] = errors[count];
        radii[v] = radii[count];
        System.arraycopy(centered, count * stride, centered, v * stride, stride);
        if (sieve != null) {
          sieve.moveQuery(count, v);
        }
      }
    }
  }
}
