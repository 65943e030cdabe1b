package aloof.index.search;

import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on scores from probes of the whole index, and all that a climb asks of the {@link
 * NeighborCache} or leaves in it.
 */
final class ProbeBounds {
  /** A bound from the neighbors that an earlier probe of this many cells found. */
  record Recalled(double bound, int cells) {}

  private final Index index;
  private final int k;
  private final BitSet live;
  private final boolean inherited;
  private final Prober prober;

  private final Covers covers;

  ProbeBounds(Index index, int k, Covers covers, Scheduler scheduler) {
    this.covers = covers;
    this.index = index;
    this.k = k;
    live = index.live;
    inherited = index.memory.hasRecords();
    prober = new Prober(index, false, scheduler);
  }

  /**
   * Bounds for some {@link Ranked} items that number slots.
   *
   * @param last whether a near miss of the floor is worth reading its neighbors, which costs a
   *     tenth of what its region would do next
   */
  double[] probe(long[] items, int cells, double floor, boolean last) {
    List<Integer> refs =
        Arrays.stream(items).mapToObj(item -> index.ref(Ranked.number(item))).toList();
    refs.forEach(index.pieces::expect);
    double[] radii = new double[items.length];
    Arrays.fill(radii, Double.POSITIVE_INFINITY);
    double[] bounds = new double[items.length];
    prober.probe(
        Lists.transform(refs, index::point),
        radii,
        NeighborCache.withSpare(k + 1),
        cells,
        (q, found) -> {
          double bound = found.score(k);
          if (bound >= floor && covers.adopt(refs.get(q), found, floor)) {
            bounds[q] = bound;
            return;
          }
          boolean nearMiss = last && bound >= floor && bound < floor * Search.LOOSENESS;
          Witnesses near = nearMiss ? found.measured(index, index.point(refs.get(q))) : found;
          bounds[q] =
              index
                  .memory
                  .add(new NeighborCache.Ref(refs.get(q)), near, k + 1, cells, live)
                  .score(k);
        });
    return bounds;
  }

  long bytes(long items, int cells) {
    return Prober.bytes(index, items, NeighborCache.withSpare(k + 1), cells);
  }

  /** Null unless an earlier run probed the slot's record. */
  @Nullable Recalled recall(int slot) {
    NeighborCache.Entry known = inherited ? entry(slot) : null;
    return known == null ? null : new Recalled(known.witnesses().score(k), known.cells());
  }

  private NeighborCache.@Nullable Entry entry(int slot) {
    return index.memory.recall(new NeighborCache.Ref(index.ref(slot)), k + 1, 0, live);
  }
}
