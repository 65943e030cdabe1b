package aloof.solve.coordinator;

import aloof.model.Squares;
import aloof.solve.protocol.CandidateLog;
import java.util.Arrays;
import java.util.BitSet;

/** A candidate being scored. */
final class Pending {
  /** Its place in the coordinator's log. */
  final int place;

  final CandidateLog.Candidate candidate;

  /** The bound that it came with. */
  final double homeBound;

  /** Whether it stands for a tight group in its own bank. */
  final boolean group;

  /**
   * Each bank's nearest known squares. There is one list for each bank, so no record counts twice.
   */
  final double[][] lists;

  /** It has k neighbors at or under this squared distance. */
  double square;

  /** An upper bound on its score, and the score itself once exact. */
  double bound;

  boolean exact;

  /**
   * Whether many of its neighbors equal it. It may well score 0, which alone settles ties around
   * it.
   */
  boolean twinned;

  /** A squared radius that likely holds k neighbors, now or, once it is exact, in the next run. */
  double guess = Double.POSITIVE_INFINITY;

  /** The banks that have had their first probe for it. */
  final BitSet probed = new BitSet();

  Pending(
      int place,
      CandidateLog.Candidate candidate,
      boolean group,
      int banks,
      double square,
      double bound) {
    this.place = place;
    this.candidate = candidate;
    this.group = group;
    this.square = square;
    this.bound = bound;
    homeBound = bound;
    lists = new double[banks][];
    Arrays.fill(lists, Squares.NONE);
  }

  boolean guessed() {
    return guess < Double.POSITIVE_INFINITY;
  }

  /** The k nearest of all banks' lists. */
  double[] merged(int k) {
    double[] list = Squares.NONE;
    for (double[] bank : lists) {
      list = Squares.merge(list, bank, k);
    }
    return list;
  }

  Standings.Scored scored() {
    return new Standings.Scored(candidate.source(), candidate.name(), bound);
  }
}
