package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.index.search.Search;
import aloof.model.RecordId;
import aloof.model.Score;
import aloof.model.Squares;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Rung;
import java.util.Comparator;

/** One of the bank's records that its shard couldn't settle, and all that is known of its score. */
final class Contender {
  /** The list's order. Records without a bound have none, and their ids' would tell of those. */
  static final Comparator<Contender> BEST_FIRST =
      (a, b) -> {
        int order = Double.compare(b.bound, a.bound);
        if (order == 0 && a.bound >= Ranking.NO_BOUND) {
          order = Integer.compare(a.shuffled, b.shuffled);
        }
        return order != 0 ? order : a.id.compareTo(b.id);
      };

  final RecordId id;
  final double[] point;

  /** Its place in a random order that only its values decide. */
  final int shuffled;

  double bound;
  Rung by = Rung.BANK;

  /** A squared radius that holds k + 1 of its bank's neighbors. */
  double square;

  /** The rung that it waits for: one of {@link HomeLadder}'s, and then of {@link Cascade}'s. */
  int step;

  /** The same for k of all banks' neighbors, once it has been abroad. */
  double pooledSquare = Double.POSITIVE_INFINITY;

  /**
   * Bounds on its nearest squares in its bank, up to k. They are exact once it is {@code searched}.
   */
  double[] home = Squares.NONE;

  boolean searched;

  /** Bounds on its nearest squares among the other banks' candidates of earlier runs. */
  double[] cited = Squares.NONE;

  /** The same among this run's, of the first {@code seen} that were {@link Published}. */
  double[] foreign = Squares.NONE;

  int seen;

  /** Its bound just before its first verdict. */
  double boundAtLeaving;

  /** Its place in the run's part of the disclosure log, or -1. */
  int token = -1;

  /** The rung that its next verdict is from, unless that covers several. */
  int pending = -1;

  /** Whether it has a bound from abroad, and whether that is its score. */
  boolean judged;

  boolean exact;

  /** Whether its score could settle a record that some bank keeps back. */
  boolean wanted;

  /** Half the distance to the nearest record that it has waited for in vain. */
  double patience = Double.POSITIVE_INFINITY;

  /** Whether its bound is from a record that scores 0. No other verdict is likely to lower that. */
  boolean besideEquals;

  /** Whether its verdict is unlikely to settle any other record, even if it lies in a group. */
  boolean alone;

  /** Whether others have waited for its verdict. */
  boolean nominee;

  /** How many {@link Centers} there were when it last met them. */
  long met;

  // In a Burst: the version that it has met, how near another must be for it to wait, and whether
  // it does.
  int anchored;
  double mesh;
  boolean waits;

  Contender(Bounded record, double square, int step) {
    id = record.id();
    point = record.point();
    bound = record.bound();
    shuffled = Ranking.shuffled(point, 0);
    this.square = square;
    this.step = step;
  }

  /** One that has had no rung. */
  Contender(Bounded record) {
    this(record, Double.POSITIVE_INFINITY, HomeLadder.WHOLE_BANK);
  }

  /** About the heap that one takes, with two of its lists. */
  static long bytes(int features, int k) {
    return 160 + Double.BYTES * (features + 2L * k);
  }

  void lower(double value, Rung rung) {
    if (value < bound) {
      bound = value;
      by = rung;
    }
  }

  boolean hasLeft() {
    return token >= 0;
  }

  boolean hasTwin() {
    return home.length > 0 && home[0] == 0;
  }

  /** Whether it could leave now. */
  boolean isReady() {
    return step == HomeLadder.READY && !hasLeft();
  }

  /** Whether the present hub has had it. */
  boolean isAbroad() {
    return judged && step > HomeLadder.READY;
  }

  /** Its nearest known neighbors. No candidate of another bank is among those at home. */
  double[] neighbors(int k) {
    return Squares.merge(home, Squares.least(foreign, cited), k);
  }

  /**
   * Whether it lies in a tight group: some of its neighbors at home are within a quarter of the
   * k-th's distance, and none between that and a half. Merely dense data has no such gap.
   */
  boolean isTight(int k) {
    return groupSize(k) > 1 && !besideEquals && home[0] < patience * patience;
  }

  /** How many of its bank's records share such a group, with itself. */
  int groupSize(int k) {
    if (home.length < k) {
      return 1;
    }
    int inner = 0;
    while (home[inner] < home[k - 1] / 16) {
      inner++;
    }
    return home[inner] >= home[k - 1] / 4 ? inner + 1 : 1;
  }

  /**
   * Whether it has turned out to lie in a group that is ordinary once pooled. It then gets its
   * score, which settles the others. A bank's only member of a group looks lone, but its bound
   * falls as far.
   */
  boolean isCenter(int k, double cutoff) {
    double half = k * reach(k);
    return isAbroad()
        && !alone
        && home.length == k
        && bound < half
        && (isTight(k) || bound < Math.max(cutoff / 1.5, half / 2));
  }

  Search.Query query() {
    return new Search.Query(point, square);
  }

  /** Within this distance, another record's verdict may well halve its score at home. */
  double reach(int k) {
    return Math.min(home.length < k ? bound : Score.of(home, k), Ranking.NO_BOUND) / (2 * k);
  }

  DisclosureLog.Candidate candidate() {
    return DisclosureLog.Candidate.of(id, point);
  }
}
