package aloof.index.search;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.kernel.Kernel;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Nearest neighbors in an index, for many queries at once. A query's own record counts as one. */
public final class Search {
  /**
   * A scaled point, and the squared radius at or under which its neighbors are wanted.
   *
   * @param salt hides a candidate in the {@link NeighborCache}, or names a search for members;
   *     otherwise 0
   */
  public record Query(double[] point, double square, long salt) {
    public Query(double[] point, double square) {
      this(point, square, 0);
    }
  }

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
   * @param own whether the queries are the bank's own records, which the {@link NeighborCache} may
   *     keep
   */
  public record Probe(int cells, boolean measured, boolean own) {}

  /** Floats of queries in one pass over the cells: they should stay in the second-level cache. */
  private static final int BATCH_FLOATS = 2048 * 40;

  /** The cells that a core scans between two chances to be cancelled. */
  private static final int PORTION_CELLS = 256;

  /** The index's bounds on distances are rarely looser than this. */
  static final double LOOSENESS = 1.012;

  private final Index index;
  private final Scheduler scheduler;

  private final int stride;

  public Search(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;

    stride = index.layout.stride();
  }

  /** About the most heap that a search of this many cells holds at once. 0 cells is exact. */
  public long bytes(int queries, int k, int cells) {
    int most = NeighborCache.withSpare(k);
    long batch =
        cells > 0
            ? Prober.bytes(index, queries, most, cells)
            : Math.min(queries, BATCH_FLOATS / stride) * Nearest.bytes(most) * scheduler.cores();
    // Each answer is held as witnesses and as squares.
    return batch + 16L * most * queries;
  }

  /** For each query, rising upper bounds on the squared distances of up to k different records. */
  public double[][] probe(List<Query> queries, int k, Probe how) {
    Witnesses[] found = new Witnesses[queries.size()];
    NeighborCache.Key[] keys = new NeighborCache.Key[queries.size()];
    for (int q = 0; how.own && q < found.length; q++) {
      keys[q] = new NeighborCache.Point(queries.get(q).point);
      NeighborCache.Entry known = index.memory.recall(keys[q], k, how.cells, index.live);
      if (known != null && (known.witnesses().isMeasured() || known.witnesses().size() == 0)) {
        found[q] = known.witnesses();
      }
    }
    int[] open = IntStream.range(0, found.length).filter(q -> found[q] == null).toArray();
    probe(
        Arrays.stream(open).mapToObj(queries::get).toList(),
        how.own ? NeighborCache.withSpare(k) : k,
        how,
        false,
        (i, near) -> {
          int q = open[i];
          Witnesses best = how.measured ? near.measured(index, queries.get(q).point) : near;
          found[q] = how.own ? index.memory.add(keys[q], best, k, how.cells, index.live) : best;
        });
    double[][] squares = new double[found.length][];
    Arrays.setAll(squares, q -> found[q].squares(k, queries.get(q).square));
    return squares;
  }

  /** What a probe finds, to be measured by the caller. */
  Witnesses[] witnesses(List<Query> queries, int k, int cells, boolean members) {
    Witnesses[] found = new Witnesses[queries.size()];
    probe(queries, k, new Probe(cells, true, false), members, (q, near) -> found[q] = near);
    return found;
  }

  private void probe(
      List<Query> queries, int k, Probe how, boolean members, Prober.Receiver receiver) {
    new Prober(index, members, scheduler)
        .probe(
            Lists.transform(queries, Query::point),
            queries.stream()
                .mapToDouble(
                    query ->
                        index.shape.frame().length(query.square) * (how.measured ? LOOSENESS : 1))
                .toArray(),
            k,
            how.cells,
            receiver);
  }

  /** Keeps what an exact search for the bank's own records found, for later probes. */
  public void remember(List<Query> queries, int k, List<List<Neighbor>> found) {
    for (int q = 0; q < queries.size(); q++) {
      var _ =
          index.memory.add(
              new NeighborCache.Point(queries.get(q).point),
              Witnesses.of(found.get(q)),
              k,
              NeighborCache.ALL_CELLS,
              index.live);
    }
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
    for (List<Query> part : Lists.partition(queries, BATCH_FLOATS / stride)) {
      found.addAll(sweep(part, k, null));
    }
    return found;
  }

  /** With a watcher no cell is skipped, and it sees every square between tame points. */
  List<List<Neighbor>> sweep(List<Query> part, int k, Scanner.@Nullable Watcher watcher) {
    Queries queries = Queries.of(index, Lists.transform(part, Query::point));
    float[] columns = index.layout.columns(queries.rows, queries.count);
    int workers = Math.clamp(index.records() * part.size() / 4_000_000, 1, scheduler.cores());
    ExactNearest[][] nearest = new ExactNearest[workers][part.size()];
    Scanner[] scanners = new Scanner[workers];
    for (int w = 0; w < workers; w++) {
      Arrays.setAll(nearest[w], q -> new ExactNearest(index, part.get(q), k));
      scanners[w] = new Scanner(index, queries, nearest[w]);
    }
    int leaves = index.shape.leaves();
    for (int from = 0; from < leaves; from += PORTION_CELLS * workers) {
      AtomicInteger next = new AtomicInteger(from);
      int to = Math.min(leaves, from + PORTION_CELLS * workers);
      scheduler.parallel(
          workers,
          w -> {
            float[] squares = new float[Math.ceilDiv(queries.count, WIDTH) * WIDTH];
            for (int cell; (cell = next.getAndIncrement()) < to; ) {
              if (index.cells.first(cell) < index.cells.end(cell)) {
                Kernel.ACTIVE.squares(
                    stride, columns, queries.count, index.shape.centers(), cell * stride, squares);
                admit(scanners[w], cell, squares, queries, watcher != null);
                scanners[w].scan(cell, watcher);
              }
            }
          });
    }
    List<List<Neighbor>> found = new ArrayList<>(Collections.nCopies(part.size(), List.of()));
    inBatches(
        part.size(),
        (from, to) -> {
          for (int q = from; q < to; q++) {
            found.set(q, merge(nearest, q, k));
          }
        });
    new WildSearch(index, scheduler).complete(part, queries, k, found);
    return found;
  }

  private void admit(Scanner scanner, int cell, float[] squares, Queries queries, boolean all) {
    double reach = index.cells.reach(index.cells.first(cell)) + index.shape.centerError(cell);
    for (int q = 0; q < queries.count; q++) {
      if (!queries.isWild(q)
          && (all || scanner.reaches(q, (float) Math.sqrt(squares[q]), queries.errors[q], reach))) {
        scanner.admit(cell, q);
      }
    }
  }

  /** Any worker's radius holds for all, which spares most of their reads. */
  private static List<Neighbor> merge(ExactNearest[][] workers, int q, int k) {
    double radius = Double.POSITIVE_INFINITY;
    for (ExactNearest[] worker : workers) {
      worker[q].sort();
      radius = Math.min(radius, worker[q].radius);
    }
    List<Neighbor> all = new ArrayList<>();
    for (ExactNearest[] worker : workers) {
      worker[q].radius = radius;
      all.addAll(worker[q].measure());
    }
    all.sort(Neighbor.NEAREST_FIRST);
    return all.subList(0, Math.min(k, all.size()));
  }
}
