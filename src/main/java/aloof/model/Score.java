package aloof.model;

/** The arithmetic that defines the answer. Java rounds every operation and never fuses them. */
public final class Score {
  private Score() {}

  /** The squared distance of two scaled vectors. */
  public static double squaredDistance(double[] p, double[] q) {
    double sum = 0;
    for (int f = 0; f < p.length; f++) {
      double gap = p[f] - q[f];
      sum += gap * gap;
    }
    return sum;
  }

  /** The score from squared distances in rising order. Fewer than k of them bound nothing. */
  public static double of(double[] risingSquares, int k) {
    if (risingSquares.length < k) {
      return Double.POSITIVE_INFINITY;
    }
    double sum = 0;
    for (int i = 0; i < k; i++) {
      sum += Math.sqrt(risingSquares[i]);
    }
    return sum;
  }
}
