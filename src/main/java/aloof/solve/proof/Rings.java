package aloof.solve.proof;

import aloof.model.Score;
import aloof.proto.Claim;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the radii that a new proof's witnesses are rounded up to. There are at most eight, so a
 * witness keeps three bits of its distance, and they are no finer than the floor demands. No choice
 * here can make a bound wrong.
 *
 * @param squares the rising squared radii
 * @param bound what they prove of the center while all witnesses live
 */
public record Rings(List<Double> squares, double bound) {
  static final int MOST = 8;

  /** The exponent of the first {@link #label}. */
  private static final int LABELS = 512;

  /** Those that lie beyond the k-th neighbor. Most of a group's members do. */
  private static final int SPARE = 2;

  private static final int GROUPS_SPARE = 5;

  /** A tight group's last members are hardly farther than this many times its k-th. */
  private static final double RIM = 1.35;

  private static final double LEAST_RIM = 1.02;

  /** The bits of a square that are kept, after the first. These cost a radius up to 6%. */
  static final int COARSE = 3;

  private static final int FINE = 8;
  private static final int EXACT = Double.PRECISION - 1;

  /**
   * Rings that keep the center's bound at or under the floor, if any can.
   *
   * @param nearest the center's k nearest squares
   * @param least no ring is smaller
   * @param group whether all the members of a tight group are to be witnesses
   */
  public static Rings around(double[] nearest, double least, double floor, boolean group) {
    double score = Score.of(nearest, nearest.length);
    // A later floor may be lower, as a day's is.
    if (score <= floor / 4) {
      Rings coarse = rounded(nearest, least, COARSE, group);
      if (coarse.bound <= floor / 4) {
        return coarse;
      }
    }
    Rings fine = rounded(nearest, least, FINE, group);
    // Exact radii can settle a tie, but a group's members would keep them.
    return group || fine.bound <= floor || score > floor
        ? fine
        : rounded(nearest, least, EXACT, group);
  }

  private static Rings rounded(double[] nearest, double least, int bits, boolean group) {
    int k = nearest.length;
    double[] squares = new double[k];
    for (int i = 0; i < k; i++) {
      squares[i] = up(Math.max(least, nearest[i]), bits);
    }
    int outer = group ? GROUPS_SPARE : SPARE;
    thin(squares, MOST - outer);
    // The ranks from k to 2k span about as much as those from k / 2 to k.
    double rim =
        group || nearest[k / 2] == 0
            ? RIM
            : Math.clamp(Math.sqrt(nearest[k - 1] / nearest[k / 2]), LEAST_RIM, RIM);
    List<Double> rings = new ArrayList<>(MOST);
    double last = -1;
    for (int i = 0; i < k + outer; i++) {
      double square =
          i < k
              ? squares[i]
              : up(squares[k - 1] * Math.pow(rim, 2.0 * (i - k + 1) / outer), Math.min(bits, FINE));
      if (square > last) {
        rings.add(square);
        last = square;
      }
    }
    return new Rings(rings, Score.of(squares, k));
  }

  /**
   * For a claim, which goes to every bank: how many low bits all the squares lack, and then each
   * one's other bits less those of the one before. That loses nothing, and most take one byte.
   */
  public List<Long> pack() {
    if (squares.isEmpty()) {
      return List.of();
    }
    long[] bits = squares.stream().mapToLong(Double::doubleToLongBits).toArray();
    int unused =
        Long.numberOfTrailingZeros(Arrays.stream(bits).reduce(1L << EXACT, (a, b) -> a | b));
    List<Long> steps = new ArrayList<>(List.of((long) unused));
    for (int ring = 0; ring < bits.length; ring++) {
      steps.add((bits[ring] - (ring == 0 ? 0 : bits[ring - 1])) >>> unused);
    }
    return steps;
  }

  /** The rising squares that were {@linkplain #pack packed} into a claim. */
  public static double[] of(Claim claim) {
    double[] squares = new double[Math.max(0, claim.getRingStepsCount() - 1)];
    long bits = 0;
    for (int ring = 0; ring < squares.length; ring++) {
      bits += claim.getRingSteps(ring + 1) << claim.getRingSteps(0);
      squares[ring] = Double.longBitsToDouble(bits);
    }
    return squares;
  }

  /** Rounds some rising squares up to coarse rings of their own. */
  public static double[] coarse(double[] exact) {
    double[] squares = Arrays.stream(exact).map(square -> up(square, COARSE)).toArray();
    thin(squares, MOST);
    return squares;
  }

  /** Raises some rising squares until few different ones are left, always those that add least. */
  private static void thin(double[] squares, int most) {
    // Ring r holds the squares from ends[r - 1] to ends[r], and reaches to radii[r].
    int[] ends = new int[squares.length + 1];
    double[] radii = new double[ends.length];
    int rings = 0;
    for (int end = 1; end <= squares.length; end++) {
      if (end == squares.length || squares[end - 1] < squares[end]) {
        ends[++rings] = end;
        radii[rings] = Math.sqrt(squares[end - 1]);
      }
    }
    for (; rings > most; rings--) {
      int cheapest = 1;
      double least = Double.POSITIVE_INFINITY;
      for (int ring = 1; ring < rings; ring++) {
        double cost = (ends[ring] - ends[ring - 1]) * (radii[ring + 1] - radii[ring]);
        if (cost < least) {
          least = cost;
          cheapest = ring;
        }
      }
      System.arraycopy(ends, cheapest + 1, ends, cheapest, rings - cheapest);
      System.arraycopy(radii, cheapest + 1, radii, cheapest, rings - cheapest);
    }
    for (int ring = 1; ring <= rings; ring++) {
      Arrays.fill(squares, ends[ring - 1], ends[ring], squares[ends[ring] - 1]);
    }
  }

  /** Rounds a number that isn't negative up to this many bits after its first. */
  static double up(double value, int bits) {
    long step = 1L << (EXACT - bits);
    return Double.longBitsToDouble((Double.doubleToLongBits(value) + step - 1) & -step);
  }

  /**
   * What a lone candidate's witness keeps in place of its ring's square. It is over any square
   * between records, so it stays true if the candidate's radii are lost.
   */
  static double label(int ring) {
    return Double.longBitsToDouble((long) (Double.MAX_EXPONENT + LABELS + ring) << EXACT);
  }

  /** The ring that a {@link #label} stands for, or -1 for a true square. */
  static int ring(double kept) {
    int ring = (int) (Double.doubleToRawLongBits(kept) >>> EXACT) - Double.MAX_EXPONENT - LABELS;
    return ring >= 0 && ring < MOST ? ring : -1;
  }
}
