package aloof.solve.region;

import java.util.Arrays;
import java.util.List;

/** The middle of a tight group. No bound rests on where it lies. */
public final class Mean {
  private Mean() {}

  /** Of at least one point. */
  public static double[] of(List<double[]> points) {
    double[] mean = new double[points.getFirst().length];
    for (double[] point : points) {
      Arrays.setAll(mean, f -> mean[f] + point[f] / points.size());
    }
    return mean;
  }
}
