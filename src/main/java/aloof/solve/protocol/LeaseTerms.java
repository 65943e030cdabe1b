package aloof.solve.protocol;

import aloof.index.search.Covers;
import aloof.model.Squares;
import java.util.List;

/** How wide a new lease is, and whether it will serve. No choice here can make a bound wrong. */
public final class LeaseTerms {
  /** A tight group's last members are hardly farther than this many times its k-th. */
  private static final double RIM = 1.35;

  /** A later member is two radii from the center, and the witnesses are one more. */
  private static final int RADII_TO_NEIGHBORS = 3;

  private LeaseTerms() {}

  /**
   * For a center with k neighbors within this squared distance, and each bank's nearest squares.
   */
  public static float radius(double square, List<double[]> lists, int k) {
    double rim = RIM * RIM * square;
    double last = square;
    for (double[] list : lists) {
      double[] inside = Squares.within(list, rim, k);
      // A full list may have left members out.
      last =
          Math.max(
              last, inside.length == k ? rim : inside.length == 0 ? 0 : inside[inside.length - 1]);
    }
    // A step up, so that the last member is inside and no radius is 0.
    return Covers.coarse(Covers.up(Math.sqrt(last) * (1 + 0x1p-19)));
  }

  /** No wider lease would also settle the members that its group has yet to get. */
  public static float widest(double cutoff, int k) {
    return (float) (cutoff / (RADII_TO_NEIGHBORS * k));
  }

  /** No radius is kept under this, or equal witnesses would give their center away. */
  public static float least(double cutoff, int k) {
    return widest(cutoff, k) / 8;
  }
}
