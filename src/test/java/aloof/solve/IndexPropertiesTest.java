package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * One index against brute force over several nights, on awkward data. A list shows a bound that is
 * too low only if it lies at the cut-off, so this looks at the bounds themselves.
 */
public class IndexPropertiesTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);
  private static final int WATCHED = 200;

  @Property(tries = 30, seed = "20270105", shrinking = ShrinkingMode.OFF)
  void boundsHoldAndSearchesAreExactOnEveryNight(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int features = new int[] {1, 2, 3, 7, 17, 40, 40, 67, 128}[random.nextInt(9)];
    int k = new int[] {1, 5, 20, 50}[random.nextInt(4)];
    int records = 500 + random.nextInt(8000);
    double[] scales = Schema.numbered(features, false).scales();
    Supplier<double[]> points = SolverPropertiesTest.points(random, features);
    List<LiveRows> pieces = new ArrayList<>(List.of(piece(0, records, points)));
    Index index = Index.build(scales, pieces, SCHEDULER);
    for (int night = 1; night <= 3; night++) {
      check(index, live(pieces, scales), k, random);
      pieces.replaceAll(piece -> thinned(piece, random));
      pieces.add(piece(night, records / 50, points));
      index =
          index.moveTo(pieces, SCHEDULER).orElseGet(() -> Index.build(scales, pieces, SCHEDULER));
    }
  }

  public static LiveRows piece(int night, int count, Supplier<double[]> points) {
    double[] values =
        Stream.generate(points).limit(count).flatMapToDouble(Arrays::stream).toArray();
    long[] ids = LongStream.range(0, count).map(row -> 1000 * row + night).toArray();
    return new LiveRows(
        MemoryRows.of("night " + night, values.length / count, ids, values), new BitSet());
  }

  public static LiveRows thinned(LiveRows piece, SplittableRandom random) {
    BitSet dead = (BitSet) piece.dead().clone();
    random.ints(piece.rows().count() / 20, 0, piece.rows().count()).forEach(dead::set);
    return new LiveRows(piece.rows(), dead);
  }

  public static Map<RecordId, double[]> live(List<LiveRows> pieces, double[] scales) {
    Map<RecordId, double[]> live = new LinkedHashMap<>();
    for (LiveRows piece : pieces) {
      for (int row = 0; row < piece.rows().count(); row++) {
        if (!piece.dead().get(row)) {
          live.put(piece.rows().id(row), piece.rows().scaled(row, scales));
        }
      }
    }
    return live;
  }

  /** Watches the oldest records, so that it asks about the same ones as on earlier nights. */
  public static void check(
      Index index, Map<RecordId, double[]> live, int k, SplittableRandom random) {
    Map<RecordId, Double> bounds = climbAll(index, k);
    assertEquals(live.keySet(), bounds.keySet());
    List<double[]> nearest = new ArrayList<>();
    List<Search.Query> wide = new ArrayList<>();
    List<Search.Query> tight = new ArrayList<>();
    for (RecordId id : live.keySet().stream().limit(WATCHED).toList()) {
      double[] point = live.get(id);
      var smallest = new Squares.Smallest(k + 1, Squares.NONE);
      live.values().forEach(other -> smallest.add(Score.squaredDistance(point, other)));
      assertTrue(bounds.get(id) >= Score.of(Squares.withoutSelf(smallest.list()), k), "a score");
      nearest.add(smallest.list());
      wide.add(new Search.Query(point, Double.POSITIVE_INFINITY));
      tight.add(new Search.Query(point, smallest.radius()));
    }
    Search search = new Search(index, SCHEDULER);
    for (List<Search.Query> queries : List.of(wide, tight)) {
      var how = new Search.Probe(1 + random.nextInt(8), random.nextBoolean());
      double[][] probed =
          search.near(queries, k + 1, how).stream()
              .map(Search.Neighbor::squares)
              .toArray(double[][]::new);
      List<List<Search.Neighbor>> exact = search.exact(queries, k + 1);
      for (int q = 0; q < queries.size(); q++) {
        for (int i = 0; i < probed[q].length; i++) {
          assertTrue(probed[q][i] >= nearest.get(q)[i], "a probe");
        }
        assertArrayEquals(
            nearest.get(q), exact.get(q).stream().mapToDouble(Search.Neighbor::square).toArray());
      }
    }
  }

  /** Without a cut-off, every record leaves from the top with the lowest of all its bounds. */
  private static Map<RecordId, Double> climbAll(Index index, int k) {
    Map<RecordId, Double> bounds = new LinkedHashMap<>();
    Climber climber = new Climber(index, k, Climber.Plan.EVERY_PROBE, SCHEDULER);
    while (climber.rest() >= 0) {
      for (long item : climber.climb(0, 0, 4096)) {
        for (int ref : index.refs(Ranked.number(item))) {
          bounds.put(index.id(ref), Ranked.bound(item));
        }
      }
    }
    return bounds;
  }
}
