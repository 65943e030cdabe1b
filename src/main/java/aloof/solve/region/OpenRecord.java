package aloof.solve.region;

import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Offer;
import java.util.Comparator;
import java.util.List;

/** A record that its shard couldn't settle, and all that has been learned about it since. */
public final class OpenRecord {
  static final Comparator<OpenRecord> BEST_FIRST =
      (a, b) ->
          a.priority != b.priority ? Double.compare(b.priority, a.priority) : a.id.compareTo(b.id);

  public final RecordId id;
  public final double[] point;
  double bound;
  Rung rung = Rung.NODE;

  /** See {@link Offer#priority}. It is set for each ranking. */
  double priority;

  /** Its nearest k + 1 squares in the groups probed so far. One may be its own. */
  double[] home = Squares.NONE;

  int probed;

  /** How many of the deep probes and the exact search it has had, or has got past. */
  int depth;

  /** Its nearest squares among the other banks' candidates in the first {@code seen} verdicts. */
  double[] foreign = Squares.NONE;

  int seen;

  /** Half the distance to the nearest record whose bound has failed to settle it. */
  double patience = Double.POSITIVE_INFINITY;

  /** Whether {@link TightGroups} has dealt with it. */
  boolean placed;

  /** Whether it waits for a nominee's verdict. */
  boolean held;

  /** Whether one of its members is known to equal it. */
  boolean twinned;

  /** The records that wait for this one's verdict. */
  List<OpenRecord> members = List.of();

  public OpenRecord(Bounded record) {
    id = record.id();
    point = record.point();
    bound = record.bound();
  }

  public double bound() {
    return bound;
  }

  /**
   * Its nearest known neighbors. Foreign candidates are never in its own bank, so none counts
   * twice.
   */
  public double[] neighbors(int k) {
    return Squares.merge(Squares.withoutSelf(home), foreign, k);
  }

  Search.Query query(int k) {
    return new Search.Query(point, Squares.radius(home, k + 1));
  }

  void lower(double value, Rung source) {
    if (value < bound) {
      bound = value;
      rung = source;
    }
  }

  void setHome(double[] list, Rung source, int k) {
    home = list;
    lower(Score.of(Squares.withoutSelf(home), k), source);
    if (foreign.length > 0) {
      lower(Score.of(neighbors(k), k), Rung.FOREIGN);
    }
  }

  /** Within this distance, another record's verdict may well halve its bound. */
  double reach(int k) {
    return Math.min(patience, bound / (2 * k));
  }

  /**
   * Whether it lies in a tight group: some of its neighbors are within a quarter of the k-th's
   * distance, and none between that and a half. Merely dense data has no such gap. Until it has
   * been probed for, having members must do. A verdict from its group ends all that.
   */
  boolean tight(int k) {
    if (home.length <= k) {
      return !members.isEmpty() || (home.length > 1 && home[1] < reach(k) * reach(k));
    }
    int near = 1;
    while (near < k && home[near] < home[k] / 16) {
      near++;
    }
    return near > 1 && home[near] >= home[k] / 4 && home[1] < patience * patience;
  }

  Offer offer(int k, boolean groupsFirst) {
    return new Offer(
        new Bounded(id, point, bound),
        priority,
        Squares.radius(neighbors(k), k),
        Squares.withoutSelf(home),
        reach(k),
        tight(k),
        keptPlaces(groupsFirst));
  }

  /**
   * The places that it keeps in a batch for its members, unless groups mostly turn out ordinary.
   */
  int keptPlaces(boolean groupsFirst) {
    return groupsFirst ? 0 : members.size();
  }
}
