package aloof.solve.bank;

import aloof.model.Score;
import java.util.Arrays;

/** Bounds the score of a record p from a bound on that of another, q. */
final class Triangle {
  private Triangle() {}

  /**
   * Each of q's k neighbors is within dist(p, q) more of p, and if p is one of them, q takes its
   * place; so score(p) ≤ score(q) + k dist(p, q). Rounding moves each side by under (d + k + 3)
   * 2^-53 of its size, and underflow by under k 2^-530. Two cases need no margin, and so can settle
   * a tie: equal records have the same score to the bit, and see {@link #asFarAsItsTwins}.
   *
   * @param square the defining squared distance of the two
   */
  static double bound(double[] p, double[] q, double square, double boundOfQ, int k) {
    if (square == 0 && Arrays.equals(p, q)) {
      return boundOfQ;
    }
    if (boundOfQ == 0 && asFarAsItsTwins(p, q)) {
      double[] squares = new double[k];
      Arrays.fill(squares, square);
      return Score.of(squares, k);
    }
    return (boundOfQ + k * Math.sqrt(square)) * (1 + 1e-12) + 1e-150;
  }

  /**
   * Whether every x at a defining distance of 0 from q has just q's defining distance from p. Such
   * an x need not equal q: a square underflows where they differ by under 2^-537. So take each
   * feature. If p's value is q's, its term is 0 for both. If q's is at least 2^-400 in size, its
   * neighbors in float64 are too far, and x has that very value. Otherwise both are under 2^-399,
   * and subtracting either from a value of at least 2^-300 leaves it as it was.
   */
  private static boolean asFarAsItsTwins(double[] p, double[] q) {
    for (int f = 0; f < p.length; f++) {
      if (p[f] != q[f] && Math.abs(q[f]) < 0x1p-400 && Math.abs(p[f]) < 0x1p-300) {
        return false;
      }
    }
    return true;
  }
}
