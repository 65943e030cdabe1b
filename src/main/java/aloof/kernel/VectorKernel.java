package aloof.kernel;

import static aloof.kernel.BlockLayout.ALL_ROWS;
import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Lanes.F;
import static aloof.kernel.Lanes.I;
import static aloof.kernel.Lanes.ROUNDER;
import static aloof.kernel.Lanes.all;
import static aloof.kernel.Lanes.both;
import static aloof.kernel.Lanes.code;
import static aloof.kernel.Lanes.gap;
import static aloof.kernel.Lanes.keep;
import static aloof.kernel.Lanes.lesser;
import static aloof.kernel.Lanes.level;
import static aloof.kernel.Lanes.load;
import static aloof.kernel.Lanes.norms;
import static aloof.kernel.Lanes.outside;
import static aloof.kernel.Lanes.report;
import static aloof.kernel.Lanes.scales;
import static aloof.kernel.Lanes.toShort;
import static aloof.kernel.Lanes.total;
import static aloof.kernel.Sieve.PITCH;

import aloof.model.Transform;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernel on the Vector API. Loops are unrolled by hand so that sums stay in registers.
 *
 * <p>The launcher forbids inlining these methods. Otherwise a caller can use up the compiler's
 * budget for inlining before it reaches the {@link Lanes}, and the loop then boxes its vectors.
 */
final class VectorKernel implements Kernel {
  private static final VectorSpecies<Double> D = VectorSupport.SHAPE.withLanes(double.class);

  @Override
  public void shift(
      BlockLayout layout,
      float[] raw,
      int count,
      float[] origin,
      float[] unit,
      float[] rows,
      int at) {
    int features = layout.features();
    int stride = layout.stride();
    for (int r = 0; r < count; r++) {
      for (int f = 0; f < stride; f += LANES) {
        gap(raw, r * features + f, origin, f, keep(features - f))
            .mul(load(unit, f))
            .intoArray(rows, (at + r) * stride + f);
      }
    }
  }

  @Override
  public void transform(Transform transform, double[] values) {
    int whole = D.loopBound(values.length);
    if (transform.allowsEmpty() || transform.clip() != null) {
      VectorTransforms.fillAndClip(
          values, whole, transform.standIn(), transform.low(), transform.high());
    }
    if (transform.log()) {
      VectorTransforms.signedLogs(values, whole);
    }
    for (int i = whole; i < values.length; i++) {
      values[i] = transform.apply(values[i]);
    }
  }

  @Override
  public void route(
      int stride,
      float[] tables,
      int table,
      int fan,
      float[] rows,
      int[] offsets,
      int at,
      int[] picks) {
    int o0 = offsets[at], o1 = offsets[at + 1], o2 = offsets[at + 2], o3 = offsets[at + 3];
    int o4 = offsets[at + 4], o5 = offsets[at + 5], o6 = offsets[at + 6], o7 = offsets[at + 7];
    FloatVector s0 = load(tables, table),
        s1 = s0,
        s2 = s0,
        s3 = s0,
        s4 = s0,
        s5 = s0,
        s6 = s0,
        s7 = s0;
    for (int f = 0; f < stride; f++) {
      FloatVector w = load(tables, table + LANES + f * fan);
      s0 = w.fma(all(rows[o0 + f]), s0);
      s1 = w.fma(all(rows[o1 + f]), s1);
      s2 = w.fma(all(rows[o2 + f]), s2);
      s3 = w.fma(all(rows[o3 + f]), s3);
      s4 = w.fma(all(rows[o4 + f]), s4);
      s5 = w.fma(all(rows[o5 + f]), s5);
      s6 = w.fma(all(rows[o6 + f]), s6);
      s7 = w.fma(all(rows[o7 + f]), s7);
    }
    // Through memory, since eight inlined reductions would pass the compiler's inlining limit.
    int spare = picks.length - ROUTED * LANES;
    s0.reinterpretAsInts().intoArray(picks, spare);
    s1.reinterpretAsInts().intoArray(picks, spare + LANES);
    s2.reinterpretAsInts().intoArray(picks, spare + 2 * LANES);
    s3.reinterpretAsInts().intoArray(picks, spare + 3 * LANES);
    s4.reinterpretAsInts().intoArray(picks, spare + 4 * LANES);
    s5.reinterpretAsInts().intoArray(picks, spare + 5 * LANES);
    s6.reinterpretAsInts().intoArray(picks, spare + 6 * LANES);
    s7.reinterpretAsInts().intoArray(picks, spare + 7 * LANES);
    least(picks, spare, at);
  }

  @Override
  public void weigh(
      int stride, float[] tables, int table, int fan, float[] rows, int row, float[] out) {
    FloatVector even = load(tables, table), odd = FloatVector.zero(F);
    for (int f = 0, at = table + LANES; f < stride; f += 2, at += 2 * fan) {
      even = load(tables, at).fma(all(rows[row + f]), even);
      odd = load(tables, at + fan).fma(all(rows[row + f + 1]), odd);
    }
    even.add(odd).intoArray(out, 0);
  }

  private static final int[] LANE_NUMBERS = IntStream.range(0, LANES).toArray();

  /** Flips negative floats so that they order as ints, and lets the low bits carry the lane. */
  private static void least(int[] picks, int spare, int at) {
    IntVector lane = IntVector.fromArray(I, LANE_NUMBERS, 0);
    for (int r = 0; r < ROUTED; r++) {
      IntVector bits = IntVector.fromArray(I, picks, spare + r * LANES);
      IntVector flip = bits.lanewise(VectorOperators.ASHR, 31).lanewise(VectorOperators.LSHR, 1);
      picks[at + r] =
          bits.lanewise(VectorOperators.XOR, flip)
                  .and(-LANES)
                  .or(lane)
                  .reduceLanes(VectorOperators.MIN)
              & (LANES - 1);
    }
  }

  @Override
  public float encode(
      BlockLayout layout, float[] rows, int row, float[] centers, int center, int[] block, int at) {
    int words = layout.words();
    float largest = largestGap(4 * words, rows, row, centers, center);
    float scale = BlockLayout.scaleFor(largest);
    float inverse = BlockLayout.inverse(scale);
    int squares = 0;
    // Each word's share is rounded to the nearest step, so it may be half a step short.
    int steps = (words + 1) / 2;
    for (int g = 0; g < words; g += LANES) {
      int sums = pack(words, words - g, rows, row + g, centers, center + g, inverse, block, at + g);
      squares += sums >>> 12;
      steps += sums & 0xfff;
    }
    layout.finish(block, at, scale, squares, steps);
    return largest;
  }

  private static float largestGap(int stride, float[] rows, int row, float[] centers, int center) {
    IntVector most = IntVector.zero(I);
    for (int f = 0; f < stride; f += LANES) {
      most =
          most.max(
              load(rows, row + f)
                  .sub(load(centers, center + f))
                  .reinterpretAsInts()
                  .and(keep(stride - f))
                  .and(Integer.MAX_VALUE));
    }
    return Float.intBitsToFloat(most.reduceLanes(VectorOperators.MAX));
  }

  /**
   * Returns the sum of the squared codes in the high 20 bits and that of the squared errors in the
   * low 12, so that one reduction serves both. They are at most 64 * 127² and 16 * STEPS.
   */
  private static int pack(
      int words,
      int lanes,
      float[] rows,
      int row,
      float[] centers,
      int center,
      float inverse,
      int[] block,
      int at) {
    IntVector keep = keep(lanes);
    IntVector packed = IntVector.zero(I);
    FloatVector squares = all(ROUNDER);
    FloatVector errors = FloatVector.zero(F);
    for (int b = 3; b >= 0; b--) {
      FloatVector gap = gap(rows, row + b * words, centers, center + b * words, keep);
      FloatVector rounded = gap.fma(all(inverse), all(ROUNDER));
      packed = packed.lanewise(VectorOperators.LSHL, 8).or(rounded.reinterpretAsInts().and(0xff));
      FloatVector minusCode = all(ROUNDER).sub(rounded);
      squares = minusCode.fma(minusCode, squares);
      FloatVector error = gap.fma(all(inverse), minusCode);
      errors = error.fma(error, errors);
    }
    packed.intoArray(block, at);
    return squares
        .reinterpretAsInts()
        .lanewise(VectorOperators.LSHL, 12)
        .or(errors.fma(all(BlockLayout.STEPS), all(ROUNDER)).reinterpretAsInts().and(0xfff))
        .reduceLanes(VectorOperators.ADD);
  }

  @Override
  public void addGap(int stride, float[] rows, int row, int other, float[] sum) {
    for (int f = 0; f < stride; f += LANES) {
      load(rows, row + f).sub(load(rows, other + f)).add(load(sum, f)).intoArray(sum, f);
    }
  }

  @Override
  public void decode(BlockLayout layout, int[] block, int live, float[] tile, int at) {
    int column = layout.words() * WIDTH;
    for (int half = 0; half < WIDTH; half += LANES) {
      FloatVector scale = scales(block, column + half);
      for (int g = half; g < column; g += WIDTH) {
        IntVector words = IntVector.fromArray(I, block, g);
        code(words, 24).mul(scale).intoArray(tile, at + g);
        code(words, 16).mul(scale).intoArray(tile, at + column + g);
        code(words, 8).mul(scale).intoArray(tile, at + 2 * column + g);
        code(words, 0).mul(scale).intoArray(tile, at + 3 * column + g);
      }
      IntVector.fromArray(I, block, column + WIDTH + half)
          .reinterpretAsFloats()
          .intoArray(tile, at + 4 * column + half);
    }
    for (int dead = ~live & ALL_ROWS; dead != 0; dead &= dead - 1) {
      tile[at + 4 * column + Integer.numberOfTrailingZeros(dead)] = Float.POSITIVE_INFINITY;
    }
  }

  @Override
  public void coarseness(BlockLayout layout, int[] block, float[] out, int at) {
    for (int half = 0; half < WIDTH; half += LANES) {
      int field = layout.scaleField() * WIDTH + half;
      FloatVector grade =
          (FloatVector)
              IntVector.fromArray(I, block, field)
                  .and(BlockLayout.GRADE)
                  .add(1)
                  .convert(VectorOperators.I2F, 0);
      scales(block, field).mul(grade.mul(0x1p-8f)).intoArray(out, at + half);
    }
  }

  @Override
  public void move(int stride, float[] tile, int at, float[] gap) {
    FloatVector low = FloatVector.zero(F), high = low;
    for (int f = 0; f < stride; f++) {
      FloatVector step = all(-0.5f * gap[f]);
      FloatVector x0 = load(tile, at + f * WIDTH).add(step);
      FloatVector x1 = load(tile, at + f * WIDTH + LANES).add(step);
      x0.intoArray(tile, at + f * WIDTH);
      x1.intoArray(tile, at + f * WIDTH + LANES);
      low = x0.fma(x0, low);
      high = x1.fma(x1, high);
    }
    int norms = at + stride * WIDTH;
    FloatVector old = load(tile, norms);
    old.blend(low, old.lt(Float.POSITIVE_INFINITY)).intoArray(tile, norms);
    old = load(tile, norms + LANES);
    old.blend(high, old.lt(Float.POSITIVE_INFINITY)).intoArray(tile, norms + LANES);
  }

  @Override
  public float center(
      int stride, float[] rows, int row, float[] centers, int center, float[] into, int at) {
    FloatVector sum = FloatVector.zero(F);
    for (int f = 0; f < stride; f += LANES) {
      FloatVector gap = gap(rows, row + f, centers, center + f, keep(stride - f));
      gap.mul(-2).intoArray(into, at + f);
      sum = gap.fma(gap, sum);
    }
    return total(sum);
  }

  @Override
  public int scan(
      int stride,
      float[] tile,
      int blocks,
      float[] queries,
      float[] norms,
      int first,
      float[] limits,
      float[] out) {
    int hits = 0;
    for (int b = 0; b < blocks; b++) {
      hits |=
          scanBlock(
                  stride,
                  tile,
                  b * (stride + 1) * WIDTH,
                  queries,
                  norms,
                  first,
                  limits,
                  out,
                  b * WIDTH,
                  blocks * WIDTH)
              << (GROUP * b);
    }
    return hits;
  }

  private static int scanBlock(
      int stride,
      float[] tile,
      int at,
      float[] queries,
      float[] norms,
      int first,
      float[] limits,
      float[] out,
      int outAt,
      int outStep) {
    int q0 = first * stride, q1 = q0 + stride, q2 = q1 + stride, q3 = q2 + stride;
    FloatVector a0 = load(tile, at + stride * WIDTH), b0 = a0, c0 = a0, d0 = a0;
    FloatVector a1 = load(tile, at + stride * WIDTH + LANES), b1 = a1, c1 = a1, d1 = a1;
    for (int f = 0; f < stride; f++) {
      FloatVector x0 = load(tile, at + f * WIDTH);
      FloatVector x1 = load(tile, at + f * WIDTH + LANES);
      FloatVector q = all(queries[q0 + f]);
      a0 = x0.fma(q, a0);
      a1 = x1.fma(q, a1);
      q = all(queries[q1 + f]);
      b0 = x0.fma(q, b0);
      b1 = x1.fma(q, b1);
      q = all(queries[q2 + f]);
      c0 = x0.fma(q, c0);
      c1 = x1.fma(q, c1);
      q = all(queries[q3 + f]);
      d0 = x0.fma(q, d0);
      d1 = x1.fma(q, d1);
    }
    FloatVector n0 = all(norms[first]),
        n1 = all(norms[first + 1]),
        n2 = all(norms[first + 2]),
        n3 = all(norms[first + 3]);
    return report(a0.add(n0), a1.add(n0), limits[first], out, outAt)
        | report(b0.add(n1), b1.add(n1), limits[first + 1], out, outAt + outStep) << 1
        | report(c0.add(n2), c1.add(n2), limits[first + 2], out, outAt + 2 * outStep) << 2
        | report(d0.add(n3), d1.add(n3), limits[first + 3], out, outAt + 3 * outStep) << 3;
  }

  @Override
  public void scanOne(
      BlockLayout layout,
      int[] block,
      int rows,
      float[] queries,
      int query,
      float norm,
      float[] out,
      int at) {
    int words = layout.words();
    for (int half = 0; half < WIDTH; half += LANES) {
      if ((rows & BlockLayout.LOW_HALF << half) == 0) {
        continue;
      }
      FloatVector s0 = FloatVector.zero(F), s1 = s0, s2 = s0, s3 = s0;
      for (int g = 0; g < words; g++) {
        IntVector packed = IntVector.fromArray(I, block, g * WIDTH + half);
        s0 = code(packed, 24).fma(all(queries[query + g]), s0);
        s1 = code(packed, 16).fma(all(queries[query + words + g]), s1);
        s2 = code(packed, 8).fma(all(queries[query + 2 * words + g]), s2);
        s3 = code(packed, 0).fma(all(queries[query + 3 * words + g]), s3);
      }
      FloatVector scale = scales(block, words * WIDTH + half);
      FloatVector norms = norms(block, (words + 1) * WIDTH + half);
      s0.add(s1).add(s2.add(s3)).fma(scale, norms).add(norm).intoArray(out, at + half);
    }
  }

  @Override
  public void positions(
      BlockLayout layout, int[] block, int[] features, float[] centers, int center, float[] tile) {
    int words = layout.words();
    FloatVector low = scales(block, words * WIDTH);
    FloatVector high = scales(block, words * WIDTH + LANES);
    for (int i = 0; i < features.length; i++) {
      int at = features[i] % words * WIDTH;
      int shift = 24 - 8 * (features[i] / words);
      FloatVector middle = all(centers[center + features[i]]);
      code(IntVector.fromArray(I, block, at), shift).fma(low, middle).intoArray(tile, i * WIDTH);
      code(IntVector.fromArray(I, block, at + LANES), shift)
          .fma(high, middle)
          .intoArray(tile, i * WIDTH + LANES);
    }
  }

  // Without Lanes, as siftGroup is.
  @Override
  public int screen(
      float[] tile,
      float[] rows,
      int[] numbers,
      int count,
      float[] ranges,
      float error,
      float factor,
      int[] into) {
    FloatVector a0 = FloatVector.fromArray(F, tile, 0);
    FloatVector b0 = FloatVector.fromArray(F, tile, LANES);
    FloatVector a1 = FloatVector.fromArray(F, tile, 2 * LANES);
    FloatVector b1 = FloatVector.fromArray(F, tile, 3 * LANES);
    FloatVector a2 = FloatVector.fromArray(F, tile, 4 * LANES);
    FloatVector b2 = FloatVector.fromArray(F, tile, 5 * LANES);
    FloatVector a3 = FloatVector.fromArray(F, tile, 6 * LANES);
    FloatVector b3 = FloatVector.fromArray(F, tile, 7 * LANES);
    FloatVector a4 = FloatVector.fromArray(F, tile, 8 * LANES);
    FloatVector b4 = FloatVector.fromArray(F, tile, 9 * LANES);
    FloatVector a5 = FloatVector.fromArray(F, tile, 10 * LANES);
    FloatVector b5 = FloatVector.fromArray(F, tile, 11 * LANES);
    FloatVector a6 = FloatVector.fromArray(F, tile, 12 * LANES);
    FloatVector b6 = FloatVector.fromArray(F, tile, 13 * LANES);
    FloatVector a7 = FloatVector.fromArray(F, tile, 14 * LANES);
    FloatVector b7 = FloatVector.fromArray(F, tile, 15 * LANES);
    FloatVector a8 = FloatVector.fromArray(F, tile, 16 * LANES);
    FloatVector b8 = FloatVector.fromArray(F, tile, 17 * LANES);
    FloatVector a9 = FloatVector.fromArray(F, tile, 18 * LANES);
    FloatVector b9 = FloatVector.fromArray(F, tile, 19 * LANES);
    FloatVector a10 = FloatVector.fromArray(F, tile, 20 * LANES);
    FloatVector b10 = FloatVector.fromArray(F, tile, 21 * LANES);
    FloatVector a11 = FloatVector.fromArray(F, tile, 22 * LANES);
    FloatVector b11 = FloatVector.fromArray(F, tile, 23 * LANES);
    int found = 0;
    for (int v = 0; v < count; v++) {
      int query = numbers[v];
      int at = query * SCREENED;
      FloatVector q = FloatVector.broadcast(F, rows[at]), a = q.sub(a0), b = q.sub(b0);
      FloatVector low = a.mul(a), high = b.mul(b);
      q = FloatVector.broadcast(F, rows[at + 1]);
      a = q.sub(a1);
      b = q.sub(b1);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 2]);
      a = q.sub(a2);
      b = q.sub(b2);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 3]);
      a = q.sub(a3);
      b = q.sub(b3);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 4]);
      a = q.sub(a4);
      b = q.sub(b4);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 5]);
      a = q.sub(a5);
      b = q.sub(b5);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 6]);
      a = q.sub(a6);
      b = q.sub(b6);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 7]);
      a = q.sub(a7);
      b = q.sub(b7);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 8]);
      a = q.sub(a8);
      b = q.sub(b8);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 9]);
      a = q.sub(a9);
      b = q.sub(b9);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 10]);
      a = q.sub(a10);
      b = q.sub(b10);
      low = a.fma(a, low);
      high = b.fma(b, high);
      q = FloatVector.broadcast(F, rows[at + 11]);
      a = q.sub(a11);
      b = q.sub(b11);
      low = a.fma(a, low);
      high = b.fma(b, high);
      float far = ranges[query] + error;
      FloatVector limit = FloatVector.broadcast(F, far * far * factor);
      if (low.lt(limit).or(high.lt(limit)).anyTrue()) {
        into[found++] = query;
      }
    }
    return found;
  }

  @Override
  public void boxSquares(int stride, float[] columns, float[] lows, float[] highs, float[] out) {
    for (int first = 0; first < out.length; first += WIDTH) {
      FloatVector a = FloatVector.zero(F), b = a;
      for (int f = 0, at = first * stride; f < stride; f++) {
        FloatVector low = all(lows[f]), high = all(highs[f]);
        FloatVector gap = outside(load(columns, at + f * WIDTH), low, high);
        a = gap.fma(gap, a);
        gap = outside(load(columns, at + f * WIDTH + LANES), low, high);
        b = gap.fma(gap, b);
      }
      a.intoArray(out, first);
      b.intoArray(out, first + LANES);
    }
  }

  @Override
  public void centerSquares(
      int stride, float[] centers, float[] rows, int[] numbers, int count, float[] out) {
    for (int v = 0; v < count; v += 6) {
      for (int c = 0; c < CENTERS; c += LANES) {
        centerSquaresOfSix(stride, centers, c, rows, numbers, v, count - 1, out);
      }
    }
  }

  /** The last row takes the places past it. */
  private static void centerSquaresOfSix(
      int stride,
      float[] centers,
      int c,
      float[] rows,
      int[] numbers,
      int v,
      int last,
      float[] out) {
    int n0 = numbers[v], q0 = n0 * stride;
    int n1 = numbers[Math.min(last, v + 1)], q1 = n1 * stride;
    int n2 = numbers[Math.min(last, v + 2)], q2 = n2 * stride;
    int n3 = numbers[Math.min(last, v + 3)], q3 = n3 * stride;
    int n4 = numbers[Math.min(last, v + 4)], q4 = n4 * stride;
    int n5 = numbers[Math.min(last, v + 5)], q5 = n5 * stride;
    FloatVector s0 = FloatVector.zero(F), s1 = s0, s2 = s0, s3 = s0, s4 = s0, s5 = s0;
    for (int f = 0; f < stride; f++) {
      FloatVector x = load(centers, f * CENTERS + c);
      FloatVector gap = x.sub(all(rows[q0 + f]));
      s0 = gap.fma(gap, s0);
      gap = x.sub(all(rows[q1 + f]));
      s1 = gap.fma(gap, s1);
      gap = x.sub(all(rows[q2 + f]));
      s2 = gap.fma(gap, s2);
      gap = x.sub(all(rows[q3 + f]));
      s3 = gap.fma(gap, s3);
      gap = x.sub(all(rows[q4 + f]));
      s4 = gap.fma(gap, s4);
      gap = x.sub(all(rows[q5 + f]));
      s5 = gap.fma(gap, s5);
    }
    s0.intoArray(out, n0 * CENTERS + c);
    s1.intoArray(out, n1 * CENTERS + c);
    s2.intoArray(out, n2 * CENTERS + c);
    s3.intoArray(out, n3 * CENTERS + c);
    s4.intoArray(out, n4 * CENTERS + c);
    s5.intoArray(out, n5 * CENTERS + c);
  }

  @Override
  public int reached(float[] squares, int at, float range, float factor, float[] reaches) {
    long bits = 0;
    for (int c = 0; c < CENTERS; c += LANES) {
      FloatVector depths = load(squares, at + c).sqrt().mul(all(factor)).sub(all(range));
      bits |= depths.lt(load(reaches, c)).toLong() << c;
    }
    return (int) bits;
  }

  @Override
  public void depths(float[] squares, int at, float[] ranges, float factor, float[] out) {
    for (int q = 0; q < ranges.length; q += LANES) {
      load(squares, at + q).sqrt().mul(all(factor)).sub(load(ranges, q)).intoArray(out, q);
    }
  }

  @Override
  public void limits(
      float[] ranges,
      float[] norms,
      int count,
      float error,
      float reach,
      float doubt,
      float[] out) {
    for (int q = 0; q < count; q += LANES) {
      FloatVector far = load(ranges, q).add(all(error));
      far.fma(far, load(norms, q).add(all(reach * reach)).mul(all(doubt)))
          .mul(all(1 + 0x1p-20f))
          .intoArray(out, q);
    }
  }

  @Override
  public void factors(float[] norms, int count, float length, float[] out) {
    for (int q = 0; q < count; q += LANES) {
      all(length).div(load(norms, q).sqrt().add(all(Sieve.FLOOR))).intoArray(out, q);
    }
  }

  @Override
  public void round(
      int stride,
      float[] rows,
      int[] numbers,
      int count,
      float[] centers,
      int center,
      float[] factors,
      int[] codes) {
    for (int f = 0; f < stride; f += LANES) {
      FloatVector middle = load(centers, center + f);
      for (int q = 0; q < count; q++) {
        IntVector code =
            load(rows, numbers[q] * stride + f)
                .sub(middle)
                .fma(all(-2 * factors[q]), all(ROUNDER))
                .reinterpretAsInts();
        both(code, code).intoArray(codes, q * PITCH + f);
      }
    }
  }

  @Override
  public void narrow(
      BlockLayout layout, int[] block, float factor, float least, float perStep, int[] tile) {
    int words = layout.words();
    narrowCodes(words, block, factor, tile);
    int at = layout.normField() * WIDTH;
    both(
            level(norms(block, at).sub(all(least)).mul(all(perStep))),
            level(norms(block, at + LANES).sub(all(least)).mul(all(perStep))))
        .intoArray(tile, 4 * words * LANES);
  }

  private static void narrowCodes(int words, int[] block, float factor, int[] tile) {
    FloatVector low = scales(block, words * WIDTH).mul(all(factor));
    FloatVector high = scales(block, words * WIDTH + LANES).mul(all(factor));
    for (int b = 0; b < 4; b++) {
      for (int g = 0; g < words; g++) {
        FloatVector x0 = code(IntVector.fromArray(I, block, g * WIDTH), 24 - 8 * b);
        FloatVector x1 = code(IntVector.fromArray(I, block, g * WIDTH + LANES), 24 - 8 * b);
        both(
                x0.fma(low, all(ROUNDER)).reinterpretAsInts(),
                x1.fma(high, all(ROUNDER)).reinterpretAsInts())
            .intoArray(tile, (b * words + g) * LANES);
      }
    }
  }

  @Override
  public void narrowLimits(
      float[] squares,
      float[] norms,
      float[] factors,
      int count,
      float factor,
      float least,
      float step,
      float margin,
      int[] limits,
      int[] weights) {
    for (int q = 0; q < count; q += LANES) {
      FloatVector both = load(factors, q).mul(all(factor));
      FloatVector rest = load(norms, q).add(all(least)).fma(all(-Sieve.SHORT), load(squares, q));
      IntVector limit = toShort(rest.fma(both, all(margin)));
      both(limit, limit).intoArray(limits, q);
      IntVector weight = level(both.mul(all(step)));
      both(weight, weight).intoArray(weights, q);
    }
  }

  @Override
  public boolean sift(
      int stride, int[] tile, int[] codes, int[] weights, int[] limits, int count, int[] passed) {
    int any = 0;
    for (int q = 0; q < count; q += SIFTED) {
      any |= siftGroup(stride, tile, codes, weights, limits, q, passed);
    }
    return any != 0;
  }

  // Without Lanes: this alone is past the size at which the compiler stops inlining.
  private static int siftGroup(
      int stride, int[] tile, int[] codes, int[] weights, int[] limits, int q, int[] passed) {
    ShortVector x = IntVector.fromArray(I, tile, stride * LANES).reinterpretAsShorts();
    ShortVector s0 = x.mul(IntVector.broadcast(I, weights[q]).reinterpretAsShorts());
    ShortVector s1 = x.mul(IntVector.broadcast(I, weights[q + 1]).reinterpretAsShorts());
    ShortVector s2 = x.mul(IntVector.broadcast(I, weights[q + 2]).reinterpretAsShorts());
    ShortVector s3 = x.mul(IntVector.broadcast(I, weights[q + 3]).reinterpretAsShorts());
    ShortVector s4 = x.mul(IntVector.broadcast(I, weights[q + 4]).reinterpretAsShorts());
    ShortVector s5 = x.mul(IntVector.broadcast(I, weights[q + 5]).reinterpretAsShorts());
    ShortVector s6 = x.mul(IntVector.broadcast(I, weights[q + 6]).reinterpretAsShorts());
    int at = q * PITCH;
    for (int f = 0; f < stride; f++) {
      x = IntVector.fromArray(I, tile, f * LANES).reinterpretAsShorts();
      s0 = s0.add(x.mul(IntVector.broadcast(I, codes[at + f]).reinterpretAsShorts()));
      s1 = s1.add(x.mul(IntVector.broadcast(I, codes[at + f + PITCH]).reinterpretAsShorts()));
      s2 = s2.add(x.mul(IntVector.broadcast(I, codes[at + f + 2 * PITCH]).reinterpretAsShorts()));
      s3 = s3.add(x.mul(IntVector.broadcast(I, codes[at + f + 3 * PITCH]).reinterpretAsShorts()));
      s4 = s4.add(x.mul(IntVector.broadcast(I, codes[at + f + 4 * PITCH]).reinterpretAsShorts()));
      s5 = s5.add(x.mul(IntVector.broadcast(I, codes[at + f + 5 * PITCH]).reinterpretAsShorts()));
      s6 = s6.add(x.mul(IntVector.broadcast(I, codes[at + f + 6 * PITCH]).reinterpretAsShorts()));
    }
    // AVX2 has no "at most" for shorts, and its stand-in pushes the sums out of the registers.
    int over0 = (int) IntVector.broadcast(I, limits[q]).reinterpretAsShorts().lt(s0).toLong();
    int over1 = (int) IntVector.broadcast(I, limits[q + 1]).reinterpretAsShorts().lt(s1).toLong();
    int over2 = (int) IntVector.broadcast(I, limits[q + 2]).reinterpretAsShorts().lt(s2).toLong();
    int over3 = (int) IntVector.broadcast(I, limits[q + 3]).reinterpretAsShorts().lt(s3).toLong();
    int over4 = (int) IntVector.broadcast(I, limits[q + 4]).reinterpretAsShorts().lt(s4).toLong();
    int over5 = (int) IntVector.broadcast(I, limits[q + 5]).reinterpretAsShorts().lt(s5).toLong();
    int over6 = (int) IntVector.broadcast(I, limits[q + 6]).reinterpretAsShorts().lt(s6).toLong();
    passed[q] = over0 ^ ALL_ROWS;
    passed[q + 1] = over1 ^ ALL_ROWS;
    passed[q + 2] = over2 ^ ALL_ROWS;
    passed[q + 3] = over3 ^ ALL_ROWS;
    passed[q + 4] = over4 ^ ALL_ROWS;
    passed[q + 5] = over5 ^ ALL_ROWS;
    passed[q + 6] = over6 ^ ALL_ROWS;
    return (over0 & over1 & over2 & over3 & over4 & over5 & over6) ^ ALL_ROWS;
  }

  @Override
  public void blockSquares(
      int stride, float[] columns, int[] blocks, float[] rows, int row, float[] out) {
    for (int b = 0; b < blocks.length; b++) {
      squaresOfBlock(stride, columns, blocks[b] * WIDTH * stride, rows, row, out, b * WIDTH);
    }
  }

  private static void squaresOfBlock(
      int stride, float[] columns, int at, float[] rows, int row, float[] out, int outAt) {
    FloatVector s0 = FloatVector.zero(F), s1 = s0, s2 = s0, s3 = s0;
    for (int f = 0; f < stride; f += 2) {
      FloatVector q = all(rows[row + f]);
      FloatVector gap = load(columns, at + f * WIDTH).sub(q);
      s0 = gap.fma(gap, s0);
      gap = load(columns, at + f * WIDTH + LANES).sub(q);
      s1 = gap.fma(gap, s1);
      q = all(rows[row + f + 1]);
      gap = load(columns, at + f * WIDTH + WIDTH).sub(q);
      s2 = gap.fma(gap, s2);
      gap = load(columns, at + f * WIDTH + WIDTH + LANES).sub(q);
      s3 = gap.fma(gap, s3);
    }
    s0.add(s2).intoArray(out, outAt);
    s1.add(s3).intoArray(out, outAt + LANES);
  }

  @Override
  public void groupSquares(
      int stride, float[] columns, int[] blocks, float[] rows, int first, float[] out) {
    for (int b = 0; b < blocks.length; b++) {
      groupSquaresOfBlock(
          stride,
          columns,
          blocks[b] * WIDTH * stride,
          rows,
          first * stride,
          out,
          b * WIDTH,
          blocks.length * WIDTH);
    }
  }

  private static void groupSquaresOfBlock(
      int stride, float[] columns, int at, float[] rows, int q0, float[] out, int i, int step) {
    int q1 = q0 + stride, q2 = q1 + stride, q3 = q2 + stride;
    FloatVector a0 = FloatVector.zero(F), b0 = a0, c0 = a0, d0 = a0;
    FloatVector a1 = a0, b1 = a0, c1 = a0, d1 = a0;
    for (int f = 0; f < stride; f++) {
      FloatVector x0 = load(columns, at + f * WIDTH);
      FloatVector x1 = load(columns, at + f * WIDTH + LANES);
      FloatVector q = all(rows[q0 + f]);
      FloatVector gap = x0.sub(q);
      a0 = gap.fma(gap, a0);
      gap = x1.sub(q);
      a1 = gap.fma(gap, a1);
      q = all(rows[q1 + f]);
      gap = x0.sub(q);
      b0 = gap.fma(gap, b0);
      gap = x1.sub(q);
      b1 = gap.fma(gap, b1);
      q = all(rows[q2 + f]);
      gap = x0.sub(q);
      c0 = gap.fma(gap, c0);
      gap = x1.sub(q);
      c1 = gap.fma(gap, c1);
      q = all(rows[q3 + f]);
      gap = x0.sub(q);
      d0 = gap.fma(gap, d0);
      gap = x1.sub(q);
      d1 = gap.fma(gap, d1);
    }
    a0.intoArray(out, i);
    a1.intoArray(out, i + LANES);
    b0.intoArray(out, i + step);
    b1.intoArray(out, i + step + LANES);
    c0.intoArray(out, i + 2 * step);
    c1.intoArray(out, i + 2 * step + LANES);
    d0.intoArray(out, i + 3 * step);
    d1.intoArray(out, i + 3 * step + LANES);
  }

  @Override
  public int under(float[] values, int at, float limit) {
    return (int)
        (load(values, at).lt(limit).toLong()
            | load(values, at + LANES).lt(limit).toLong() << LANES);
  }

  @Override
  public int under(float[] values, int at, float[] limits, int limitsAt) {
    return (int)
        (load(values, at).lt(load(limits, limitsAt)).toLong()
            | load(values, at + LANES).lt(load(limits, limitsAt + LANES)).toLong() << LANES);
  }

  @Override
  public int nonZero(int[] values, int at) {
    long zeros =
        IntVector.fromArray(I, values, at).eq(0).toLong()
            | IntVector.fromArray(I, values, at + LANES).eq(0).toLong() << LANES;
    return (int) zeros ^ ALL_ROWS;
  }

  @Override
  public int countUnder(float[] values, int at, int count, float limit) {
    int found = 0;
    for (int i = 0; i < count; i += LANES) {
      found += load(values, at + i).lt(limit).trueCount();
    }
    return found;
  }

  @Override
  public int placesUnder(float[] values, int at, int count, float limit, int[] places) {
    int found = 0;
    // A word of bits at a time, since the end of each word's loop is a branch that is hard to
    // guess.
    for (int base = 0; base < count; base += Long.SIZE) {
      long bits = 0;
      for (int i = base; i < Math.min(count, base + Long.SIZE); i += LANES) {
        bits |= load(values, at + i).lt(limit).toLong() << (i - base);
      }
      for (; bits != 0; bits &= bits - 1) {
        places[found++] = base + Long.numberOfTrailingZeros(bits);
      }
    }
    return found;
  }

  @Override
  public float sumUnder(float[] values, int at, int count, float limit, float[] terms, int from) {
    FloatVector zero = FloatVector.zero(F), low = zero, high = zero;
    // A masked sum would put AVX2's blend on the path from one sum to the next.
    for (int i = 0; i < count; i += WIDTH) {
      low = zero.blend(load(terms, from + i), load(values, at + i).lt(limit)).add(low);
      high =
          zero.blend(load(terms, from + i + LANES), load(values, at + i + LANES).lt(limit))
              .add(high);
    }
    return total(low.add(high));
  }

  @Override
  public void exactSquares(double[] columns, double[] point, double[] out) {
    int lanes = D.length();
    for (int i = 0; i < EXACT_WIDTH; i += 4 * lanes) {
      DoubleVector s0 = DoubleVector.zero(D), s1 = s0, s2 = s0, s3 = s0;
      for (int f = 0; f < point.length; f++) {
        int at = f * EXACT_WIDTH + i;
        DoubleVector p = DoubleVector.broadcast(D, point[f]);
        DoubleVector gap = DoubleVector.fromArray(D, columns, at).sub(p);
        s0 = s0.add(gap.mul(gap));
        gap = DoubleVector.fromArray(D, columns, at + lanes).sub(p);
        s1 = s1.add(gap.mul(gap));
        gap = DoubleVector.fromArray(D, columns, at + 2 * lanes).sub(p);
        s2 = s2.add(gap.mul(gap));
        gap = DoubleVector.fromArray(D, columns, at + 3 * lanes).sub(p);
        s3 = s3.add(gap.mul(gap));
      }
      s0.intoArray(out, i);
      s1.intoArray(out, i + lanes);
      s2.intoArray(out, i + 2 * lanes);
      s3.intoArray(out, i + 3 * lanes);
    }
  }

  @Override
  public boolean anyNear(float[] columns, int[] steps, int from, int to, float limit, float[] out) {
    FloatVector s0 = FloatVector.zero(F), s1 = s0, s2 = s0, s3 = s0;
    FloatVector s4 = s0, s5 = s0, s6 = s0, s7 = s0;
    IntVector limits = IntVector.broadcast(I, Float.floatToRawIntBits(limit));
    for (int s = from; s < to; s += 2) {
      int at = steps[s];
      FloatVector q = IntVector.broadcast(I, steps[s + 1]).reinterpretAsFloats();
      FloatVector gap = load(columns, at).sub(q);
      s0 = gap.fma(gap, s0);
      gap = load(columns, at + LANES).sub(q);
      s1 = gap.fma(gap, s1);
      gap = load(columns, at + 2 * LANES).sub(q);
      s2 = gap.fma(gap, s2);
      gap = load(columns, at + 3 * LANES).sub(q);
      s3 = gap.fma(gap, s3);
      gap = load(columns, at + 4 * LANES).sub(q);
      s4 = gap.fma(gap, s4);
      gap = load(columns, at + 5 * LANES).sub(q);
      s5 = gap.fma(gap, s5);
      gap = load(columns, at + 6 * LANES).sub(q);
      s6 = gap.fma(gap, s6);
      gap = load(columns, at + 7 * LANES).sub(q);
      s7 = gap.fma(gap, s7);
      // After the last feature, and every fourth one before it.
      if (((to - s) & 6) == 2) {
        IntVector least =
            lesser(s0, s1).min(lesser(s2, s3)).min(lesser(s4, s5).min(lesser(s6, s7)));
        if (!least.lt(limits).anyTrue()) {
          return false;
        }
      }
    }
    s0.intoArray(out, 0);
    s1.intoArray(out, LANES);
    s2.intoArray(out, 2 * LANES);
    s3.intoArray(out, 3 * LANES);
    s4.intoArray(out, 4 * LANES);
    s5.intoArray(out, 5 * LANES);
    s6.intoArray(out, 6 * LANES);
    s7.intoArray(out, 7 * LANES);
    return true;
  }
}
