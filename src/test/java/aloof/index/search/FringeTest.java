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
import java.util.stream.IntStream;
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
