package aloof.solve.protocol;

import java.util.function.DoubleToLongFunction;

/** Where a list's cut-off is likely to end, or a little under. */
public final class Level {
  /**
   * The shares of the places that the first two waves aim at. The first's candidates have the
   * highest bounds, which are also the loosest, so they make the others look lower than they are.
   */
  private static final double[] EARLY = {0.4, 0.6};

  private Level() {}

  /** Whether a wave aims at all the places. */
  public static boolean isFinal(int round) {
    return round >= EARLY.length;
  }

  /**
   * At first it is that of a shorter list. Then it is that of one that is longer by the usual error
   * of a count, and the more so with each round. So it falls under the cut-off once few more scores
   * are expected to reach that, and holds back nothing in the end.
   *
   * @param round how many waves have had candidates
   * @param expected how many records are expected to reach a score
   */
  public static double of(int places, int round, DoubleToLongFunction expected) {
    double rank =
        !isFinal(round)
            ? EARLY[round] * places
            : places + Math.min(places, Math.sqrt(places) * Math.pow(2, round - 2));
    return Histogram.highestWith(rank, expected::applyAsLong);
  }
}
