package aloof.index.search;

import aloof.index.build.Boxes;
import aloof.kernel.Tables;
import aloof.model.Squares;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Nearest neighbors in an index, for many queries at once. A query's own record counts as one. */
public final class Search {
  /** A scaled point, and the squared radius at or under which its neighbors are wanted. */
  public record Query(double[] point, double square) {}

  /** A record and its defining squared distance. */
  public record Neighbor(double square, int ref) {
    static final Comparator<Neighbor> NEAREST_FIRST = (a, b) -> Double.compare(a.square, b.square);

    public static double[] squares(List<Neighbor> neighbors) {
      double[] squares = new double[neighbors.size()];
      Arrays.setAll(squares, i -> neighbors.get(i).square);
      return squares;
    }
  }

  /**
   * How to probe.
   *
   * @param cells how many of each query's nearest cells to look at
   * @param measured whether to measure what is found from the stored values
   */
  public record Probe(int cells, boolean measured) {}

  /** Floats of queries in one pass over the cells: they should stay in the second-level cache. */
  private static final int BATCH_FLOATS = 4096 * 40;

  private static final int MOST_SWEPT = 4096;

  /** The cells that a core scans between two chances to be cancelled. */
  private static final int PORTION_CELLS = 256;

  /** Enough to fill any disk's queue. */
  private static final int ROWS_AHEAD = 512;

  /** The index's bounds on distances are rarely looser than this. */
  static final double LOOSENESS = 1.012;

  private final Index index;
  private final Scheduler scheduler;
  private final int stride;
  private final LongAdder work = new LongAdder();

  public Search(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    stride = index.layout.stride();
  }

  /**
   * What this instance has done so far, in rows' worth: about proportional to its CPU time, at two
   * to a nanosecond for 40 features. On one core the same calls give the same count.
   */
  public long work() {
    return work.sum();
  }

  /** About the most heap that a search of this many cells holds at once. 0 cells is exact. */
  public long bytes(int queries, int k, int cells) {
    long batch =
        cells > 0
            ? Prober.bytes(index, queries, k, cells)
            : Math.min(queries, sweepSize())
                * (Sweeper.queryBytes(stride, k) * scheduler.cores() + FringeQuery.bytes(stride));
    // Each answer is held as witnesses and as neighbors.
    return batch + 32L * k * queries;
  }

  /** For each query, up to k records within its radius that a probe finds, nearest first. */
  public List<List<Neighbor>> near(List<Query> queries, int k, Probe how) {
    return near(queries, k, how, (_, found) -> found);
  }

  /** The same among a probe's finds and each query's known records, which it measures all. */
  public List<List<Neighbor>> beside(List<Query> queries, List<int[]> known, int k, int cells) {
    return near(queries, k, new Probe(cells, true), (q, found) -> found.with(known.get(q)));
  }

  private List<List<Neighbor>> near(
      List<Query> queries, int k, Probe how, BiFunction<Integer, Witnesses, Witnesses> more) {
    double slack = how.measured ? LOOSENESS : 1;
    double[] radii = new double[queries.size()];
    Arrays.setAll(radii, q -> index.shape.frame().length(queries.get(q).square) * slack);
    Witnesses[] near = new Witnesses[radii.length];
    Prober prober = new Prober(index, scheduler);
    prober.probe(
        Lists.transform(queries, Query::point),
        radii,
        k,
        how.cells,
        (q, some) -> near[q] = more.apply(q, some));
    work.add(prober.work.sum());
    return answer(
        near.length,
        q -> how.measured ? near[q].expect(index) : 0,
        q -> {
          Query query = queries.get(q);
          List<Neighbor> all =
              how.measured ? near[q].measure(index, query.point) : near[q].neighbors();
          all.removeIf(one -> one.square > query.square);
          return nearest(all, k);
        });
  }

  private static List<Neighbor> nearest(List<Neighbor> all, int k) {
    all.sort(Neighbor.NEAREST_FIRST);
    return all.subList(0, Math.min(k, all.size()));
  }

  /**
   * Answers each query, while the disk fetches the rows of those that follow.
   *
   * @param expect announces the stored rows that a query's answer reads, and returns their number
   */
  private List<List<Neighbor>> answer(
      int count, IntUnaryOperator expect, IntFunction<List<Neighbor>> answer) {
    List<List<Neighbor>> found = new ArrayList<>(Collections.nCopies(count, List.of()));
    int[] rows = new int[count];
    inBatches(
        count,
        (from, to) -> {
          for (int q = from, next = from, ahead = 0; q < to; ahead -= rows[q++]) {
            for (; next < to && ahead < ROWS_AHEAD; ahead += rows[next++]) {
              rows[next] = expect.applyAsInt(next);
            }
            found.set(q, answer.apply(q));
          }
        });
    work.add(Work.READ * Arrays.stream(rows).asLongStream().sum());
    return found;
  }

  /** A range of a list. */
  interface Range {
    void run(int from, int to);
  }

  /** Splits queries over the cores, in short portions. */
  void inBatches(int count, Range range) {
    int size = Math.clamp(Math.ceilDiv(count, scheduler.cores()), 64, 1024);
    scheduler.parallel(
        Math.ceilDiv(count, size),
        part -> range.run(part * size, Math.min(count, (part + 1) * size)));
  }

  /** For each query, exactly its k nearest records within its radius, nearest first. */
  public List<List<Neighbor>> exact(List<Query> queries, int k) {
    List<List<Neighbor>> found = new ArrayList<>();
    for (List<Query> part : Lists.partition(queries, sweepSize())) {
      found.addAll(sweep(part, k, null));
    }
    return found;
  }

  /** Exactly a point's k nearest records. The probe's radius keeps the sweep short. */
  public List<Neighbor> exactAfterProbe(double[] point, int k) {
    Probe probe = new Probe(Climber.probeCells(1, k), true);
    List<Neighbor> near =
        near(List.of(new Query(point, Double.POSITIVE_INFINITY)), k, probe).getFirst();
    double square = Squares.radius(Neighbor.squares(near), k);
    return exact(List.of(new Query(point, square)), k).getFirst();
  }

  private int sweepSize() {
    return Math.min(MOST_SWEPT, BATCH_FLOATS / stride);
  }

  /** With a watcher no cell is skipped, and it sees every square between tame points. */
  List<List<Neighbor>> sweep(List<Query> part, int k, Scanner.@Nullable Watcher watcher) {
    Queries queries = Queries.of(index, Lists.transform(part, Query::point));
    float[] columns = index.layout.columns(queries.rows, queries.count);
    Split split =
        watcher != null
            ? null
            : index.splitter.get(index, (long) Splitter.EXACT_CELLS * part.size(), scheduler);
    int workers = Math.clamp(index.records() * part.size() / 4_000_000, 1, scheduler.cores());
    ExactNearest[][] nearest = new ExactNearest[workers][part.size()];
    Sweeper[] sweepers = new Sweeper[workers];
    for (int w = 0; w < workers; w++) {
      Arrays.setAll(nearest[w], q -> new ExactNearest(index, part.get(q), k));
      for (int q = 0; w > 0 && q < part.size(); q++) {
        nearest[w][q].radius = nearest[0][q].radius;
      }
      if (w == 0 && split != null) {
        sweepFringe(split, queries, nearest[0], workers);
      }
      sweepers[w] =
          new Sweeper(split == null ? index : split.core, queries, columns, nearest[w], watcher);
    }
    int leaves = index.shape.leaves();
    // A small index has too few cells to deal them out in groups.
    int group = Math.clamp(leaves / workers / 8, 1, Sweeper.CELLS);
    for (int from = 0; from < leaves; from += PORTION_CELLS * workers) {
      AtomicInteger next = new AtomicInteger(from);
      int to = Math.min(leaves, from + PORTION_CELLS * workers);
      scheduler.parallel(
          workers,
          w -> {
            for (int cell; (cell = next.getAndAdd(group)) < to; ) {
              sweepers[w].sweep(cell, Math.min(to, cell + group));
            }
          });
    }
    Arrays.stream(sweepers).forEach(sweeper -> work.add(sweeper.work()));
    List<List<Neighbor>> found =
        answer(part.size(), q -> expect(nearest, q), q -> merge(nearest, q, k));
    new WildSearch(index, scheduler).complete(part, queries, k, found);
    return found;
  }

  private void sweepFringe(Split split, Queries queries, Nearest[] nearest, int cores) {
    FringeSweeper[] sweepers = new FringeSweeper[Math.min(cores, queries.count)];
    scheduler.parallel(
        sweepers.length,
        w -> {
          int from = queries.count * w / sweepers.length;
          int to = queries.count * (w + 1) / sweepers.length;
          sweepers[w] = new FringeSweeper(split, queries, nearest, from, to);
        });
    for (Boxes part : split.parts) {
      for (int group = 0; group < part.groups(); group += Tables.ROWS) {
        int first = group;
        scheduler.parallel(sweepers.length, w -> sweepers[w].sweep(part, first));
      }
    }
    Arrays.stream(sweepers).forEach(sweeper -> work.add(sweeper.work()));
  }

  /** Any worker's radius holds for all, which spares most of their reads. */
  private static int expect(ExactNearest[][] workers, int q) {
    double radius = Double.POSITIVE_INFINITY;
    for (ExactNearest[] worker : workers) {
      worker[q].sort();
      radius = Math.min(radius, worker[q].radius);
    }
    int rows = 0;
    for (ExactNearest[] worker : workers) {
      worker[q].radius = radius;
      rows += worker[q].expect();
    }
    return rows;
  }

  private static List<Neighbor> merge(ExactNearest[][] workers, int q, int k) {
    List<Neighbor> all = new ArrayList<>();
    for (ExactNearest[] worker : workers) {
      all.addAll(worker[q].measure());
    }
    return nearest(all, k);
  }
}
