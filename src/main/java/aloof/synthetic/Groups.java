package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import java.util.SplittableRandom;

/**
 * The 300 customer groups behind the clustered workloads: each is a 10-dimensional Gaussian in the
 * 40 features, plus noise. They come from fixed seeds, so that figures compare across data seeds.
 */
final class Groups {
  static final int COUNT = 300;
  private static final int LATENT = 10;
  private static final float[][] MEANS = new float[COUNT][FEATURES];
  private static final float[][][] AXES = new float[COUNT][LATENT][FEATURES];

  static {
    var fixed = new SplittableRandom(99);
    for (int group = 0; group < COUNT; group++) {
      for (int f = 0; f < FEATURES; f++) {
        MEANS[group][f] = (float) (1.2 * fixed.nextGaussian());
      }
      double spread = 0.12 * StrictMath.exp(0.4 * fixed.nextGaussian());
      for (int f = 0; f < FEATURES; f++) {
        for (int axis = 0; axis < LATENT; axis++) {
          AXES[group][axis][f] = (float) (spread * fixed.nextGaussian());
        }
      }
    }
  }

  private Groups() {}

  /** How a bank's customers spread over the groups. */
  static Weights weights(int bank) {
    var own = new SplittableRandom(bank);
    return new Weights(COUNT, group -> StrictMath.exp(2 * own.nextGaussian()) / (group + 1));
  }

  /** Draws a member of the group, {@code tail} times as far from its mean as usual. */
  static void draw(int group, float tail, SplitMix dice, float[] into) {
    float[] mean = MEANS[group];
    for (int f = 0; f < FEATURES; f++) {
      into[f] = mean[f] + 0.1f * (float) dice.nextGaussian();
    }
    dice.spreadAlong(AXES[group], tail, into);
  }
}
