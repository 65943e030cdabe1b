package aloof.index;

import aloof.model.Score;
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

  /** A distance's bits, which order as the distance does, above a reference. */
  private final long[] items;

  /** Takes over the items, which must be about different records. */
  Witnesses(long[] items) {
    Arrays.sort(items);
    this.items = items;
  }

  static long item(float upper, int ref) {
    return (long) Float.floatToRawIntBits(upper) << 32 | ref;
  }

  static float upper(long item) {
    return Float.intBitsToFloat((int) (item >> 32));
  }

  private static long measuredItem(double square, int ref, double unit) {
    return item(Margins.up(Math.sqrt(square) * unit + Margins.TINY), ref);
  }

  /** A neighbor that stands for several equal records counts once. */
  static Witnesses of(List<Search.Neighbor> neighbors, double unit) {
    return new Witnesses(
        neighbors.stream()
            .mapToLong(neighbor -> measuredItem(neighbor.square(), neighbor.ref(), unit))
            .distinct()
            .toArray());
  }

  int size() {
    return items.length;
  }

  /** The same records without the index's margins, at one stored read each. */
  Witnesses measured(Index index, double[] point) {
    for (long item : items) {
      index.pieces.expect((int) item);
    }
    long[] exact = new long[items.length];
    for (int i = 0; i < exact.length; i++) {
      int ref = (int) items[i];
      exact[i] =
          measuredItem(
              Score.squaredDistance(index.point(ref), point), ref, index.shape.frame().unit);
    }
    return new Witnesses(exact);
  }

  Witnesses without(BitSet dead) {
    long[] alive = new long[items.length];
    int count = 0;
    for (long item : items) {
      if (!dead.get((int) item)) {
        alive[count++] = item;
      }
    }
    return count == items.length ? this : new Witnesses(Arrays.copyOf(alive, count));
  }

  /** The nearest of both, each record once, at the lower of its two bounds. */
  Witnesses union(Witnesses other, int most) {
    long[] byRef = new long[items.length + other.items.length];
    Arrays.setAll(
        byRef,
        i -> Long.rotateLeft(i < items.length ? items[i] : other.items[i - items.length], 32));
    Arrays.sort(byRef);
    long[] once = new long[byRef.length];
    int count = 0;
    for (int i = 0; i < byRef.length; i++) {
      if (i == 0 || byRef[i] >> 32 != byRef[i - 1] >> 32) {
        once[count++] = Long.rotateLeft(byRef[i], 32);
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
      sum += upper(items[i]);
    }
    return sum / unit;
  }

  /** The first bounds as squares in the records' own units, up to a squared radius. */
  double[] squares(int most, double limit, double unit) {
    double[] squares = new double[Math.min(most, items.length)];
    for (int i = 0; i < squares.length; i++) {
      squares[i] = upper(items[i]) / unit * (upper(items[i]) / unit);
      if (squares[i] > limit) {
        return Arrays.copyOf(squares, i);
      }
    }
    return squares;
  }
}
