package aloof.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import aloof.model.Transform;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class VectorTransformsTest {
  private static final Transform LOG = new Transform(null, null, true);

  /** A prime, to reach the loop's tail. */
  private static final int LENGTH = 509;

  private final SplittableRandom random = new SplittableRandom(23);

  /** Often enough for the compiler's code to be tested too. */
  private static void assertSameBits(Transform transform, DoubleSupplier values) {
    for (int round = 0; round < 4000; round++) {
      double[] given = DoubleStream.generate(values).limit(LENGTH).toArray();
      double[] expected = given.clone();
      new PlainKernel().transform(transform, expected);
      new VectorKernel().transform(transform, given);
      assertArrayEquals(expected, given);
    }
  }

  private double signed(double size) {
    return random.nextBoolean() ? size : -size;
  }

  @Test
  void logarithmsOfAllSizesHaveTheBitsOfStrictMath() {
    assertSameBits(LOG, () -> Math.sinh(5 * random.nextGaussian()));
    assertSameBits(LOG, () -> (float) random.nextDouble(-3, 3));
    assertSameBits(LOG, () -> signed(random.nextInt(70)));
    assertSameBits(LOG, () -> signed(Math.scalb(random.nextDouble(1, 2), random.nextInt(-60, 60))));
    assertSameBits(LOG, () -> signed(Double.longBitsToDouble(random.nextLong(0x7ffL << 52))));
  }

  /** One value in eight, so that the others in its vector don't send it to the plain form. */
  @Test
  void soDoThoseAtTheEdgesOfItsBranches() {
    double[] edges = {
      1, 1 + 0x1p-20, 1 - 0x1p-21, 1 + 0x1p-18, 1 - 0x1p-18, 0x1.6a09ep0, 1 + 0x1.a827ap-2
    };
    assertSameBits(
        LOG,
        () -> {
          double edge =
              Math.scalb(
                      edges[random.nextInt(edges.length)],
                      random.nextBoolean() ? 0 : random.nextInt(55))
                  - 1;
          long steps = random.nextLong(-4, 5) << (random.nextBoolean() ? 0 : random.nextInt(36));
          return random.nextInt(8) > 0 ? 5 : signed(edge + steps * Math.ulp(edge));
        });
  }

  @Test
  void standInsAndClipsAgreeToo() {
    double[] odd = {Double.NaN, 0.0, -0.0, 7.5, -1e300, Double.MIN_VALUE};
    DoubleSupplier values =
        () -> random.nextInt(4) == 0 ? odd[random.nextInt(odd.length)] : 9 * random.nextGaussian();
    assertSameBits(new Transform(-1.0, null, false), values);
    assertSameBits(new Transform(99.0, List.of(0.0, 7.5), true), values);
    assertSameBits(new Transform(-0.0, List.of(-3.0, -0.0), false), values);
  }
}
