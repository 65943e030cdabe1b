package aloof.solve.bank;

import aloof.index.search.Ranking;
import aloof.solve.protocol.Level;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How much each rung abroad has taken off the bounds so far, and so what a candidate that waits on
 * one is likely to score. For one thread at a time.
 */
final class Shrinkage {
  /**
   * The mean of this power keeps the number of records over a score right, and a few bounds that
   * collapse hardly count.
   */
  private static final int POWER = Level.POWER;

  private static final class Mean {
    double sum;
    long count;
  }

  private final NavigableMap<Integer, Mean> byStep = new TreeMap<>();

  /** For a candidate that has had one rung. */
  void observe(int step, double before, double after) {
    if (before > 0 && before < Ranking.NO_BOUND) {
      Mean mean = byStep.computeIfAbsent(step, _ -> new Mean());
      mean.sum += Math.pow(after / before, POWER);
      mean.count++;
    }
  }

  double likelyScore(Contender one) {
    if (one.exact) {
      return one.bound;
    }
    double product = 1;
    for (Mean mean : byStep.tailMap(one.step, true).values()) {
      product *= mean.sum / (double) mean.count;
    }
    return one.bound * Math.pow(product, 1.0 / POWER);
  }
}
