package aloof.index.search;

import static aloof.kernel.Kernel.GROUP;

import aloof.index.build.Fringe;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for neighbors only in the {@link Stretches} chosen for each query, in waves from the most
 * promising. It reads no stored value, unless a query is wild.
 *
 * <p>Fetching a stretch costs as much as measuring ten queries against it. So all cores work on one
 * large batch of queries, and deal out the stretches.
 */
final class Prober {
  /** Takes what was found for a query. It is called from several threads. */
  interface Receiver {
    void accept(int query, Witnesses found);
  }

  /** Each query also holds about 4k floats of neighbors. */
  private static final int BATCH_FLOATS = 16_384 * 40;

  /** Deep probes take smaller batches, so that their lists of visits stay under 32 MB. */
  private static final int BATCH_VISITS = 1 << 21;

  /** Only a heap of under a gigabyte makes batches smaller than those two do. */
  private static final long BATCH_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The queries, and the visits, that a core takes at once. */
  private static final int QUERIES = 64;

  private static final int VISITS = 512;

  /** A further core is woken for each this many such portions. */
  private static final int PORTIONS_PER_CORE = 2;

  /** The portions that a core takes between two chances to be cancelled. */
  private static final int PORTIONS_PER_ROUND = 128;

  /** A first batch of this size teaches the {@link ProbeJudge} for the others. */
  private static final int TRIED_FIRST = 512;

  private static final int DIGIT_BITS = 10;

  private final Index index;
  private final Scheduler scheduler;
  private final Stretches stretches;

  /** See {@link Work}. */
  final LongAdder work = new LongAdder();

  Prober(Index index, Scheduler scheduler) {
    this.index = index;
    this.scheduler = scheduler;
    stretches = index.stretches.get();
  }

  /**
   * For each point, finds about the k nearest within its radius, in the frame's units.
   *
   * @param cells about how many cells' worth of rows to look at
   */
  void probe(List<double[]> points, double[] radii, int k, int cells, Receiver receiver) {
    // A probe of all cells misses none.
    Split split =
        cells >= index.shape.leaves()
            ? null
            : index.splitter.get(index, (long) cells * radii.length, scheduler);
    int most = batch(index, k, stretches.wanted(cells));
    int start = split == null || split.judge.hasTried() ? 0 : Math.min(TRIED_FIRST, radii.length);
    int batches = Math.ceilDiv(radii.length - start, most);
    for (int left = batches + Integer.signum(start), from = 0, to; left > 0; left--, from = to) {
      int first = from;
      to = left > batches ? start : from + (radii.length - from) / left;
      new Batch(split, points.subList(from, to), Arrays.copyOfRange(radii, from, to), k, cells)
          .run((query, found) -> receiver.accept(first + query, found));
    }
  }

  /** How many points are probed for at once, if each visits so many stretches. */
  private static int batch(Index index, int k, int visits) {
    long fitting = Math.min(BATCH_VISITS / visits, BATCH_BYTES / queryBytes(index, k, visits));
    return (int)
        Math.min(BATCH_FLOATS / Math.max(index.layout.stride(), k / 2), Math.max(QUERIES, fitting));
  }

  /** About the most heap that a probe for this many points holds at once. */
  static long bytes(Index index, long points, int k, int cells) {
    int visits = Stretches.inCells(Math.clamp(index.shape.leaves(), 1, cells));
    return Math.min(points, batch(index, k, visits)) * queryBytes(index, k, visits);
  }

  /** Its point twice, its {@link Nearest}, and its route and visits. */
  private static long queryBytes(Index index, int k, int visits) {
    return 12L * index.layout.stride() + Nearest.bytes(k) + 12L * visits + 128;
  }

  /** Deals out the numbers under {@code count} in portions. Each core makes its own task. */
  private void deal(int count, int portion, Supplier<IntConsumer> tasks) {
    int cores = Math.clamp(count / portion / PORTIONS_PER_CORE, 1, scheduler.cores());
    IntConsumer[] own = new IntConsumer[cores];
    int round = PORTIONS_PER_ROUND * portion * cores;
    for (int start = 0; start < count; start += round) {
      AtomicInteger next = new AtomicInteger(start);
      int end = Math.min(count, start + round);
      scheduler.parallel(
          cores,
          core -> {
            own[core] = own[core] == null ? tasks.get() : own[core];
            for (int from; (from = next.getAndAdd(portion)) < end; ) {
              for (int i = from; i < Math.min(end, from + portion); i++) {
                own[core].accept(i);
              }
            }
          });
    }
  }

  /** One pass of a radix sort. */
  private static long[] sortByDigit(long[] items, int shift) {
    int mask = (1 << DIGIT_BITS) - 1;
    int[] starts = new int[mask + 2];
    for (long item : items) {
      starts[((int) (item >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit < starts.length; digit++) {
      starts[digit] += starts[digit - 1];
    }
    long[] sorted = new long[items.length];
    for (long item : items) {
      sorted[starts[(int) (item >>> shift) & mask]++] = item;
    }
    return sorted;
  }

  private final class Batch {
    private final Queries queries;
    private final Nearest[] nearest;
    private final int waves;
    private final List<double[]> points;
    private final int k;
    private final int cells;

    /** Each query's stretches by wave. */
    private final int[][][] routes;

    private final @Nullable Split split;
    private final int[] kinds;

    private final ProbeJudge.Way[] ways;

    /** What the fringe has for the queries that also go to the cells. */
    private final @Nullable Nearest[] outer;

    Batch(@Nullable Split split, List<double[]> points, double[] radii, int k, int cells) {
      this.split = split;
      this.points = points;
      this.k = k;
      this.cells = cells;
      queries = new Queries(index, radii.length);
      nearest = new Nearest[radii.length];
      routes = new int[radii.length][][];
      kinds = new int[radii.length];
      ways = new ProbeJudge.Way[radii.length];
      outer = new Nearest[radii.length];
      // Waves only shrink the radii.
      int[] sizes = stretches.waves(cells);
      waves = sizes.length;
      int[][] nowhere = new int[waves][0];
      deal(
          radii.length,
          QUERIES,
          () ->
              q -> {
                queries.set(q, points.get(q));
                nearest[q] = new Nearest(k, radii[q]);
                routes[q] = nowhere;
              });
      int[] tame = IntStream.range(0, radii.length).filter(q -> !queries.isWild(q)).toArray();
      Arrays.fill(ways, ProbeJudge.Way.CELLS);
      if (split != null) {
        probeFringe(split, tame);
      }
      route(tame, way -> way == ProbeJudge.Way.CELLS || way == ProbeJudge.Way.TRIAL, cells, sizes);
      // The fringe has done half of their work.
      route(
          tame,
          way -> way == ProbeJudge.Way.BOTH,
          Math.ceilDiv(cells, 2),
          IntStream.of(sizes).map(size -> Math.ceilDiv(size, 2)).toArray());
    }

    private void route(int[] tame, Predicate<ProbeJudge.Way> going, int depth, int[] sizes) {
      int[] chosen = IntStream.of(tame).filter(q -> going.test(ways[q])).toArray();
      deal(
          Math.ceilDiv(chosen.length, GROUP),
          QUERIES / GROUP,
          () -> {
            StretchChooser chooser = new StretchChooser(index, stretches, depth, sizes);
            return group -> work.add(chooser.choose(queries, chosen, group * GROUP, routes));
          });
    }

    private void probeFringe(Split split, int[] tame) {
      Fringe fringe = split.fringe;
      long[] order = new long[tame.length];
      for (int i = 0; i < tame.length; i++) {
        int row = tame[i] * index.layout.stride();
        order[i] = (long) fringe.boxes.forks.tile(fringe.grid, queries.rows, row) << 32 | tame[i];
      }
      Arrays.sort(order);
      double[] depths = new double[queries.count];
      inOrder(split, order, (probe, q) -> depths[q] = probe.depth(q));
      // In the caller's order, so that the trials are no neighbors.
      for (int q : tame) {
        kinds[q] = ProbeJudge.kind(depths[q], nearest[q].radius, fringe.radius, cells);
        ways[q] = split.judge.way(kinds[q]);
      }
      inOrder(split, order, (probe, q) -> probeFringe(probe, q, depths[q]));
    }

    private void probeFringe(FringeProbe probe, int q, double depth) {
      if (ways[q] == ProbeJudge.Way.CELLS) {
        return;
      }
      Nearest found = nearest[q];
      double radius = found.radius;
      probe.probe(q, depth, cells, found);
      // The judge knows only what holds for most, and the fringe may lack a whole region.
      if (ways[q] == ProbeJudge.Way.FRINGE && found.radius > probe.promised(depth)) {
        ways[q] = ProbeJudge.Way.BOTH;
      }
      if (ways[q] != ProbeJudge.Way.FRINGE) {
        outer[q] = found;
        nearest[q] = new Nearest(k, ways[q] == ProbeJudge.Way.TRIAL ? radius : found.radius);
      }
    }

    private void inOrder(Split split, long[] order, ObjIntConsumer<FringeProbe> step) {
      deal(
          order.length,
          QUERIES,
          () -> {
            FringeProbe probe = new FringeProbe(split, queries);
            return i -> {
              step.accept(probe, (int) order[i]);
              work.add(probe.takeWork());
            };
          });
    }

    void run(Receiver receiver) {
      for (int wave = 0; wave < waves; wave++) {
        scan(visits(wave));
        IntConsumer after = wave + 1 < waves ? q -> nearest[q].thin() : q -> report(q, receiver);
        deal(queries.count, QUERIES, () -> after);
      }
      List<Integer> wild =
          IntStream.range(0, queries.count).filter(queries::isWild).boxed().toList();
      List<List<Search.Neighbor>> found =
          new WildSearch(index, scheduler).probe(Lists.transform(wild, points::get), k, cells);
      for (int i = 0; i < wild.size(); i++) {
        receiver.accept(wild.get(i), Witnesses.of(found.get(i)));
      }
    }

    private void report(int q, Receiver receiver) {
      Nearest fringe = outer[q];
      if (split != null && fringe != null) {
        Nearest both = fringe.with(nearest[q]);
        if (ways[q] == ProbeJudge.Way.TRIAL) {
          split.judge.compare(kinds[q], fringe, nearest[q], both);
        }
        nearest[q] = both;
      }
      if (!queries.isWild(q)) {
        receiver.accept(q, nearest[q].witnesses(index.shape.frame()));
      }
    }

    /** Each is a stretch above a query, and they rise. */
    private long[] visits(int wave) {
      long[] visits = new long[Arrays.stream(routes).mapToInt(route -> route[wave].length).sum()];
      for (int q = 0, next = 0; q < routes.length; q++) {
        for (int stretch : routes[q][wave]) {
          visits[next++] = (long) stretch << 32 | q;
        }
      }
      for (int shift = 0; stretches.count() >>> shift != 0; shift += DIGIT_BITS) {
        visits = sortByDigit(visits, 32 + shift);
      }
      return visits;
    }

    private void scan(long[] visits) {
      float[] ranges = new float[nearest.length];
      for (int q = 0; q < ranges.length; q++) {
        ranges[q] = CellQueries.range(nearest[q].radius, 0);
      }
      deal(
          Math.ceilDiv(visits.length, VISITS),
          1,
          () -> {
            CellQueries visitors =
                new CellQueries(
                    index.shape, queries, nearest, ranges, Math.min(VISITS, ranges.length), false);
            StretchProbe probe = new StretchProbe(index, queries, visitors);
            return part ->
                scan(
                    probe,
                    visitors,
                    visits,
                    part * VISITS,
                    Math.min(visits.length, (part + 1) * VISITS));
          });
    }

    private void scan(StretchProbe probe, CellQueries visitors, long[] visits, int from, int to) {
      for (int i = from; i < to; i++) {
        probe.queue.touched +=
            queries.touch((int) visits[i])
                + (int) index.cells.reach(stretches.from((int) (visits[i] >> 32)));
      }
      for (int i = from; i < to; ) {
        int stretch = (int) (visits[i] >> 32);
        int first = stretches.from(stretch);
        visitors.start(stretches.cell(stretch));
        for (; i < to && visits[i] >> 32 == stretch; i++) {
          visitors.add((int) visits[i], index.cells.reach(first));
        }
        probe.probe(first, stretches.to(stretch));
      }
      work.add(probe.takeWork());
    }
  }
}
