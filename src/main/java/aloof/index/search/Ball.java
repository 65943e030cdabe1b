package aloof.index.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records around a point, without the point or their distances from it. Every live record under
 * reference {@code seen} that isn't among them has a defining squared distance of at least {@code
 * edge}. Stored records never change, so that stays true when some of them die. Immutable.
 *
 * @param refs of different live records, in rising order
 * @param edge 0 if only probes have looked
 * @param wanted how many neighbors the search was for
 * @param cells how many cells it looked at
 * @param found how many references it had when it was made
 */
record Ball(int[] refs, double edge, int seen, int wanted, int cells, int found) {
  /** The cells of an exact search. */
  static final int ALL_CELLS = Integer.MAX_VALUE;

  /** The nearest of some different records, nearest first. Leaving one out draws in the edge. */
  static Ball of(List<Search.Neighbor> near, double edge, int seen, int wanted, int cells) {
    int[] refs = new int[Math.min(near.size(), NeighborCache.withSpare(wanted))];
    Arrays.setAll(refs, i -> near.get(i).ref());
    Arrays.sort(refs);
    double left = refs.length < near.size() ? near.get(refs.length).square() : edge;
    return new Ball(refs, Math.min(edge, left), seen, wanted, cells, refs.length);
  }

  /** Null once it is too thin. Only exact searches add the records that arrive. */
  @Nullable Ball without(BitSet dead) {
    int[] alive = new int[refs.length];
    int count = 0;
    for (int ref : refs) {
      if (!dead.get(ref)) {
        alive[count++] = ref;
      }
    }
    return NeighborCache.withSpare(count) < found && cells != ALL_CELLS
        ? null
        : new Ball(Arrays.copyOf(alive, count), edge, seen, wanted, cells, found);
  }

  /** Its records, measured from the stored values, and some others: each once, nearest first. */
  List<Search.Neighbor> measure(Index index, double[] point, List<Search.Neighbor> others) {
    List<Search.Neighbor> all = index.measure(refs, point);
    for (Search.Neighbor other : others) {
      if (Arrays.binarySearch(refs, other.ref()) < 0) {
        all.add(other);
      }
    }
    all.sort(Search.Neighbor.NEAREST_FIRST);
    return all;
  }
}
