package aloof.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The pooled list by its definition, from all pairs. It shares no code with the product. */
final class BruteForce {
  /** A record with its values as given. */
  record Point(String bank, String id, double[] values) {}

  private BruteForce() {}

  /** All the records, in the list's order. */
  static List<Run.Outlier> rank(List<Point> points, int neighbors, Event.Setup setup) {
    double[][] scaled =
        points.stream().map(point -> scale(point.values(), setup)).toArray(double[][]::new);
    double[] scores =
        IntStream.range(0, scaled.length)
            .parallel()
            .mapToDouble(i -> score(scaled, i, neighbors))
            .toArray();
    Comparator<String> ids =
        setup.textIds()
            ? (a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8))
            : Comparator.comparingLong(Long::parseLong);
    List<Integer> order =
        IntStream.range(0, scores.length)
            .boxed()
            .sorted(
                Comparator.<Integer>comparingDouble(i -> -scores[i])
                    .thenComparing(i -> points.get(i).id(), ids)
                    .thenComparing(i -> points.get(i).bank()))
            .toList();
    return IntStream.range(0, scores.length)
        .mapToObj(
            place -> {
              Point point = points.get(order.get(place));
              return new Run.Outlier(place + 1, point.bank(), point.id(), scores[order.get(place)]);
            })
        .toList();
  }

  static double[] scale(double[] values, Event.Setup setup) {
    return IntStream.range(0, values.length)
        .mapToDouble(f -> values[f] / setup.scales()[f])
        .toArray();
  }

  private static double score(double[][] points, int self, int neighbors) {
    double[] nearest = new double[neighbors];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    for (int other = 0; other < points.length; other++) {
      double squared = 0;
      for (int f = 0; f < points[self].length; f++) {
        double difference = points[self][f] - points[other][f];
        squared += difference * difference;
      }
      if (other != self && squared < nearest[neighbors - 1]) {
        int place = neighbors - 1;
        for (; place > 0 && nearest[place - 1] > squared; place--) {
          nearest[place] = nearest[place - 1];
        }
        nearest[place] = squared;
      }
    }
    double sum = 0;
    for (double squared : nearest) {
      sum += Math.sqrt(squared);
    }
    return sum;
  }
}
