package aloof.solve.region;

import aloof.kernel.ExactPoints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Divides the feature space among a bank's regions by the nearest center, so that the members of a
 * tight group meet although hashing has spread them over all nodes. No map can change a list.
 */
public final class RegionMap {
  /** Records to train on, for each region. */
  public static final int SAMPLE = 48;

  private static final int ITERATIONS = 4;

  private final ExactPoints centers = new ExactPoints();

  public RegionMap(List<double[]> centers) {
    centers.forEach(this.centers::add);
  }

  public int regionOf(double[] point) {
    int[] region = {0};
    double[] least = {Double.POSITIVE_INFINITY};
    centers.within(
        point,
        0,
        Double.POSITIVE_INFINITY,
        (center, square) -> {
          if (square < least[0]) {
            least[0] = square;
            region[0] = center;
          }
        });
    return region[0];
  }

  /** Centers by k-means, from a sample that isn't empty. */
  public static List<double[]> train(List<double[]> sample, int regions) {
    List<double[]> centers =
        IntStream.range(0, regions).mapToObj(r -> sample.get(r * sample.size() / regions)).toList();
    for (int i = 0; i < ITERATIONS; i++) {
      Map<Integer, List<double[]>> members =
          sample.stream().collect(Collectors.groupingBy(new RegionMap(centers)::regionOf));
      List<double[]> old = centers;
      centers =
          IntStream.range(0, regions)
              .mapToObj(r -> mean(members.getOrDefault(r, List.of(old.get(r)))))
              .toList();
    }
    return centers;
  }

  private static double[] mean(List<double[]> points) {
    double[] mean = new double[points.getFirst().length];
    for (double[] point : points) {
      Arrays.setAll(mean, f -> mean[f] + point[f] / points.size());
    }
    return mean;
  }
}
