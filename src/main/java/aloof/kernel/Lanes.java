package aloof.kernel;

import static aloof.kernel.BlockLayout.LANES;

import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * The parts of {@link VectorKernel} that take or return a vector. They must be inlined, since a
 * vector that crosses a call is boxed.
 */
final class Lanes {
  static final VectorSpecies<Float> F = VectorSupport.SHAPE.withLanes(float.class);
  static final VectorSpecies<Integer> I = VectorSupport.SHAPE.withLanes(int.class);

  /** Adding this rounds a small float to an integer, which is then the low byte of its bits. */
  static final float ROUNDER = 0x1.8p23f;

  /** From index {@code LANES - n}, a vector that keeps its first n lanes. */
  private static final int[] KEEP =
      IntStream.range(0, 2 * LANES).map(i -> i < LANES ? -1 : 0).toArray();

  private static final VectorShuffle<Float> SWAP_8 = swap(8);
  private static final VectorShuffle<Float> SWAP_4 = swap(4);
  private static final VectorShuffle<Float> SWAP_2 = swap(2);
  private static final VectorShuffle<Float> SWAP_1 = swap(1);

  private Lanes() {}

  private static VectorShuffle<Float> swap(int gap) {
    return VectorShuffle.fromOp(F, lane -> (lane ^ gap) % LANES);
  }

  static FloatVector load(float[] array, int at) {
    return FloatVector.fromArray(F, array, at);
  }

  static FloatVector all(float value) {
    return FloatVector.broadcast(F, value);
  }

  static IntVector keep(int lanes) {
    return IntVector.fromArray(I, KEEP, LANES - Math.min(lanes, LANES));
  }

  static FloatVector gap(float[] left, int leftAt, float[] right, int rightAt, IntVector keep) {
    return load(left, leftAt)
        .sub(load(right, rightAt))
        .reinterpretAsInts()
        .and(keep)
        .reinterpretAsFloats();
  }

  static FloatVector scales(int[] block, int at) {
    return IntVector.fromArray(I, block, at).and(~BlockLayout.GRADE).reinterpretAsFloats();
  }

  static FloatVector norms(int[] block, int at) {
    return IntVector.fromArray(I, block, at).reinterpretAsFloats();
  }

  /** The signed byte that starts {@code 24 - shift} bits up each word. */
  static FloatVector code(IntVector words, int shift) {
    return (FloatVector)
        words
            .lanewise(VectorOperators.LSHL, shift)
            .lanewise(VectorOperators.ASHR, 24)
            .convert(VectorOperators.I2F, 0);
  }

  /** How far values lie outside a range. Floats that aren't negative order as ints. */
  static FloatVector outside(FloatVector values, FloatVector low, FloatVector high) {
    return low.sub(values)
        .reinterpretAsInts()
        .max(values.sub(high).reinterpretAsInts())
        .max(IntVector.zero(I))
        .reinterpretAsFloats();
  }

  /** The bits of the lesser of floats that aren't negative. */
  static IntVector lesser(FloatVector one, FloatVector other) {
    return one.reinterpretAsInts().min(other.reinterpretAsInts());
  }

  /** The low 16 bits of each. */
  static IntVector both(IntVector low, IntVector high) {
    return low.and(0xffff).or(high.lanewise(VectorOperators.LSHL, 16));
  }

  /**
   * Rounds values that are first kept from 0 to {@code most}, into the low 16 bits. Floats that
   * aren't negative order as ints, whose minimum is one instruction.
   */
  private static IntVector rounded(FloatVector values, float most) {
    return values
        .reinterpretAsInts()
        .max(IntVector.zero(I))
        .min(IntVector.broadcast(I, Float.floatToRawIntBits(most)))
        .reinterpretAsFloats()
        .add(all(ROUNDER))
        .reinterpretAsInts();
  }

  /** See {@link Sieve}. */
  static IntVector level(FloatVector values) {
    return rounded(values.sub(all(0.5f)), Sieve.MAX_LEVEL);
  }

  /** Within 0.51 of each value, or the nearest short, in the low 16 bits. */
  static IntVector toShort(FloatVector values) {
    return rounded(values.add(all(0x8000)), 0xffff).sub(IntVector.broadcast(I, 0x8000));
  }

  /** Adds the lanes in a fixed order. That of reduceLanes changes once the code is compiled. */
  static float total(FloatVector lanes) {
    FloatVector sums = LANES > 8 ? lanes.add(lanes.rearrange(SWAP_8)) : lanes;
    sums = LANES > 4 ? sums.add(sums.rearrange(SWAP_4)) : sums;
    sums = sums.add(sums.rearrange(SWAP_2));
    return sums.add(sums.rearrange(SWAP_1)).lane(0);
  }

  static int report(FloatVector low, FloatVector high, float limit, float[] out, int at) {
    low.intoArray(out, at);
    high.intoArray(out, at + LANES);
    return low.lt(limit).or(high.lt(limit)).anyTrue() ? 1 : 0;
  }
}
