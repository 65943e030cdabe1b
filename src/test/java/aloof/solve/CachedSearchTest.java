package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.search.CachedSearch;
import aloof.index.search.Index;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Searches that build on earlier ones, against brute force, while snapshots move to and fro. */
class CachedSearchTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);

  @Property(tries = 60, seed = "20270106", shrinking = ShrinkingMode.OFF)
  void answersDoNotDependOnEarlierSearches(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int features = new int[] {1, 2, 7, 40}[random.nextInt(4)];
    int usual = new int[] {1, 5, 20}[random.nextInt(3)];
    int records = 2000 + random.nextInt(4000);
    double[] scales = Schema.numbered(features, false).scales();
    Supplier<double[]> points = SolverPropertiesTest.points(random, features);
    List<double[]> asked = Stream.generate(points).limit(40).toList();
    List<List<LiveRows>> snapshots = new ArrayList<>();
    List<LiveRows> pieces = List.of(IndexPropertiesTest.piece(0, records, points));
    Index index = Index.build(scales, pieces, SCHEDULER);
    for (int night = 1; night <= 7; night++) {
      snapshots.add(pieces);
      Collection<double[]> live = IndexPropertiesTest.live(pieces, scales).values();
      // Some points sit out a night, so that their balls lack several nights' arrivals.
      List<double[]> tonight = asked.stream().filter(_ -> random.nextInt(5) > 0).toList();
      check(index, live, tonight, usual + (random.nextInt(6) == 0 ? 3 : 0), random);
      List<LiveRows> next = new ArrayList<>(snapshots.get(random.nextInt(snapshots.size())));
      if (random.nextInt(5) > 0) {
        next.clear();
        pieces.forEach(piece -> next.add(IndexPropertiesTest.thinned(piece, random)));
        next.add(IndexPropertiesTest.piece(night, records / 30, points));
      }
      if (random.nextInt(5) == 0) {
        // Records that arrive right at the points, and a whole piece that goes.
        next.add(IndexPropertiesTest.piece(100 + night, 40, asked.iterator()::next));
        next.set(1, new LiveRows(next.get(1).rows(), all(next.get(1))));
      }
      pieces = next;
      index = index.moveTo(next, SCHEDULER).orElseGet(() -> Index.build(scales, next, SCHEDULER));
    }
  }

  private static BitSet all(LiveRows piece) {
    BitSet rows = new BitSet();
    rows.set(0, piece.rows().count());
    return rows;
  }

  private static void check(
      Index index,
      Collection<double[]> live,
      List<double[]> points,
      int k,
      SplittableRandom random) {
    List<double[]> truths = new ArrayList<>();
    List<Search.Query> queries = new ArrayList<>();
    for (double[] point : points) {
      var smallest = new Squares.Smallest(k, Squares.NONE);
      live.forEach(other -> smallest.add(Score.squaredDistance(point, other)));
      double[] all = smallest.list();
      double radius = random.nextInt(5) == 0 ? Double.POSITIVE_INFINITY : all[random.nextInt(k)];
      truths.add(Squares.within(all, radius, k));
      queries.add(new Search.Query(point, radius, 7));
    }
    var probed = new CachedSearch(index, queries, k, SCHEDULER).probe(1 + random.nextInt(3));
    for (int q = 0; q < queries.size(); q++) {
      double[] squares = Search.Neighbor.squares(probed.get(q));
      assertTrue(squares.length <= truths.get(q).length);
      for (int i = 0; i < squares.length; i++) {
        assertTrue(squares[i] >= truths.get(q)[i]);
      }
    }
    if (random.nextInt(4) > 0) {
      var exact = new CachedSearch(index, queries, k, SCHEDULER).exact();
      for (int q = 0; q < queries.size(); q++) {
        assertArrayEquals(truths.get(q), Search.Neighbor.squares(exact.get(q)));
        assertEquals(
            truths.get(q).length,
            exact.get(q).stream().map(Search.Neighbor::ref).distinct().count());
      }
    }
  }

  /** One cell of twenty can't hold all neighbors, so only a remembered ball can supply them. */
  @Property(tries = 3, seed = "20270106", shrinking = ShrinkingMode.OFF)
  void aBallIsFoundOnlyWithItsSalt(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Supplier<double[]> points = () -> random.doubles(40).toArray();
    List<LiveRows> pieces = List.of(IndexPropertiesTest.piece(0, 20_000, points));
    Index first = Index.build(Schema.numbered(40, false).scales(), pieces, SCHEDULER);
    double[] point = points.get();
    var exact = revisit(first, point, 7).exact();
    Index next = first.moveTo(pieces, SCHEDULER).orElseThrow();
    assertEquals(exact, revisit(next, point, 7).probe(1));
    assertTrue(
        revisit(next, point, 8).probe(1).getFirst().getLast().square()
            > exact.getFirst().getLast().square());
  }

  @Test
  void aBallGoesWhenFourRunsHaveNotRenewedIt() {
    SplittableRandom random = new SplittableRandom(1);
    Supplier<double[]> points = () -> random.doubles(40).toArray();
    List<LiveRows> pieces = List.of(IndexPropertiesTest.piece(0, 20_000, points));
    Index index = Index.build(Schema.numbered(40, false).scales(), pieces, SCHEDULER);
    double[] point = points.get();
    var exact = revisit(index, point, 7).exact();
    for (int run = 1; run <= 4; run++) {
      index = index.moveTo(pieces, SCHEDULER).orElseThrow();
      // A probe reads it, but only an exact search renews it.
      assertEquals(run < 4, exact.equals(revisit(index, point, 7).probe(1)), "run " + run);
    }
  }

  private static CachedSearch revisit(Index index, double[] point, long salt) {
    return new CachedSearch(
        index, List.of(new Search.Query(point, Double.POSITIVE_INFINITY, salt)), 50, SCHEDULER);
  }
}
