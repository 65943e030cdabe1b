package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.model.Score;
import aloof.solve.MemoryRows;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * One cloud of overlapping cells, with twins and dead records. A row that is counted twice lowers a
 * bound too little for a list to show it, so these look at the rows.
 */
class CrowdedCellsTest {
  private static final Scheduler SCHEDULER = new ThreadScheduler(4);
  private static final int FEATURES = 39;
  private static final int RECORDS = 20_000;

  private final BitSet dead = new BitSet();
  private final Index index;

  CrowdedCellsTest() {
    SplittableRandom random = new SplittableRandom(7);
    double[] values = new double[RECORDS * FEATURES];
    for (int i = 0; i < values.length; i++) {
      values[i] = i / FEATURES % 10 == 9 ? values[i - FEATURES] : 1e6 + random.nextGaussian();
    }
    random.ints(RECORDS / 5, 0, RECORDS).forEach(dead::set);
    MemoryRows rows =
        MemoryRows.of("all", FEATURES, LongStream.range(0, RECORDS).toArray(), values);
    index =
        Index.build(
            Schema.numbered(FEATURES, false).scales(),
            List.of(new LiveRows(rows, dead)),
            SCHEDULER);
  }

  @Test
  void eachRowOfAPoolStandsForAnotherLiveRecord() {
    double[][] places = new double[RECORDS][];
    Arrays.setAll(places, ref -> index.shape.frame().precise(index.point(ref)));
    Pool pool = new Pool(index);
    int lent = 0;
    for (int cell = 0; cell < index.shape.wildCell(); cell += 6) {
      pool.fill(cell, 256);
      int own = pool.blocks;
      pool.borrow(cell, 12);
      lent += pool.blocks - own;
      BitSet met = new BitSet();
      for (int row = 0; row < pool.blocks * WIDTH; row++) {
        int at = row / WIDTH * index.layout.tileFloats() + row % WIDTH;
        float norm = pool.tile[at + index.layout.stride() * WIDTH];
        if (norm < Float.POSITIVE_INFINITY) {
          double[] offset =
              IntStream.range(0, FEATURES).mapToDouble(f -> pool.tile[at + f * WIDTH]).toArray();
          double square = Score.squaredDistance(offset, new double[FEATURES]);
          assertEquals(square, norm, square * index.shape.margins().gamma());
          assertTrue(Math.sqrt(square) <= pool.reach);
          double error = index.shape.error(cell, pool.coarseness[row]) + pool.slack;
          int ref = liveRecordAt(places, cell, offset, error);
          assertFalse(met.get(ref), "a record twice");
          met.set(ref);
        }
      }
    }
    assertTrue(lent > 0, "no cell lent a row");
  }

  /** The first of the twins, if there are two. */
  private int liveRecordAt(double[][] places, int cell, double[] offset, double error) {
    double[] place = new double[FEATURES];
    Arrays.setAll(place, f -> offset[f] + index.shape.centers()[cell * index.layout.stride() + f]);
    return IntStream.range(0, RECORDS)
        .filter(ref -> Math.abs(places[ref][0] - place[0]) <= error && !dead.get(ref))
        .filter(ref -> Score.squaredDistance(places[ref], place) <= error * error)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void coresThatShareABatchFindEachLiveRecordOnce() {
    List<Search.Query> queries =
        IntStream.range(0, 1000)
            .mapToObj(ref -> new Search.Query(index.point(ref), Double.POSITIVE_INFINITY))
            .toList();
    Witnesses[] found = new Witnesses[queries.size()];
    new Prober(index, SCHEDULER)
        .probe(
            Lists.transform(queries, Search.Query::point),
            queries.stream().mapToDouble(Search.Query::square).toArray(),
            30,
            32,
            (q, near) -> found[q] = near);
    for (int q = 0; q < found.length; q++) {
      List<Search.Neighbor> neighbors = index.measure(found[q].refs(), queries.get(q).point());
      assertTrue(neighbors.size() >= 30);
      assertEquals(
          neighbors.size(), neighbors.stream().map(Search.Neighbor::ref).distinct().count());
      double[] bounds = Search.Neighbor.squares(found[q].neighbors());
      for (int i = 0; i < bounds.length; i++) {
        assertFalse(dead.get(neighbors.get(i).ref()));
        assertTrue(bounds[i] >= neighbors.get(i).square());
      }
    }
  }

  @Test
  void aVeryDistantQueryVisitsNoMoreThanOthers() {
    double[] coded = index.point(0);
    coded[0] = 999_999_999;
    Stretches stretches = new Stretches(index);
    int[][][] routes = new int[1][][];
    new StretchChooser(index, stretches, 2, stretches.waves(2))
        .choose(Queries.of(index, List.of(coded)), new int[] {0}, 0, routes);
    int visits = Arrays.stream(routes[0]).mapToInt(wave -> wave.length).sum();
    assertTrue(visits > 0 && visits <= 2 * stretches.wanted(2), visits + " visits");
  }
}
