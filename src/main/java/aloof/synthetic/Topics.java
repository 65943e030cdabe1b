package aloof.synthetic;

/**
 * Unit vectors, as an embedding makes them: each lies around one of some topics of very uneven size
 * and width, mostly along a few directions of its own. The topics are the same for every seed.
 */
final class Topics {
  private static final int COUNT = 1000;
  private static final int AXES = 12;
  private static final long SEED = 97;
  private static final Weights SIZES = Weights.zipf(COUNT);

  private final float[][] centers;
  private final float[][] axes;

  Topics(int features) {
    centers = new float[COUNT][features];
    axes = new float[COUNT][features];
    for (int topic = 0; topic < COUNT; topic++) {
      var own = new SplitMix(SEED, topic);
      own.jitter(1, centers[topic]);
      own.jitter(1, axes[topic]);
    }
  }

  void draw(SplitMix dice, float[] into) {
    int topic = SIZES.draw(dice);
    var own = new SplitMix(~SEED, topic);
    double spread = own.logUniform(0.3, 0.8) * StrictMath.exp(0.2 * dice.nextGaussian());
    float[][] directions = new float[AXES][];
    for (int axis = 0; axis < AXES; axis++) {
      directions[axis] = axes[own.nextInt(COUNT)];
    }
    System.arraycopy(centers[topic], 0, into, 0, into.length);
    dice.spreadAlong(directions, (float) (spread / Math.sqrt(AXES)), into);
    dice.jitter(spread / 2, into);
    double square = 0;
    for (float value : into) {
      square += value * value;
    }
    for (int f = 0; f < into.length; f++) {
      into[f] = (float) (into[f] / Math.sqrt(square));
    }
  }
}
