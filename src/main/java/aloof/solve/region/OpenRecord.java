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
      (a, b) -> a.bound != b.bound ? Double.compare(b.bound, a.bound) : a.id.compareTo(b.id);

  static final Comparator<OpenRecord> GROUPS_ORDER =
      Comparator.comparingDouble((OpenRecord record) -> -record.turn()).thenComparing(BEST_FIRST);

  public final RecordId id;
  public final double[] point;

  /** The section that has it, if it came from a shard's log. */
  int source = Integer.MIN_VALUE;

  double bound;
  Rung rung = Rung.NODE;

  /** The bound that it came with. */
  final double first;

  /** Its nearest k + 1 squares in the sections probed so far. One may be its own. */
  double[] home = Squares.NONE;

  int probed;

  /** How many records its region had received at its last {@link MutualBounds}. */
  int company;

  /** Whether it has had a {@link GroupSearch}. */
  boolean sought;

  /** The squares of the others that the search found. */
  double[] near = Squares.NONE;

  /** How many of the deep probes and the exact search it has had, or has got past. */
  int depth;

  /**
   * The lowest bound that an exact search at home is likely to give. Infinite once it has had its
   * chance of one.
   */
  double hope;

  /** Its nearest squares among the other banks' candidates in the first {@code seen} verdicts. */
  double[] foreign = Squares.NONE;

  int seen;

  /** The same among earlier runs' candidates, which may be the same records. */
  double[] cited = Squares.NONE;

  /** How many verdicts there were when it last looked for a judged group. */
  int seenGroups;

  /** Whether it has had every search at home that pays. */
  boolean ready;

  /** Half the distance to the nearest record whose bound has failed to settle it. */
  double patience = Double.POSITIVE_INFINITY;

  /** Whether {@link TightGroups} has dealt with it. */
  boolean placed;

  /** Whether its queues have seen it under the floor. */
  boolean fallen;

  /** Whether it waits for a nominee's verdict. */
  boolean held;

  /** Which of its region's {@link Queues} it is in. */
  Queues.Place place = Queues.Place.NONE;

  /** Whether it is one of the bank's candidates. The gateway then answers for it. */
  boolean left;

  /** The records that wait for this one's verdict. */
  List<OpenRecord> members = List.of();

  private float turn;

  public OpenRecord(Bounded record) {
    id = record.id();
    point = record.point();
    bound = record.bound();
    first = bound;
  }

  /**
   * See {@link Offer#jitter}. A group keeps its place when a probe lowers its bound, or the next
   * ones would move up until all had been probed for.
   */
  private float turn() {
    turn = turn > 0 ? turn : (float) (bound * Offer.jitter(point));
    return turn;
  }

  public double bound() {
    return bound;
  }

  /**
   * Its nearest known neighbors. Foreign candidates are never in its own bank, so none counts
   * twice.
   */
  public double[] neighbors(int k) {
    return Squares.merge(Squares.withoutSelf(home), Squares.least(foreign, cited), k);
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
    if (cited.length > 0) {
      lower(Score.of(Squares.merge(Squares.withoutSelf(home), cited, k), k), Rung.PROOF);
    }
    if (foreign.length > 0) {
      lower(Score.of(neighbors(k), k), Rung.FOREIGN);
    }
  }

  /** Whether it is under a floor only thanks to this run's candidates. */
  boolean leansOnCandidates(double floor, int k) {
    return (rung == Rung.FOREIGN || rung == Rung.TRIANGLE)
        && seen > 0
        && !left
        && Score.of(Squares.merge(Squares.withoutSelf(home), cited, k), k) >= floor;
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
      return !members.isEmpty() || isAccompanied(k);
    }
    int inner = inner(k);
    return inner > 1 && home[inner] >= home[k] / 4 && home[1] < patience * patience;
  }

  private int inner(int k) {
    int inner = 1;
    while (inner < k && home[inner] < home[k] / 16) {
      inner++;
    }
    return inner;
  }

  /** How many of its bank's records, with itself, a probe has shown to share its tight group. */
  public int groupSize(int k) {
    return home.length > k && tight(k) ? inner(k) : 1;
  }

  /** Whether a record of its bank is known to lie within its reach. */
  boolean isAccompanied(int k) {
    double square = reach(k) * reach(k);
    return (home.length > 1 && home[1] < square) || (near.length > 0 && near[0] < square);
  }

  /** Whether more is known of it than its own node could tell. */
  boolean isKnown(int sections) {
    return probed == sections || rung != Rung.NODE;
  }

  Offer offer(int k) {
    return new Offer(
        new Bounded(id, point, bound),
        Squares.radius(neighbors(k), k),
        Squares.least(Squares.withoutSelf(home), near),
        reach(k),
        tight(k));
  }
}
