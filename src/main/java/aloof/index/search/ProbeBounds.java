package aloof.index.search;

import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;

/** Bounds on scores from probes of the whole index. */
final class ProbeBounds {

  private final Index index;
  private final int k;

  private final Prober prober;

  private final Covers covers;

  ProbeBounds(Selection selection, int k, Covers covers, Scheduler scheduler) {
    this.covers = covers;
    index = selection.index;
    this.k = k;

    prober = new Prober(selection.neighbors, scheduler);
  }

  /**
   * Bounds for some {@link Ranked} items that number slots.
   *
   * @param last whether a near miss of the floor is worth reading its neighbors, which costs a
   *     tenth of the next rung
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
        k + 1,
        cells,
        (q, found) -> {
          double bound = found.score(k);
          double seated =
              bound >= floor ? covers.adopt(refs.get(q), found, floor) : Double.POSITIVE_INFINITY;
          if (seated < bound) {
            bounds[q] = seated;
            return;
          }
          boolean nearMiss = last && bound >= floor && bound < floor * Search.LOOSENESS;
          Witnesses near = nearMiss ? found.measured(index, index.point(refs.get(q))) : found;
          bounds[q] = near.score(k);
        });
    return bounds;
  }

  long bytes(long items, int cells) {
    return Prober.bytes(index, items, k + 1, cells);
  }
}
