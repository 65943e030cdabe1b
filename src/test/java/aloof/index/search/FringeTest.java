package aloof.index.search;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.index.build.Fringe;
import aloof.index.build.Revision;
import aloof.index.build.Workspace;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.solve.IndexPropertiesTest;
import aloof.solve.SolverPropertiesTest;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Searches of a split index against brute force. These indexes are too small to split themselves.
 */
public class FringeTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(2);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void boundsHoldAndSearchesAreExactOnAwkwardData(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int features = new int[] {8, 17, 40, 64}[seed % 4];
    double[] scales = Schema.numbered(features, false).scales();
    Supplier<double[]> points = SolverPropertiesTest.points(random, features);
    List<LiveRows> pieces = new ArrayList<>(List.of(IndexPropertiesTest.piece(0, 6000, points)));
    Index index = Index.build(scales, pieces, SCHEDULER);
    for (int night = 1; night <= 2; night++) {
      index.splitter.make(index, SCHEDULER);
      IndexPropertiesTest.check(
          index, IndexPropertiesTest.live(pieces, scales), 1 + random.nextInt(50), random);
      pieces.replaceAll(piece -> IndexPropertiesTest.thinned(piece, random));
      pieces.add(IndexPropertiesTest.piece(night, 300, points));
      index = index.moveTo(pieces, SCHEDULER).orElseThrow();
    }
  }

  /** A few features have heavy tails, and some are flags. */
  private static Supplier<double[]> tailed(int features, SplittableRandom random) {
    return () -> {
      double spread = Math.exp(1.2 * random.nextGaussian());
      double[] point = new double[features];
      Arrays.setAll(
          point,
          f -> f % 7 == 6 ? random.nextInt(2) : random.nextGaussian() * (f < 5 ? spread : 1));
      return point;
    };
  }

  /** The fringe has several groups, and is built while a fifth of the old records are dead. */
  @ParameterizedTest
  @ValueSource(ints = {11, 40})
  public void eachRecordIsFoundOnceInEverySnapshot(int features) {
    SplittableRandom random = new SplittableRandom(features);
    double[] scales = Schema.numbered(features, false).scales();
    Supplier<double[]> points = tailed(features, random);
    LiveRows old = IndexPropertiesTest.piece(0, 120_000, points);
    BitSet dead = new BitSet();
    dead.set(0, 24_000);
    LiveRows thinned = new LiveRows(old.rows(), dead);
    Index first = Index.build(scales, List.of(old), SCHEDULER);
    Index index = first.moveTo(List.of(thinned), SCHEDULER).orElseThrow();
    Fringe fringe = Objects.requireNonNull(index.splitter.make(index, SCHEDULER)).fringe;
    assertTrue(fringe.boxes.groups() > 1);
    LiveRows fresh = IndexPropertiesTest.piece(1, 5000, points);
    // It gets cells of its own, which renumbers the others.
    LiveRows crowd =
        IndexPropertiesTest.piece(2, 4000, () -> random.doubles(features, 5, 6).toArray());
    for (LiveRows lasting : List.of(IndexPropertiesTest.thinned(thinned, random), old)) {
      List<LiveRows> pieces = List.of(lasting, fresh, crowd);
      index = index.moveTo(pieces, SCHEDULER).orElseThrow();
      Split split = Objects.requireNonNull(index.splitter.make(index, SCHEDULER));
      assertTrue(index.shape.leaves() > first.shape.leaves());
      assertSame(fringe, split.fringe);
      assertEquals(2, split.parts.size());
      check(index, IndexPropertiesTest.live(pieces, scales).values(), points, random);
    }
  }

  /** Each radius is just a record's distance, which leaves the margins no slack. */
  private static void check(
      Index index, Collection<double[]> live, Supplier<double[]> points, SplittableRandom random) {
    int k = 8;
    List<Search.Query> queries = new ArrayList<>();
    List<double[]> expected = new ArrayList<>();
    while (queries.size() < 60) {
      double[] point = points.get();
      if (Score.squaredDistance(point, new double[point.length]) > 3 * point.length) {
        double[] all =
            live.stream().mapToDouble(other -> Score.squaredDistance(point, other)).toArray();
        double[] near = new double[1 + random.nextInt(k)];
        for (int i = 0; i < near.length; i++) {
          double last = i == 0 ? -1 : near[i - 1];
          near[i] = Arrays.stream(all).filter(square -> square > last).min().orElseThrow();
        }
        expected.add(near);
        queries.add(new Search.Query(point, near[near.length - 1]));
      }
    }
    Search search = new Search(index, SCHEDULER);
    var exact = search.exact(queries, k);
    var probed = search.near(queries, k, new Search.Probe(4, true));
    int found = 0;
    for (int q = 0; q < queries.size(); q++) {
      assertArrayEquals(expected.get(q), Search.Neighbor.squares(exact.get(q)));
      assertTrue(exact.get(q).containsAll(probed.get(q)));
      assertEquals(probed.get(q).size(), probed.get(q).stream().distinct().count());
      found += 2 * probed.get(q).size() - exact.get(q).size();
    }
    assertTrue(found > 0, "Probes find most.");
  }

  /** A few records are in wrong units. Those too far out for the fringe still find each other. */
  @ParameterizedTest
  @ValueSource(doubles = {300, 100_000})
  void probesOfFarRecordsAreNearlyExact(double far) {
    SplittableRandom random = new SplittableRandom(3);
    Supplier<double[]> usual =
        () -> DoubleStream.generate(random::nextGaussian).limit(16).toArray();
    List<double[]> odd = Stream.generate(usual).limit(60).toList();
    odd.forEach(point -> point[0] = far + 400 * random.nextDouble());
    Supplier<double[]> tailed = tailed(16, random);
    Index index =
        Index.build(
            Schema.numbered(16, false).scales(),
            List.of(
                IndexPropertiesTest.piece(0, 120_000, usual),
                IndexPropertiesTest.piece(1, 2000, tailed),
                IndexPropertiesTest.piece(2, odd.size(), odd.iterator()::next)),
            SCHEDULER);
    index.splitter.make(index, SCHEDULER);
    List<Search.Query> queries =
        odd.stream().map(point -> new Search.Query(point, Double.POSITIVE_INFINITY)).toList();
    Search search = new Search(index, SCHEDULER);
    var exact = search.exact(queries, 6);
    // The judge has made up its mind after the first rounds.
    for (int round = 0; round < 4; round++) {
      var probed = search.near(queries, 6, new Search.Probe(12, false));
      for (int q = 0; q < queries.size(); q++) {
        assertEquals(6, probed.get(q).stream().map(Search.Neighbor::ref).distinct().count());
        double least = Score.of(Search.Neighbor.squares(exact.get(q)), 6);
        double bound = Score.of(Search.Neighbor.squares(probed.get(q)), 6);
        double most = far < 1000 ? 1.002 * least : far / 10;
        assertTrue(least <= bound && bound < most, bound + " for " + least);
      }
    }
  }

  /** Here the fringe and the cells both find many of the same records. */
  @Test
  void aDeepProbeAndKnownRecordsCountEachOnce() {
    Supplier<double[]> points = tailed(24, new SplittableRandom(4));
    List<LiveRows> pieces = List.of(IndexPropertiesTest.piece(0, 60_000, points));
    Index index = Index.build(Schema.numbered(24, false).scales(), pieces, SCHEDULER);
    index.splitter.make(index, SCHEDULER);
    List<Search.Query> queries =
        Stream.generate(() -> new Search.Query(points.get(), Double.POSITIVE_INFINITY))
            .limit(700)
            .toList();
    Search search = new Search(index, SCHEDULER);
    var exact = search.exact(queries, 20);
    List<int[]> known =
        exact.stream().map(near -> near.stream().mapToInt(Search.Neighbor::ref).toArray()).toList();
    var probed = search.near(queries, 20, new Search.Probe(12, false));
    var beside = search.beside(queries, known, 40, 1);
    for (int q = 0; q < queries.size(); q++) {
      assertEquals(20, probed.get(q).stream().map(Search.Neighbor::ref).distinct().count());
      for (Search.Neighbor one : probed.get(q)) {
        assertTrue(
            one.square() >= Score.squaredDistance(index.point(one.ref()), queries.get(q).point()));
      }
      assertEquals(exact.get(q), beside.get(q).subList(0, 20));
      assertEquals(40, beside.get(q).stream().distinct().count());
    }
  }

  @Test
  void noCopyOutlastsAnErasureOrARewrite() {
    List<LiveRows> pieces =
        List.of(IndexPropertiesTest.piece(0, 5000, tailed(8, new SplittableRandom(1))));
    Index index = Index.build(Schema.numbered(8, false).scales(), pieces, SCHEDULER);
    index.splitter.make(index, SCHEDULER);
    Supplier<Revision> next =
        () -> Revision.of(index.base(), pieces, Workspace.HEAP, SCHEDULER).orElseThrow();
    assertNotNull(next.get().base().fringe().get());

    Revision blanking = next.get();
    blanking.noteBlanked(BitSet.valueOf(new long[] {1}));
    assertNull(blanking.base().fringe().get());

    Revision rewriting = next.get();
    rewriting.rewrite(index.base().lasting().getFirst());
    assertNull(rewriting.base().fringe().get());
  }
}
