package aloof.kernel;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;

import aloof.model.Transform;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * A {@link Transform} on whole vectors, with the same bits.
 *
 * <p>{@link StrictMath#log1p} is specified as the algorithm of fdlibm 5.3, {@code s_log1p.c}: with
 * {@code 1 + x = 2^k (1 + f)} and {@code 1 + f} near 1, it adds {@code k ln 2}, a series in {@code
 * f / (2 + f)} and a correction for the rounding of {@code 1 + x}. These are the same operations in
 * the same order, each of which IEEE 754 rounds alike everywhere. Vectors that would take one of
 * its rare branches are left to it. journal/transforms.md has the gain.
 */
final class VectorTransforms {
  private static final VectorSpecies<Double> D = VectorSupport.SHAPE.withLanes(double.class);

  private static final double LN2_HIGH = 0x1.62e42feep-1;
  private static final double LN2_LOW = 0x1.a39ef35793c76p-33;
  private static final double P1 = 0x1.5555555555593p-1;
  private static final double P2 = 0x1.999999997fa04p-2;
  private static final double P3 = 0x1.2492494229359p-2;
  private static final double P4 = 0x1.c71c51d8e78afp-3;
  private static final double P5 = 0x1.7466496cb03dep-3;
  private static final double P6 = 0x1.39a09d078c69fp-3;
  private static final double P7 = 0x1.2f112df3e5244p-3;

  /** Under about sqrt(2) - 1, k is 0 and f is x itself. */
  private static final double SMALL = 0x1.a827ap-2;

  /** The bits of the least 1 + f, about sqrt(1/2). */
  private static final long LEAST = 0x3fe6a09eL << 32;

  private static final long ONE = 0x3ffL << 52;
  private static final long FRACTION = (1L << 52) - 1;

  /** The bits of 2^52, whose last place is worth 1. */
  private static final long UNITS = 0x433L << 52;

  private VectorTransforms() {}

  /** {@code count} is a multiple of the vectors' length. */
  static void fillAndClip(double[] values, int count, double standIn, double low, double high) {
    for (int i = 0; i < count; i += D.length()) {
      DoubleVector given = DoubleVector.fromArray(D, values, i);
      given.blend(standIn, given.compare(NE, given)).max(low).min(high).intoArray(values, i);
    }
  }

  /** The same. */
  static void signedLogs(double[] values, int count) {
    for (int i = usualLogs(values, 0, count); i < count; i = usualLogs(values, i, count)) {
      for (int end = i + D.length(); i < end; i++) {
        values[i] = Transform.signedLog(values[i]);
      }
    }
  }

  /**
   * Stops at the first vector with a rare value, and returns its place. In one piece, since the
   * compiler would box the vectors of a helper.
   */
  private static int usualLogs(double[] values, int from, int count) {
    for (int i = from; i < count; i += D.length()) {
      DoubleVector given = DoubleVector.fromArray(D, values, i);
      DoubleVector x = given.abs();
      DoubleVector u = x.add(1);
      VectorMask<Double> small = x.compare(LT, SMALL);
      LongVector moved = u.reinterpretAsLongs().add(ONE - LEAST);
      DoubleVector f = moved.and(FRACTION).add(LEAST).reinterpretAsDoubles().sub(1).blend(x, small);
      DoubleVector size = f.abs().blend(1, f.eq(0));
      if (size.compare(LT, 0x1p-18).or(x.compare(GE, 0x1p53)).anyTrue()) {
        return i;
      }
      DoubleVector k =
          moved
              .lanewise(LSHR, 52)
              .or(UNITS)
              .reinterpretAsDoubles()
              .sub(0x1p52 + 1023)
              .blend(0, small);
      DoubleVector lost = x.sub(u.sub(1)).blend(x.sub(u).add(1), u.compare(GE, 2));
      DoubleVector low = k.mul(LN2_LOW).add(lost.div(u).blend(0, small));
      DoubleVector half = f.mul(0.5).mul(f);
      DoubleVector s = f.div(f.add(2));
      DoubleVector z = s.mul(s);
      DoubleVector terms = z.mul(P7).add(P6).mul(z).add(P5).mul(z).add(P4);
      terms = terms.mul(z).add(P3).mul(z).add(P2).mul(z).add(P1).mul(z);
      DoubleVector series = s.mul(half.add(terms));
      DoubleVector log = k.mul(LN2_HIGH).sub(half.sub(series.add(low)).sub(f));
      log.reinterpretAsLongs()
          .or(given.reinterpretAsLongs().and(Long.MIN_VALUE))
          .reinterpretAsDoubles()
          .intoArray(values, i);
    }
    return count;
  }
}
