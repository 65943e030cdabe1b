package aloof.solve.region;

import aloof.model.Score;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Divides the feature space among a bank's regions by a tree of planes, so that the members of a
 * tight group meet although hashing has spread them over all nodes. Each plane parts a sample in
 * proportion to the regions on its sides, since a pass waits for the fullest region. No map can
 * change a list.
 */
public final class RegionMap {
  /** Records to train on, for each region. */
  public static final int SAMPLE = 256;

  /**
   * A region is this many scattered parts, since the sample shows only where the first records lie.
   */
  private static final int PARTS = 4;

  /** Two for each plane, which lies midway between them. A plane's left subtree follows it. */
  private final List<double[]> poles;

  public RegionMap(List<double[]> poles) {
    this.poles = poles;
  }

  /** How many poles a map of this many regions has. */
  public static int poles(int regions) {
    return polesOfParts(PARTS * regions);
  }

  private static int polesOfParts(int parts) {
    return 2 * (parts - 1);
  }

  public int regionOf(double[] point) {
    int first = 0;
    for (int regions = poles.size() / 2 + 1, at = 0; regions > 1; ) {
      int left = regions / 2;
      if (lean(point, poles.get(at), poles.get(at + 1)) <= 0) {
        at += 2;
        regions = left;
      } else {
        at += 2 + polesOfParts(left);
        first += left;
        regions -= left;
      }
    }
    return first % ((poles.size() / 2 + 1) / PARTS);
  }

  /** Positive on the second pole's side. */
  private static double lean(double[] point, double[] from, double[] to) {
    double sum = 0;
    for (int f = 0; f < point.length; f++) {
      sum += (2 * point[f] - from[f] - to[f]) * (to[f] - from[f]);
    }
    return sum;
  }

  /** The poles for a sample that isn't empty. */
  public static List<double[]> train(List<double[]> sample, int regions) {
    List<double[]> poles = new ArrayList<>();
    split(new ArrayList<>(sample), PARTS * regions, poles);
    return poles;
  }

  private static void split(List<double[]> sample, int regions, List<double[]> poles) {
    if (regions == 1) {
      return;
    }
    // Two far records give a direction in which the sample is wide, so that few groups are cut.
    double[] from = farthest(sample, sample.get(sample.size() / 2));
    double[] to = farthest(sample, from);
    sample.sort(Comparator.comparingDouble(point -> lean(point, from, to)));
    int cut = sample.size() * (regions / 2) / regions;
    List<double[]> left = sample.subList(0, Math.max(1, cut));
    List<double[]> right = sample.subList(cut, sample.size());
    poles.add(shifted(left.getLast(), right.getFirst(), to, from));
    poles.add(shifted(left.getLast(), right.getFirst(), from, to));
    split(new ArrayList<>(left), regions / 2, poles);
    split(new ArrayList<>(right), regions - regions / 2, poles);
  }

  private static double[] farthest(List<double[]> sample, double[] from) {
    return sample.stream()
        .max(Comparator.comparingDouble(point -> Score.squaredDistance(point, from)))
        .orElseThrow();
  }

  /**
   * The middle of a and b, moved by the step from one point to another. Float32 halves the
   * messages.
   */
  private static double[] shifted(double[] a, double[] b, double[] from, double[] to) {
    double[] point = new double[a.length];
    Arrays.setAll(point, f -> (float) ((a[f] + b[f]) / 2 + to[f] - from[f]));
    return point;
  }
}
