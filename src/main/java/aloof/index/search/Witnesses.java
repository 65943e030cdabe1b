package aloof.index.search;

import aloof.model.Score;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Different records near one point, nearest first, each with an upper bound on its defining
 * distance. Immutable.
 */
final class Witnesses {
  static final Witnesses NONE = new Witnesses(new long[0]);

  /** {@link Ranked} items of a distance and a reference. */
  final long[] items;

  /** Takes over the items, which must be about different records. */
  Witnesses(long[] items) {
    Arrays.sort(items);
    this.items = items;
  }

  /** The factor lets {@link #neighbors} undo the root's rounding. */
  static Witnesses of(List<Search.Neighbor> neighbors) {
    long[] items = new long[neighbors.size()];
    for (int i = 0; i < items.length; i++) {
      Search.Neighbor neighbor = neighbors.get(i);
      items[i] = Ranked.item(Math.sqrt(neighbor.square()) * (1 + 0x1p-40), neighbor.ref());
    }
    return new Witnesses(items);
  }

  /** With some more records, whose distances it leaves unbounded. They must all differ. */
  Witnesses with(int[] more) {
    int[] own = refs();
    Arrays.sort(own);
    long[] all = Arrays.copyOf(items, items.length + more.length);
    int size = items.length;
    for (int ref : more) {
      if (Arrays.binarySearch(own, ref) < 0) {
        all[size++] = Ranked.item(Double.POSITIVE_INFINITY, ref);
      }
    }
    return new Witnesses(Arrays.copyOf(all, size));
  }

  /** The same records without the index's margins, at one stored read each. */
  Witnesses measured(Index index, double[] point) {
    expect(index);
    return of(measure(index, point));
  }

  /** Starts to fetch the records' values, and returns their number. */
  int expect(Index index) {
    for (long item : items) {
      index.expect(Ranked.number(item));
    }
    return items.length;
  }

  /** With their defining squares, in a list that may be changed. */
  List<Search.Neighbor> measure(Index index, double[] point) {
    List<Search.Neighbor> all = new ArrayList<>(items.length);
    for (int ref : refs()) {
      all.add(new Search.Neighbor(Score.squaredDistance(index.point(ref), point), ref));
    }
    return all;
  }

  int[] refs() {
    int[] refs = new int[items.length];
    Arrays.setAll(refs, i -> Ranked.number(items[i]));
    return refs;
  }

  /**
   * A bound on the score of an indexed record at this point. At most one witness is the record
   * itself, and leaving out the nearest can only raise the others.
   */
  double score(int k) {
    if (items.length <= k) {
      return Double.POSITIVE_INFINITY;
    }
    double sum = 0;
    for (int i = 1; i <= k; i++) {
      sum += Ranked.bound(items[i]);
    }
    return sum;
  }

  /** With their bounds as squares, in a list that may be changed. */
  List<Search.Neighbor> neighbors() {
    List<Search.Neighbor> all = new ArrayList<>(items.length);
    for (long item : items) {
      double square = Ranked.bound(item) * Ranked.bound(item);
      if (square < Double.POSITIVE_INFINITY) {
        all.add(new Search.Neighbor(square, Ranked.number(item)));
      }
    }
    return all;
  }
}
