package aloof.solve.protocol;

import java.util.function.DoubleToLongFunction;

/** Where a list's cut-off is likely to end, or a little under. */
public final class Level {
  private Level() {}

  /**
   * It is that of a list that is longer by half the usual error of a count, and the more so with
   * each round. So it falls under the cut-off once few more scores are expected to reach that, and
   * holds back nothing in the end.
   *
   * @param round how many waves have had candidates
   * @param expected how many records are expected to reach a score
   */
  public static double of(int places, int round, DoubleToLongFunction expected) {
    double spare = Math.sqrt(places) * Math.pow(2, round - 2);
    return Histogram.highestWith(places + Math.min(places, spare), expected::applyAsLong);
  }
}
