package aloof.index.search;

import aloof.index.build.Frame;
import aloof.index.build.Margins;
import aloof.index.search.Search.Neighbor;
import aloof.index.search.Search.Query;
import aloof.kernel.ExactPoints;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Searches in float64 where float32 can't: among wild records, and for wild points. Wild records
 * are mostly a group that shares a huge code, and so are each other's neighbors. Each stored record
 * is read once for a whole batch of points.
 */
final class WildSearch {
  /** Few enough points to stay in the cache while the records pass by. */
  private static final int POINTS = 512;

  /** The records of one portion. */
  private static final int RECORDS = 1 << 15;

  /** Far more than all roundings of the norms below. */
  private static final double SHORT = 0.999;

  private final Index index;
  private final Scheduler scheduler;
  private final Frame frame;

  WildSearch(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    frame = index.shape.frame();
  }

  /** For each wild point, the k nearest among as many wild records as this many cells hold. */
  List<List<Neighbor>> probe(List<double[]> points, int k, int cells) {
    List<Query> queries =
        Lists.transform(points, point -> new Query(point, Double.POSITIVE_INFINITY));
    List<List<Neighbor>> found = new ArrayList<>(Collections.nCopies(points.size(), List.of()));
    add(
        queries,
        found,
        k,
        _ -> true,
        () -> wildRefs().stream().limit((long) cells * Index.CELL_RECORDS));
    return found;
  }

  /**
   * Completes an exact search that has left out the wild records, and the wild queries.
   *
   * <p>Two points are at least as far apart as their norms. So a query needs no wild record if its
   * radius is under the least wild norm less its own, and no other if it is under its own norm less
   * their largest.
   */
  void complete(List<Query> queries, Queries placed, int k, List<List<Neighbor>> found) {
    IntToDoubleFunction radius =
        q -> frame.length(square(queries.get(q), found.get(q), k)) + frame.underflow;
    int wild = index.shape.wildCell();
    if (index.cells.first(wild) < index.cells.end(wild)) {
      add(
          queries,
          found,
          k,
          q ->
              placed.isWild(q)
                  || radius.applyAsDouble(q) + index.layout.length(placed.rows, q)
                      >= SHORT * Margins.LEAST_WILD_NORM,
          () -> wildRefs().stream());
    }
    if (IntStream.range(0, queries.size()).anyMatch(placed::isWild)) {
      double tameNorm = largestTameNorm();
      add(
          queries,
          found,
          k,
          q ->
              placed.isWild(q)
                  && radius.applyAsDouble(q) + tameNorm
                      >= SHORT * frame.leastNorm(queries.get(q).point()),
          this::tameRefs);
    }
  }

  private double largestTameNorm() {
    Cells cells = index.cells;
    return IntStream.range(0, index.shape.leaves())
        .filter(cell -> cells.first(cell) < cells.end(cell))
        .mapToDouble(
            cell ->
                index.layout.length(index.shape.centers(), cell) + cells.reach(cells.first(cell)))
        .reduce(0, Math::max);
  }

  private BitSet wildRefs() {
    BitSet refs = new BitSet();
    index.cells.addRefs(index.shape.wildCell(), refs);
    return refs;
  }

  private IntStream tameRefs() {
    BitSet wild = wildRefs();
    return index.live.stream().filter(ref -> !wild.get(ref));
  }

  /** The square at or under which a query still wants records. */
  private static double square(Query query, List<Neighbor> found, int k) {
    return found.size() < k ? query.square() : found.getLast().square();
  }

  /** Adds the nearest of some further records to the chosen queries' lists. */
  private void add(
      List<Query> queries,
      List<List<Neighbor>> found,
      int k,
      IntPredicate chosen,
      Supplier<IntStream> records) {
    List<List<Integer>> batches =
        Lists.partition(IntStream.range(0, queries.size()).filter(chosen).boxed().toList(), POINTS);
    if (batches.isEmpty()) {
      return;
    }
    int[] portion = new int[RECORDS];
    for (PrimitiveIterator.OfInt refs = records.get().iterator(); refs.hasNext(); ) {
      int count = 0;
      while (count < RECORDS && refs.hasNext()) {
        portion[count++] = refs.nextInt();
      }
      int[] some = Arrays.copyOf(portion, count);
      scheduler.parallel(batches.size(), b -> add(queries, found, k, batches.get(b), some));
    }
  }

  private void add(
      List<Query> queries, List<List<Neighbor>> found, int k, List<Integer> batch, int[] refs) {
    ExactPoints points = new ExactPoints();
    double[] limits = new double[batch.size()];
    for (int i = 0; i < limits.length; i++) {
      int q = batch.get(i);
      points.add(queries.get(q).point());
      found.set(q, new ArrayList<>(found.get(q)));
      limits[i] = keepNearest(queries.get(q), found.get(q), k);
    }
    for (int ref : refs) {
      points.within(
          index.point(ref),
          0,
          Double.POSITIVE_INFINITY,
          (i, square) -> {
            if (square <= limits[i]) {
              List<Neighbor> near = found.get(batch.get(i));
              near.add(new Neighbor(square, ref));
              limits[i] =
                  near.size() < 2 * k ? limits[i] : keepNearest(queries.get(batch.get(i)), near, k);
            }
          });
    }
    batch.forEach(q -> keepNearest(queries.get(q), found.get(q), k));
  }

  /** Returns the largest square that could still change the list. */
  private static double keepNearest(Query query, List<Neighbor> near, int k) {
    near.sort(Neighbor.NEAREST_FIRST);
    near.subList(Math.min(k, near.size()), near.size()).clear();
    return near.size() < k ? query.square() : Math.nextDown(near.getLast().square());
  }
}
