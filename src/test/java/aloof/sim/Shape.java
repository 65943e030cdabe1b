package aloof.sim;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Kinds of data, most of them chosen to be hard on bounds, margins and the order of ties. */
enum Shape {
  /** Clusters of uneven spread with a few far records. */
  CLUSTERS,
  /** Each bank has its own clusters, and a few records that are ordinary in another bank. */
  SEGMENTS,
  /** Small, tight groups far from the rest, which deletions wear down until they are outliers. */
  NICHES,
  UNIFORM,
  /** Small whole numbers, so that many distances and scores are equal. */
  LATTICE,
  /** Zeros and ones, whose distances are the same few irrational numbers. */
  FLAGS,
  /** A handful of vectors, each repeated many times. */
  COPIES,
  /** Many vectors, from one that is repeated often down to ones that occur once. */
  STACKS,
  /** A lattice moved by less than float32 can tell, so that scores differ in their last digits. */
  NEAR_TIES,
  /** Clusters far from the origin, where float32 keeps little or nothing of the differences. */
  OFFSET,
  /** Values whose squares underflow float32, and sometimes float64. */
  TINY,
  /** Values whose squares overflow float32. */
  HUGE,
  /** Each record has its own order of magnitude. */
  MAGNITUDES;

  /**
   * Draws a record.
   *
   * @param layout fixes what all records of a data set share, such as the clusters' centers
   */
  double[] draw(RandomGenerator random, long layout, int bank, int features) {
    RandomGenerator shared = new SplittableRandom(layout);
    double[] values =
        switch (this) {
          case CLUSTERS, OFFSET, TINY, HUGE -> near(random, layout + random.nextInt(5), features);
          case SEGMENTS ->
              near(random, layout + (random.nextInt(30) == 0 ? random.nextInt(4) : bank), features);
          case NICHES ->
              random.nextBoolean()
                  ? near(random, layout, features)
                  : niche(random, layout + 1 + random.nextInt(shared.nextInt(2, 30)), features);
          case UNIFORM, MAGNITUDES -> random.doubles(features, -1, 1).toArray();
          case LATTICE, NEAR_TIES ->
              random.ints(features, 0, shared.nextInt(3, 12)).asDoubleStream().toArray();
          case STACKS ->
              new SplittableRandom(
                      layout + (int) (shared.nextDouble(1, 6) * random.nextExponential()))
                  .doubles(features)
                  .toArray();
          case FLAGS -> random.ints(features, 0, 2).asDoubleStream().toArray();
          case COPIES ->
              new SplittableRandom(
                      layout + random.nextInt(1 + random.nextInt(shared.nextInt(1, 12))))
                  .doubles(features)
                  .toArray();
        };
    double factor =
        switch (this) {
          case TINY ->
              Math.pow(
                  10, -(shared.nextBoolean() ? shared.nextInt(17, 47) : shared.nextInt(150, 170)));
          case HUGE -> Math.pow(10, shared.nextInt(16, 26));
          case MAGNITUDES -> Math.pow(10, random.nextInt(-30, 28));
          case NEAR_TIES -> 0.1;
          default -> 1;
        };
    double offset = this == OFFSET ? Math.pow(10, shared.nextInt(4, 14)) : 0;
    double noise = this == NEAR_TIES ? Math.pow(10, -shared.nextInt(7, 17)) : 0;
    for (int f = 0; f < features; f++) {
      values[f] = values[f] * factor + offset + noise * random.nextDouble();
    }
    return values;
  }

  private static double[] niche(RandomGenerator random, long niche, int features) {
    return new SplittableRandom(niche)
        .doubles(features, -3000, 3000)
        .map(center -> center + 1e-3 * random.nextGaussian())
        .toArray();
  }

  private static double[] near(RandomGenerator random, long cluster, int features) {
    RandomGenerator center = new SplittableRandom(cluster);
    double spread = center.nextDouble(0.2, 2) * (random.nextInt(40) == 0 ? 10 : 1);
    double[] values = new double[features];
    for (int f = 0; f < features; f++) {
      values[f] = center.nextDouble(-20, 20) + spread * random.nextGaussian();
    }
    return values;
  }
}
