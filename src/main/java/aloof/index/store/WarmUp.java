package aloof.index.store;

import aloof.chore.GaveWay;
import aloof.chore.Yielding;
import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Revision;
import aloof.index.build.Segment;
import aloof.index.build.Workspace;
import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Ranked;
import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Unavailable;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Has the JVM compile the index's code before a process's first run, by doing once what a run does.
 * Compiling costs several times a night's work, and no cache of JDK 25 holds compiled code. The
 * records are the node's own, since others would train the compiler on the wrong branches.
 */
final class WarmUp {
  private static final System.Logger LOG = System.getLogger("aloof.index");

  /** A node with fewer records, of 40 features, has no run that is worth it. */
  private static final long RECORDS = Long.getLong("aloof.rehearsal", 400_000);

  private static final Duration POLL = Duration.ofMillis(500);
  private static final int K = 50;
  private static final int NIGHTS = 4;
  private static final int CLIMBS = 8;
  private static final int BEAM = 64;

  private final IndexStore store;
  private final double[] scales;
  private final Yielding scheduler;

  WarmUp(IndexStore store, double[] scales, Yielding scheduler) {
    this.store = store;
    this.scales = scales;
    this.scheduler = scheduler;
  }

  void once(
      LongFunction<List<? extends Rows>> sample, BooleanSupplier loading, Consumer<Rows> then) {
    long records = RECORDS * 40 / Math.max(40, scales.length);
    if (records <= 0) {
      return;
    }
    try (IndexStore.Space space = store.workspace(1)) {
      // A whole bank loads at the pace of its slowest machine, which has no time to spare.
      while (loading.getAsBoolean() || sample.apply(records).isEmpty()) {
        scheduler.sleep(POLL);
        scheduler.check();
      }
      long start = scheduler.nanos();
      List<? extends Rows> pieces = sample.apply(records / 2);
      run(pieces, space);
      pieces.stream().max(Comparator.comparingInt(Rows::count)).ifPresent(then);
      LOG.log(
          System.Logger.Level.INFO,
          "Warmed up in " + (scheduler.nanos() - start) / 1_000_000 + " ms.");
    } catch (GaveWay _) {
      // A run does the rest.
    } catch (Unavailable e) {
      // A piece of an open load may be deleted. Only the first run's speed is at stake.
      LOG.log(System.Logger.Level.INFO, "The warm-up ended early: " + e.getMessage());
    }
  }

  /** The base is in files, as a stored one is, and the arrivals are on the heap. */
  private void run(List<? extends Rows> sample, Workspace space) {
    Base built = Revision.build(scales, night(sample, 0), space, scheduler).base();
    Map<Blocks, FileBlocks> copies = new LinkedHashMap<>();
    try {
      for (Segment segment : built.lasting()) {
        scheduler.check();
        copies.put(segment.blocks(), FileBlocks.copyOf(segment, built.layout(), store.folder()));
      }
      copies.values().forEach(copy -> copy.prepare(true));
      Base base = built.in(copies);
      for (int night = 1; night <= NIGHTS; night++) {
        Revision revision = Revision.of(base, night(sample, night), space, scheduler).orElseThrow();
        Index index = Index.of(revision, null, scheduler);
        if (night > 1) {
          index.prepare(scheduler);
        }
        search(index, climb(index));
        base = index.base();
      }
    } finally {
      copies.values().forEach(FileBlocks::discard);
    }
  }

  /** Each night one stretch of every piece goes, and another comes. */
  private static List<LiveRows> night(List<? extends Rows> sample, int night) {
    List<LiveRows> pieces = new ArrayList<>();
    for (Rows rows : sample) {
      BitSet dead = new BitSet();
      int stretch = rows.count() / 32;
      dead.set(night * stretch, (night + NIGHTS) * stretch);
      pieces.add(new LiveRows(rows, dead));
    }
    return pieces;
  }

  /** Returns the most isolated records. */
  private List<Search.Query> climb(Index index) {
    Climber climber = new Climber(index, K, Climber.Plan.EVERY_PROBE, scheduler);
    List<Search.Query> queries = new ArrayList<>();
    double cutoff = 0;
    for (int step = 0; step < CLIMBS; step++) {
      for (long item : climber.climb(cutoff, cutoff, BEAM)) {
        double[] point = index.point(index.refs(Ranked.number(item))[0]);
        double radius = Ranked.bound(item) / K;
        queries.add(new Search.Query(point, radius * radius));
      }
      cutoff = climber.rest() * 0.7;
    }
    return queries;
  }

  private void search(Index index, List<Search.Query> queries) {
    Search search = new Search(index, scheduler);
    List<Search.Query> unbounded =
        Lists.transform(
            queries, query -> new Search.Query(query.point(), Double.POSITIVE_INFINITY));
    search.near(unbounded, K + 1, new Search.Probe(8, false));
    search.near(queries, K + 1, new Search.Probe(8, true));
    search.exact(queries, K + 1);
    // Pooling leaves radii that hold next to nothing on one node, which takes other loops.
    List<Search.Query> tight =
        Lists.transform(queries, query -> new Search.Query(query.point(), query.square() / 2));
    search.near(tight, K + 1, new Search.Probe(4, true));
    search.exact(tight, K + 1);
  }
}
