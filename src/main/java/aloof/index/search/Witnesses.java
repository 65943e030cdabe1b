package aloof.index.search;

import aloof.index.build.Margins;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Different records near one point, nearest first, each with an upper bound on its distance in the
 * frame's units. Stored records never change, so this stays true at any snapshot of those that the
 * snapshot holds. Immutable.
 */
final class Witnesses {
  static final Witnesses NONE = new Witnesses(new long[0]);

  /** {@link Ranked} items of a distance and a reference. */
  private final long[] items;

  /** Takes over the items, which must be about different records. */
  Witnesses(long[] items) {
    Arrays.sort(items);
    this.items = items;
  }

  private static long measuredItem(double square, int ref, double unit) {
    return Ranked.item(Margins.up(Math.sqrt(square) * unit + Margins.TINY), ref);
  }

  static Witnesses of(List<Search.Neighbor> neighbors, double unit) {
    return new Witnesses(
        neighbors.stream()
            .mapToLong(neighbor -> measuredItem(neighbor.square(), neighbor.ref(), unit))
            .toArray());
  }

  int size() {
    return items.length;
  }

  /** The same records without the index's margins, at one stored read each. */
  Witnesses measured(Index index, double[] point) {
    return of(neighbors(index, point), index.shape.frame().unit);
  }

  List<Search.Neighbor> neighbors(Index index, double[] point) {
    int[] refs = new int[items.length];
    Arrays.setAll(refs, i -> Ranked.number(items[i]));
    return index.measure(refs, point);
  }

  Witnesses without(BitSet dead) {
    long[] alive = new long[items.length];
    int count = 0;
    for (long item : items) {
      if (!dead.get(Ranked.number(item))) {
        alive[count++] = item;
      }
    }
    return count == items.length ? this : new Witnesses(Arrays.copyOf(alive, count));
  }

  /** The nearest of both, each record once, at the lower of its two bounds. */
  Witnesses union(Witnesses other, int most) {
    long[] once = Longs.concat(items, other.items);
    Ranked.sortByNumber(once);
    int count = 0;
    for (long item : once) {
      if (count == 0 || Ranked.number(item) != Ranked.number(once[count - 1])) {
        once[count++] = item;
      }
    }
    Arrays.sort(once, 0, count);
    return new Witnesses(Arrays.copyOf(once, Math.min(count, most)));
  }

  /**
   * A bound on the score of an indexed record at this point. At most one witness is the record
   * itself, and leaving out the nearest can only raise the others.
   */
  double score(int k, double unit) {
    if (items.length <= k) {
      return Double.POSITIVE_INFINITY;
    }
    double sum = 0;
    for (int i = 1; i <= k; i++) {
      sum += Ranked.bound(items[i]);
    }
    return sum / unit;
  }

  /** The first bounds as squares in the records' own units, up to a squared radius. */
  double[] squares(int most, double limit, double unit) {
    double[] squares = new double[Math.min(most, items.length)];
    for (int i = 0; i < squares.length; i++) {
      squares[i] = Ranked.bound(items[i]) / unit * (Ranked.bound(items[i]) / unit);
      if (squares[i] > limit) {
        return Arrays.copyOf(squares, i);
      }
    }
    return squares;
  }
}
