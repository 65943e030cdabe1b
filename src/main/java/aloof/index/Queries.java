package aloof.index;

import aloof.kernel.Layout;
import java.util.Arrays;
import java.util.List;

/** A batch of points to search for, placed in an index's frame. */
final class Queries {
  final int count;
  final float[] rows;

  /** How far each row may be from the point that it stands for. */
  final double[] errors;

  Queries(Layout layout, int count) {
    this.count = count;
    rows = layout.newRows(count);
    errors = new double[count];
  }

  /** Records of the index itself, as it has encoded them, which spares reading them. */
  static Queries decoded(Index index, int[] slots) {
    Layout layout = index.layout;
    int stride = layout.stride();
    Queries queries = new Queries(layout, slots.length);
    for (int q = 0; q < slots.length; q++) {
      int cell = index.cellOf(slots[q]);
      int[] block = index.blockOf(slots[q]).data();
      int row = slots[q] % Layout.WIDTH;
      for (int f = 0; f < stride; f++) {
        queries.rows[q * stride + f] =
            index.shape.tree().centers[cell * stride + f] + layout.offset(block, row, f);
      }
      queries.errors[q] =
          index.shape.error(cell, layout.scale(block, row))
              + Margins.position(layout.length(queries.rows, q));
    }
    return queries;
  }

  static Queries of(Index index, List<double[]> points) {
    Queries queries = new Queries(index.layout, points.size());
    int stride = index.layout.stride();
    for (int q = 0; q < points.size(); q++) {
      index.shape.frame().place(points.get(q), queries.rows, q * stride);
      double length = index.layout.length(queries.rows, q);
      queries.errors[q] =
          length < Margins.WILD ? Margins.position(length) : Double.POSITIVE_INFINITY;
      if (!(length < Margins.WILD)) {
        Arrays.fill(queries.rows, q * stride, (q + 1) * stride, 0);
      }
    }
    return queries;
  }
}
