package aloof.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The pooled list by its definition, from all pairs. It shares no code with the product. */
final class BruteForce {
  /** A record with its values as given. */
  record Point(String bank, String id, double[] values, long time) {
    static final long NO_TIME = Long.MAX_VALUE;

    Point(String bank, String id, double[] values) {
      this(bank, id, values, NO_TIME);
    }

    boolean isSince(Instant since) {
      return time != NO_TIME && time >= since.toEpochMilli();
    }

    List<?> content() {
      return List.of(bank, id, time, Arrays.stream(values).mapToObj(value -> value + 0.0).toList());
    }
  }

  private BruteForce() {}

  /** All the records, in the list's order. */
  static List<Run.Outlier> rank(List<Point> points, int neighbors, Event.Setup setup) {
    return rank(points, neighbors, _ -> true, null, setup);
  }

  /** The same of some, and with only the neighbors before a time, unless that is null. */
  static List<Run.Outlier> rank(
      List<Point> all,
      int neighbors,
      Predicate<Point> listable,
      Instant before,
      Event.Setup setup) {
    List<Point> scaled =
        all.stream()
            .map(point -> new Point(point.bank, point.id, scale(point.values, setup), point.time))
            .toList();
    List<Point> points =
        IntStream.range(0, all.size())
            .filter(i -> listable.test(all.get(i)))
            .mapToObj(scaled::get)
            .toList();
    double[][] others =
        scaled.stream()
            .filter(point -> before == null || point.time < before.toEpochMilli())
            .map(Point::values)
            .toArray(double[][]::new);
    double[] scores =
        points.parallelStream()
            .mapToDouble(point -> score(others, point.values, neighbors))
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

  @SuppressWarnings(
      "ReferenceEquality") // An equal record is a neighbor, and only the same is none.
  private static double score(double[][] points, double[] self, int neighbors) {
    double[] nearest = new double[neighbors];
    Arrays.fill(nearest, Double.POSITIVE_INFINITY);
    for (int other = 0; other < points.length; other++) {
      double squared = 0;
      for (int f = 0; f < self.length; f++) {
        double difference = self[f] - points[other][f];
        squared += difference * difference;
      }
      if (points[other] != self && squared < nearest[neighbors - 1]) {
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
