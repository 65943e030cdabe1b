package aloof.synthetic;

import static aloof.synthetic.Generator.FEATURES;

import java.util.SplittableRandom;

/**
 * The 300 customer groups behind the clustered workloads: each is a 10-dimensional Gaussian in the
 * 40 features, plus noise. They come from fixed seeds, so that figures compare across data seeds.
 *
 * <p>After the first night they drift. Every group's mean moves steadily, and each day one group
 * stops getting records and a new one, elsewhere, takes its share.
 */
final class CustomerGroups {
  static final int COUNT = 300;
  private static final int LATENT = 10;

  /** For each feature and day. In 100 days a group moves about as far as it is wide. */
  private static final double SPEED = 0.005;

  /** A group's fourth successor starts where the group itself did, 1,200 days later. */
  private static final int GENERATIONS = 4;

  private static final float[][][] MEANS = new float[GENERATIONS][COUNT][FEATURES];
  private static final float[][] VELOCITIES = new float[COUNT][FEATURES];
  private static final float[][][] AXES = new float[COUNT][LATENT][FEATURES];

  static {
    var fixed = new SplittableRandom(99);
    for (int group = 0; group < COUNT; group++) {
      for (int f = 0; f < FEATURES; f++) {
        MEANS[0][group][f] = (float) (1.2 * fixed.nextGaussian());
      }
      double spread = 0.12 * StrictMath.exp(0.4 * fixed.nextGaussian());
      for (int f = 0; f < FEATURES; f++) {
        for (int axis = 0; axis < LATENT; axis++) {
          AXES[group][axis][f] = (float) (spread * fixed.nextGaussian());
        }
      }
      var later = new SplitMix(99, group);
      later.jitter(SPEED, VELOCITIES[group]);
      for (int generation = 1; generation < GENERATIONS; generation++) {
        later.jitter(1.2, MEANS[generation][group]);
      }
    }
  }

  private CustomerGroups() {}

  /** How a bank's customers spread over the groups. */
  static Weights weights(int bank) {
    var own = new SplittableRandom(bank);
    return new Weights(COUNT, group -> StrictMath.exp(2 * own.nextGaussian()) / (group + 1));
  }

  /** Moves a record of a workload without groups as far as a group has moved by that day. */
  static void drift(int day, float[] record) {
    for (int f = 0; f < FEATURES; f++) {
      record[f] += day * VELOCITIES[0][f];
    }
  }

  /** Draws a member of the group, {@code tail} times as far from its mean as usual. */
  static void draw(int group, int day, float tail, SplitMix dice, float[] into) {
    // One group ends each day, since 47 is coprime to COUNT. The first is group 10, a sizable one.
    int clock = day + Math.floorMod((group - 10) * 47 - 1, COUNT);
    int generation = clock / COUNT;
    float age = generation == 0 ? day : clock % COUNT;
    float[] mean = MEANS[generation % GENERATIONS][group];
    float[] velocity = VELOCITIES[group];
    for (int f = 0; f < FEATURES; f++) {
      into[f] = mean[f] + age * velocity[f] + 0.1f * (float) dice.nextGaussian();
    }
    dice.spreadAlong(AXES[group], tail, into);
  }
}
