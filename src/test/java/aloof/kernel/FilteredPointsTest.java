package aloof.kernel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.Score;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilteredPointsTest {
  private record Asked(double[] point, double limit, List<Map.Entry<Integer, Double>> found)
      implements FilteredPoints.Query {
    @Override
    public void visit(int place, double square) {
      found.add(Map.entry(place, square));
    }
  }

  /** Each limit is the square of an actual pair, so a margin that is too thin loses that pair. */
  @ParameterizedTest
  @CsvSource({
    // features, spread, how far apart two groups lie
    "40, 1, 0",
    "1, 1, 0",
    "7, 1, 1e5",
    "3, 1, 1e13",
    "5, 1, 1e60",
    "5, 1e-22, 0",
    "5, 1e-44, 0",
    "5, 1e-162, 0",
    "5, 3e14, 0",
    "5, 1e30, 0",
    "301, 1, 100"
  })
  void findsExactlyThePairsOfAPlainLoop(int features, double spread, double apart) {
    SplittableRandom random = new SplittableRandom(features);
    Supplier<double[]> draw =
        () -> {
          double center = random.nextBoolean() ? 0 : apart;
          return random.doubles(features).map(value -> center + spread * value).toArray();
        };
    List<double[]> all = Stream.generate(draw).limit(701).toList();
    FilteredPoints points = new FilteredPoints();
    all.forEach(points::add);
    for (int trial = 0; trial < 20; trial++) {
      int from = random.nextInt(all.size());
      int to = trial == 0 ? all.size() : random.nextInt(from, all.size()) + 1;
      List<Asked> queries = new ArrayList<>();
      for (int q = 0; q < trial + 1; q++) {
        double[] point = q == 1 ? all.get(from) : draw.get();
        double limit = Score.squaredDistance(all.get(random.nextInt(from, to)), point);
        queries.add(new Asked(point, q == 2 ? Double.POSITIVE_INFINITY : limit, new ArrayList<>()));
      }
      points.within(queries, from, to);
      for (Asked query : queries) {
        assertEquals(
            IntStream.range(from, to)
                .mapToObj(at -> Map.entry(at, Score.squaredDistance(all.get(at), query.point)))
                .filter(pair -> pair.getValue() <= query.limit)
                .toList(),
            query.found);
      }
    }
  }
}
