package aloof.kernel;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.Lanes.I;
import static aloof.kernel.Lanes.ROUNDER;
import static aloof.kernel.Lanes.all;
import static aloof.kernel.Lanes.code;
import static aloof.kernel.Lanes.keep;
import static aloof.kernel.Lanes.load;
import static aloof.kernel.Lanes.total;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.ULT;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The tables on the Vector API. As with {@link VectorKernel}, the launcher forbids inlining. */
final class VectorTables implements Tables {
  private static final VectorSpecies<Byte> B = VectorSupport.SHAPE.withLanes(byte.class);
  private static final byte[] ZEROS = new byte[ROWS * ROWS];

  @Override
  public void fill(
      Query query, float[] rows, int row, float[] lows, float[] highs, float scale, float bias) {
    for (int step = 0; step < query.features; step++) {
      int feature = query.steps[2 * step] / ROWS;
      FloatVector value = all(rows[row + feature]);
      IntVector word = IntVector.zero(I);
      for (int b = Float.BYTES - 1; b >= 0; b--) {
        int at = feature * BINS + b * LANES;
        // Floats that aren't negative order as ints, whose maximum is one instruction.
        FloatVector gap =
            load(lows, at)
                .sub(value)
                .reinterpretAsInts()
                .max(value.sub(load(highs, at)).reinterpretAsInts())
                .max(IntVector.zero(I))
                .reinterpretAsFloats()
                .mul(all(scale));
        IntVector entry =
            gap.mul(gap)
                .add(all(bias))
                .add(all(ROUNDER))
                .reinterpretAsInts()
                .min(IntVector.broadcast(I, Float.floatToRawIntBits(ROUNDER) + FAR));
        word = word.lanewise(LSHL, 8).or(entry.and(IntVector.broadcast(I, FAR)));
      }
      word.reinterpretAsBytes().intoArray(query.tables, step * BINS);
      query.tables[step * BINS + (query.steps[2 * step + 1] & FAR)] = 0;
    }
  }

  @Override
  public long boxes(Query query, int stages, byte[] heads, int head, long marked, int limit) {
    byte[] tables = query.tables;
    int[] steps = query.steps;
    int highs = query.features * ROWS;
    long near = 0;
    for (int part = 0; part < ROWS; part += BINS) {
      long own = marked >>> part & -1L >>> (ROWS - BINS);
      ByteVector sum = ByteVector.zero(B);
      for (int stage = 0; stage < stages && own != 0; stage++) {
        for (int step = stage * STAGE; step < (stage + 1) * STAGE; step++) {
          int low = head + part + steps[2 * step];
          ByteVector bins =
              IntVector.broadcast(I, steps[2 * step + 1])
                  .reinterpretAsBytes()
                  .max(ByteVector.fromArray(B, heads, low))
                  .min(ByteVector.fromArray(B, heads, low + highs));
          sum = sum.lanewise(SUADD, bins.selectFrom(ByteVector.fromArray(B, tables, step * BINS)));
        }
        own &= sum.compare(ULT, ByteVector.broadcast(B, (byte) limit)).toLong();
      }
      near |= own << part;
    }
    return near;
  }

  @Override
  public void rank(Query query, byte[] heads, int head, boolean middles, byte[] out, int at) {
    for (int part = 0; part < ROWS; part += BINS) {
      sumBoxes(query, heads, head + part, out, at + part);
      if (middles) {
        mix(query, heads, head + part + 2 * query.features * ROWS, out, at + part);
      }
    }
  }

  private static void sumBoxes(Query query, byte[] heads, int head, byte[] out, int at) {
    byte[] tables = query.tables;
    int[] steps = query.steps;
    int highs = query.features * ROWS;
    ByteVector sum = ByteVector.zero(B);
    for (int step = 0; step < query.features; step++) {
      int low = head + steps[2 * step];
      ByteVector bins =
          IntVector.broadcast(I, steps[2 * step + 1])
              .reinterpretAsBytes()
              .max(ByteVector.fromArray(B, heads, low))
              .min(ByteVector.fromArray(B, heads, low + highs));
      sum = sum.lanewise(SUADD, bins.selectFrom(ByteVector.fromArray(B, tables, step * BINS)));
    }
    sum.intoArray(out, at);
  }

  private static void mix(Query query, byte[] heads, int tile, byte[] out, int at) {
    byte[] tables = query.tables;
    int[] steps = query.steps;
    ByteVector sum = ByteVector.zero(B);
    for (int step = 0; step < query.features; step++) {
      ByteVector bins = ByteVector.fromArray(B, heads, tile + steps[2 * step]);
      sum = sum.lanewise(SUADD, bins.selectFrom(ByteVector.fromArray(B, tables, step * BINS)));
    }
    sum.lanewise(LSHR, 1)
        .add(ByteVector.fromArray(B, out, at).lanewise(LSHR, 1))
        .add(ByteVector.broadcast(B, (byte) 1))
        .intoArray(out, at);
  }

  @Override
  public long add(
      Query query,
      int stage,
      byte[] tiles,
      int base,
      int[] starts,
      long marked,
      int limit,
      byte[] sums) {
    byte[] tables = query.tables;
    int[] steps = query.steps;
    int t = stage * STAGE * BINS;
    int s = 2 * stage * STAGE;
    ByteVector t0 = ByteVector.fromArray(B, tables, t + 0 * BINS);
    ByteVector t1 = ByteVector.fromArray(B, tables, t + 1 * BINS);
    ByteVector t2 = ByteVector.fromArray(B, tables, t + 2 * BINS);
    ByteVector t3 = ByteVector.fromArray(B, tables, t + 3 * BINS);
    ByteVector t4 = ByteVector.fromArray(B, tables, t + 4 * BINS);
    ByteVector t5 = ByteVector.fromArray(B, tables, t + 5 * BINS);
    ByteVector t6 = ByteVector.fromArray(B, tables, t + 6 * BINS);
    ByteVector t7 = ByteVector.fromArray(B, tables, t + 7 * BINS);
    int c0 = steps[s + 0];
    int c1 = steps[s + 2];
    int c2 = steps[s + 4];
    int c3 = steps[s + 6];
    int c4 = steps[s + 8];
    int c5 = steps[s + 10];
    int c6 = steps[s + 12];
    int c7 = steps[s + 14];
    ByteVector limits = ByteVector.broadcast(B, (byte) limit);
    byte[] before = stage == 0 ? ZEROS : sums;
    long near = 0;
    for (long bits = marked; bits != 0; bits &= bits - 1) {
      int tile = Long.numberOfTrailingZeros(bits);
      long rows = 0;
      for (int part = 0; part < ROWS; part += BINS) {
        int at = base + starts[tile] + part;
        ByteVector x = ByteVector.fromArray(B, tiles, at + c0).selectFrom(t0);
        ByteVector y = ByteVector.fromArray(B, tiles, at + c1).selectFrom(t1);
        x = x.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c2).selectFrom(t2));
        y = y.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c3).selectFrom(t3));
        x = x.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c4).selectFrom(t4));
        y = y.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c5).selectFrom(t5));
        x = x.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c6).selectFrom(t6));
        y = y.lanewise(SUADD, ByteVector.fromArray(B, tiles, at + c7).selectFrom(t7));
        x = x.lanewise(SUADD, ByteVector.fromArray(B, before, tile * ROWS + part));
        x = x.lanewise(SUADD, y);
        x.intoArray(sums, tile * ROWS + part);
        rows |= x.compare(ULT, limits).toLong();
      }
      near |= (rows | -rows) >>> 63 << tile;
    }
    return near;
  }

  @Override
  public long under(byte[] sums, int at, int limit) {
    ByteVector limits = ByteVector.broadcast(B, (byte) limit);
    long bits = 0;
    for (int part = 0; part < ROWS; part += BINS) {
      bits |= ByteVector.fromArray(B, sums, at + part).compare(ULT, limits).toLong() << part;
    }
    return bits;
  }

  @Override
  public int countUnder(byte[] sums, int count, int limit) {
    ByteVector limits = ByteVector.broadcast(B, (byte) limit);
    int found = 0;
    for (int at = 0; at < count; at += BINS) {
      found += ByteVector.fromArray(B, sums, at).compare(ULT, limits).trueCount();
    }
    return found;
  }

  @Override
  public float square(
      BlockLayout layout, int[] words, int at, float[] centers, int center, float[] rows, int row) {
    int count = layout.words();
    FloatVector scale = all(BlockLayout.scale(words[at + count]));
    FloatVector sum = all(0);
    for (int g = 0; g < count; g += LANES) {
      IntVector keep = keep(count - g);
      IntVector packed = IntVector.fromArray(I, words, at + g).and(keep);
      for (int b = 0; b < 4; b++) {
        int f = b * count + g;
        FloatVector gap =
            code(packed, 24 - 8 * b)
                .fma(scale, Lanes.gap(centers, center + f, rows, row + f, keep));
        sum = gap.fma(gap, sum);
      }
    }
    return total(sum);
  }
}
