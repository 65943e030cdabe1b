package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

/**
 * Payments, of which three quarters repeat a plan: exactly, to within one bit, or nearly. A plan's
 * popularity falls as 1 / rank. The rest are one-off payments.
 */
final class Plans {
  private static final int RECORDS_A_PLAN = 60;
  private static final double EXTRA_SHARE_OF_FIRST_PLAN = 0.15;
  private static final int JITTERED_FEATURES = 5;

  private final long seed;
  private final double logOfCount;

  Plans(long seed, long records) {
    this.seed = seed;
    logOfCount = StrictMath.log((double) Math.max(1, records / RECORDS_A_PLAN));
  }

  void draw(SplitMix dice, float[] into) {
    double kind = dice.nextDouble();
    if (kind >= 0.75) {
      oneOff(dice, into);
      return;
    }
    plan(dice, into);
    if (kind < 0.08) {
      int f = dice.nextInt(FEATURES);
      into[f] = Math.nextUp(into[f]);
    } else if (kind < 0.3) {
      for (int f = 0; f < JITTERED_FEATURES; f++) {
        into[f] += (float) (1e-3 * dice.nextGaussian());
      }
    }
  }

  /** Multiples of 1/8 in [-1, 1]. */
  private void plan(SplitMix dice, float[] into) {
    long rank =
        dice.nextDouble() < EXTRA_SHARE_OF_FIRST_PLAN
            ? 1
            : (long) StrictMath.exp(logOfCount * dice.nextDouble());
    var shared = new SplitMix(seed, rank);
    for (int f = 0; f < FEATURES; f++) {
      into[f] = (float) Math.rint(4 * Math.clamp(shared.nextGaussian(), -2, 2)) / 8;
    }
  }

  private static void oneOff(SplitMix dice, float[] into) {
    for (int f = 0; f < FEATURES; f++) {
      // Student's t with four degrees of freedom.
      double t =
          dice.nextGaussian() / Math.sqrt((dice.nextExponential() + dice.nextExponential()) / 2);
      into[f] = (float) Math.clamp(0.5 + 0.25 * t, -2, 2);
    }
  }
}
