package aloof.index;

import static aloof.kernel.Layout.WIDTH;

import aloof.kernel.Kernel;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Nearest neighbors in an index, for many queries at once. A query's own record counts as one. */
public final class Search {
  /** A scaled point, and the squared radius at or under which its neighbors are wanted. */
  public record Query(double[] point, double square) {}

  /** A record and its defining squared distance. */
  public record Neighbor(double square, int ref) {
    static final Comparator<Neighbor> NEAREST_FIRST = Comparator.comparingDouble(Neighbor::square);
  }

  /** Floats of queries in one pass over the cells: they should stay in the second-level cache. */
  private static final int BATCH_FLOATS = 2048 * 40;

  /** A probe visits few cells, so it takes more queries to find some that share one. */
  private static final int PROBE_BATCH_FLOATS = 8 * BATCH_FLOATS;

  private final Index index;
  private final Scheduler scheduler;
  private final double unit;
  private final int stride;

  public Search(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    unit = index.shape.frame().unit;
    stride = index.layout.stride();
  }

  /**
   * For each query, rising upper bounds on the squared distances of up to k different records in
   * its {@code cells} nearest cells. No stored value is read.
   */
  public double[][] probe(List<Query> queries, int k, int cells) {
    double[][] squares = new double[queries.size()][];
    inBatches(
        queries.size(),
        k,
        (from, to) -> {
          List<Query> part = queries.subList(from, to);
          Nearest[] nearest =
              part.stream().map(query -> new Nearest(k, radius(query))).toArray(Nearest[]::new);
          probe(place(part), nearest, cells);
          for (int q = from; q < to; q++) {
            squares[q] = nearest[q - from].squares(unit);
          }
        });
    return squares;
  }

  /** Each query also holds about 2k floats of neighbors. */
  int probeBatch(int k) {
    return PROBE_BATCH_FLOATS / Math.max(stride, k / 2);
  }

  /** A range of a list. */
  private interface Range {
    void run(int from, int to);
  }

  /** Splits queries over the cores. */
  private void inBatches(int count, int k, Range range) {
    int size = Math.clamp(Math.ceilDiv(count, scheduler.cores()), 64, probeBatch(k));
    scheduler.parallel(
        Math.ceilDiv(count, size),
        part -> range.run(part * size, Math.min(count, (part + 1) * size)));
  }

  void probe(Queries queries, Nearest[] nearest, int cells) {
    Tree tree = index.shape.tree();
    float[] squares = new float[Math.ceilDiv(tree.leaves, WIDTH) * WIDTH];
    // The nearest cell goes first, since it shrinks the radius most.
    Visits first = new Visits(tree.leaves);
    Visits rest = new Visits(tree.leaves);
    float limit = 1;
    for (int q = 0; q < queries.count; q++) {
      if (queries.errors[q] == Double.POSITIVE_INFINITY) {
        continue;
      }
      Kernel.ACTIVE.squares(stride, tree.columns, tree.leaves, queries.rows, q * stride, squares);
      Arrays.fill(squares, tree.leaves, squares.length, Float.POSITIVE_INFINITY);
      limit =
          cells >= tree.leaves
              ? Float.MAX_VALUE
              : Math.min(Float.MAX_VALUE, Threshold.find(squares, 0, squares.length, cells, limit));
      int best = -1;
      for (int at = 0; at < squares.length; at += WIDTH) {
        for (int bits = Kernel.ACTIVE.under(squares, at, limit); bits != 0; bits &= bits - 1) {
          int cell = at + Integer.numberOfTrailingZeros(bits);
          int farther = cell;
          if (best < 0 || squares[cell] < squares[best]) {
            farther = best;
            best = cell;
          }
          if (farther >= 0) {
            rest.add(farther, q);
          }
        }
      }
      first.add(best, q);
    }
    Scanner scanner = new Scanner(index, queries, nearest);
    first.scan(scanner);
    rest.scan(scanner);
  }

  /** For each cell, a linked list of the queries that visit it. */
  private static final class Visits {
    private final int[] heads;
    private int[] links = new int[256];
    private int size = 2;

    Visits(int cells) {
      heads = new int[cells];
    }

    void add(int cell, int query) {
      if (size == links.length) {
        links = Arrays.copyOf(links, 2 * size);
      }
      links[size] = query;
      links[size + 1] = heads[cell];
      heads[cell] = size;
      size += 2;
    }

    void scan(Scanner scanner) {
      for (int cell = 0; cell < heads.length; cell++) {
        for (int at = heads[cell]; at != 0; at = links[at + 1]) {
          scanner.admit(cell, links[at]);
        }
        scanner.scanOutward(cell);
      }
    }
  }

  /** For each query, exactly its k nearest records within its radius, nearest first. */
  public List<List<Neighbor>> exact(List<Query> queries, int k) {
    List<List<Neighbor>> found = new ArrayList<>();
    for (List<Query> part : Lists.partition(queries, BATCH_FLOATS / stride)) {
      found.addAll(sweep(part, k, null));
    }
    return found;
  }

  /** With a watcher no cell is skipped, and it sees every square. */
  List<List<Neighbor>> sweep(List<Query> part, int k, Scanner.@Nullable Watcher watcher) {
    Queries queries = place(part);
    float[] columns = index.layout.columns(queries.rows, queries.count);
    int workers = Math.clamp(index.records() * part.size() / 4_000_000, 1, scheduler.cores());
    ExactNearest[][] nearest = new ExactNearest[workers][part.size()];
    AtomicInteger next = new AtomicInteger();
    scheduler.parallel(
        workers,
        w -> {
          Arrays.setAll(
              nearest[w], q -> new ExactNearest(index, part.get(q), k, radius(part.get(q))));
          Scanner scanner = new Scanner(index, queries, nearest[w]);
          float[] squares = new float[Math.ceilDiv(queries.count, WIDTH) * WIDTH];
          for (int cell = next.getAndIncrement();
              cell < index.cells.length;
              cell = next.getAndIncrement()) {
            if (index.cells[cell].length > 0) {
              Kernel.ACTIVE.squares(
                  stride,
                  columns,
                  queries.count,
                  index.shape.tree().centers,
                  cell * stride,
                  squares);
              admit(
                  scanner,
                  cell,
                  squares,
                  queries.errors,
                  watcher == null
                      ? index.cells[cell][0].reach() + index.shape.centerError(cell)
                      : Double.POSITIVE_INFINITY);
              scanner.scan(cell, watcher);
            }
          }
        });
    List<List<Neighbor>> found = new ArrayList<>(Collections.nCopies(part.size(), List.of()));
    inBatches(
        part.size(),
        k,
        (from, to) -> {
          for (int q = from; q < to; q++) {
            found.set(q, merge(nearest, q, k));
          }
        });
    return found;
  }

  private static void admit(
      Scanner scanner, int cell, float[] squares, double[] errors, double reach) {
    for (int q = 0; q < errors.length; q++) {
      if (scanner.reaches(q, (float) Math.sqrt(squares[q]), errors[q], reach)) {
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

  private Queries place(List<Query> queries) {
    return Queries.of(index, queries.stream().map(Query::point).toList());
  }

  private double radius(Query query) {
    return Math.sqrt(query.square()) * unit * (1 + 0x1p-40);
  }
}
