package aloof.index.search;

import aloof.model.Squares;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Bounds on scores from probes of the whole index. */
final class ProbeBounds {
  /** Past this, the next rung probes again. */
  private static final long MOST_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final Index index;
  private final int k;

  private final Prober prober;

  private final Covers covers;

  /** By reference: the squares from the last probes that left a record open. */
  private final Map<Integer, double[]> kept = new ConcurrentHashMap<>();

  /** The covers' changes before those probes. A later seat may lie among their finds. */
  private long changes;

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
    forgetStale();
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
          if (last
              && bounds[q] >= floor
              && keptBytes() < MOST_KEPT_BYTES
              && covers.hosts(near.refs()).length == 0) {
            double[] squares = Search.Neighbor.squares(near.neighbors());
            kept.put(refs.get(q), Squares.within(squares, Double.POSITIVE_INFINITY, k + 1));
          }
        });
    return bounds;
  }

  private void forgetStale() {
    long now = covers.changes();
    if (now != changes) {
      kept.clear();
      changes = now;
    }
  }

  /** See {@link Climber#takeNearest}. */
  double @Nullable [] takeNearest(int ref) {
    forgetStale();
    return kept.remove(ref);
  }

  long keptBytes() {
    return kept.size() * (Double.BYTES * (k + 1L) + 72);
  }

  long bytes(long items, int cells) {
    return Prober.bytes(index, items, k + 1, cells);
  }
}
