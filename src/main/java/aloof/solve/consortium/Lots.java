package aloof.solve.consortium;

import aloof.proto.Crowding;
import aloof.proto.Wave;

/**
 * Sizes the waves where many candidates lie in groups that are ordinary once pooled. One member's
 * verdict settles such a group in all banks, but no bank knows which groups the others are sending.
 * So each sends a random lot of its nominees. The banks see how many of the last wave's repeated a
 * group, and the lots shrink or grow until few do.
 */
final class Lots {
  /** The repeats for each group that a lot aims at. Half as many would take twice the waves. */
  private static final double REPEATS = 0.2;

  /** Groups that make up less than one candidate in this many get no special treatment. */
  private static final int FEW = 8;

  /** The groups so far say nothing of bounds under this share of theirs. */
  private static final double STRIDE = 2 / 3.0;

  private final int banks;

  /** So few that one more wave would cost more than their repeats. */
  private final int handful;

  private double share = 1;
  private double floor = Double.POSITIVE_INFINITY;

  /** Until verdicts have shown otherwise, any neighbors may be such a group. */
  private boolean grouped = true;

  /** How many nominees the last lot was drawn from. */
  private long nominees;

  Lots(int banks, int places) {
    this.banks = banks;
    handful = 4 + places / 16;
  }

  Wave.Builder guide(Wave.Builder wave) {
    wave.setGrouped(grouped).setLot(share);
    return floor < Double.POSITIVE_INFINITY ? wave.setGroupFloor(floor) : wave;
  }

  void count(long lotted) {
    nominees = lotted;
  }

  static boolean isCrowded(Crowding seen, long left) {
    return (long) FEW * seen.getCenters() > left;
  }

  /**
   * Takes in what a bank has seen of a wave in which so many records left all banks. It allows
   * {@code haste} times the repeats.
   */
  void review(Crowding last, int left, double haste) {
    if (isCrowded(last, left)) {
      floor = Math.min(floor, STRIDE * last.getBound());
    }
    // Lone records may fill a wave between two that groups fill.
    grouped = floor < Double.POSITIVE_INFINITY || (grouped && left == 0);
    double repeats =
        (double) last.getRepeats() / Math.max(1, last.getCenters() - last.getRepeats());
    double least = Math.max(1.0 / FEW / banks, (double) handful / Math.max(handful, nominees));
    share = grouped ? Math.clamp(share * Math.min(2, haste * REPEATS / repeats), least, 1) : 1;
  }
}
