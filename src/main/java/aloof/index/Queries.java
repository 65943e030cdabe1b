package aloof.index;

import aloof.kernel.Kernel;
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
    rows = layout.newRows(count + Kernel.GROUP);
    pointErrors = new double[count];
    errors = new double[count];
  }

  static Queries of(Index index, List<double[]> points) {
    Queries queries = new Queries(index.layout, points.size());
    for (int q = 0; q < points.size(); q++) {
      queries.set(index.layout, q, index.shape.frame().precise(points.get(q)));
    }
    return queries;
  }

  private void set(Layout layout, int q, double[] point) {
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
    pointErrors[q] = Margins.precisePosition(length);
    errors[q] = Margins.position(length);
  }
}
