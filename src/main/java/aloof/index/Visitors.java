package aloof.index;

import aloof.kernel.Kernel;
import aloof.kernel.Sieve;
import org.jspecify.annotations.Nullable;

/** The queries that are still scanning one cell, centered on it and packed for the kernel. */
final class Visitors {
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

  Visitors(Shape shape, Queries queries) {
    this.shape = shape;
    this.queries = queries;
    stride = shape.layout().stride();
    gap = shape.layout().newRows(1);
    numbers = new int[queries.count];
    centered = shape.layout().newRows(queries.count + Kernel.GROUP);
    norms = new float[queries.count + Kernel.GROUP];
    offsets = new double[queries.count];
    errors = new double[queries.count];
    radii = new double[queries.count];
  }

  void add(int cell, int query, double radius) {
    double[] anchor = shape.anchors()[cell];
    float[] centers = shape.tree().centers;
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
    radii[count] = radius;
    numbers[count++] = query;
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
