package aloof.index;

import aloof.kernel.Layout;
import java.util.Arrays;
import java.util.List;

/** A batch of points to search for, placed in an index's frame. */
final class Queries {
  final int count;

  /** In float64, for the cells that have an anchor. */
  final double[][] points;

  final float[] rows;
  // How far each point and each row may be from the record that it stands for.
  final double[] pointErrors;
  final double[] errors;

  private Queries(Layout layout, int count) {
    this.count = count;
    points = new double[count][];
    rows = layout.newRows(count);
    pointErrors = new double[count];
    errors = new double[count];
  }

  static Queries of(Index index, List<double[]> points) {
    Queries queries = new Queries(index.layout, points.size());
    for (int q = 0; q < points.size(); q++) {
      queries.set(index.layout, q, index.shape.frame().precise(points.get(q)), 0);
    }
    return queries;
  }

  /** Records of the index itself, as it has encoded them, which spares reading them. */
  static Queries decoded(Index index, int[] slots) {
    Layout layout = index.layout;
    Queries queries = new Queries(layout, slots.length);
    for (int q = 0; q < slots.length; q++) {
      int cell = index.cellOf(slots[q]);
      int[] block = index.blockOf(slots[q]).data();
      int row = slots[q] % Layout.WIDTH;
      double[] anchor = index.shape.anchors()[cell];
      double[] point = new double[layout.features()];
      for (int f = 0; f < point.length; f++) {
        point[f] =
            (anchor == null ? index.shape.tree().centers[cell * layout.stride() + f] : anchor[f])
                + (double) layout.offset(block, row, f);
      }
      queries.set(layout, q, point, index.shape.error(cell, layout.scale(block, row)));
    }
    return queries;
  }

  private void set(Layout layout, int q, double[] point, double error) {
    int at = q * layout.stride();
    for (int f = 0; f < point.length; f++) {
      rows[at + f] = (float) point[f];
    }
    double length = layout.length(rows, q);
    if (!(length < Margins.WILD)) {
      length = Double.POSITIVE_INFINITY;
      Arrays.fill(rows, at, at + point.length, 0);
      Arrays.fill(point, 0);
    }
    points[q] = point;
    pointErrors[q] = error + Margins.precisePosition(length);
    errors[q] = error + Margins.position(length);
  }
}
