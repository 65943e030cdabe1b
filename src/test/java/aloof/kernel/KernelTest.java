package aloof.kernel;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The vector kernel against its plain twin, with feature counts that reach every loop's tail. */
class KernelTest {
  private final Kernel vector = new VectorKernel();
  private final Kernel plain = new PlainKernel();
  private final SplittableRandom random = new SplittableRandom(3);

  private float[] rows(BlockLayout layout, int count) {
    float[] rows = layout.newRows(count);
    for (int i = 0; i < count * layout.stride(); i++) {
      rows[i] = i % layout.stride() < layout.features() ? (float) random.nextGaussian() : 0;
    }
    return rows;
  }

  /** Both kernels must write nearly the same first values. */
  private float[] same(int count, float tolerance, BiConsumer<Kernel, float[]> work) {
    float[] fromVector = new float[count + WIDTH];
    float[] fromPlain = new float[count + WIDTH];
    work.accept(vector, fromVector);
    work.accept(plain, fromPlain);
    assertArrayEquals(Arrays.copyOf(fromPlain, count), Arrays.copyOf(fromVector, count), tolerance);
    return fromVector;
  }

  /** A row-major row's stated error must cover the true one, and not by much. */
  private static void assertMeasuredError(
      BlockLayout layout, float[] rows, int row, float[] center, int[] words) {
    int[] block = layout.newBlock();
    for (int field = 0; field < layout.refField(); field++) {
      block[field * WIDTH] = words[field];
    }
    double scale = layout.scale(block, 0);
    double square = 0;
    for (int f = 0; f < layout.features(); f++) {
      double error =
          (double) rows[row + f] - center[f] - PlainKernel.code(layout, block, 0, f) * scale;
      square += error * error;
    }
    double half = Math.sqrt(layout.features()) / 2;
    double spare = half * layout.coarseness(block, 0) - Math.sqrt(square);
    assertTrue(spare >= 0 && spare < (0.1 + 0.03 * half) * scale, "spare scales: " + spare / scale);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16, 37, 40, 67, 257, 1024})
  void encodesAndScansAsThePlainTwinDoes(int features) {
    BlockLayout layout = new BlockLayout(features);
    int stride = layout.stride();
    float tolerance = features * 1e-4f;
    float[] rows = rows(layout, WIDTH);
    float[] center = rows(layout, 1);
    int[] block = layout.newBlock();
    for (int r = 0; r < WIDTH; r++) {
      int[] fromVector = layout.newBlock();
      int[] fromPlain = layout.newBlock();
      assertEquals(
          plain.encode(layout, rows, r * stride, center, 0, fromPlain, 0),
          vector.encode(layout, rows, r * stride, center, 0, fromVector, 0));
      for (int[] words : List.of(fromPlain, fromVector)) {
        assertMeasuredError(layout, rows, r * stride, center, words);
      }
      fromPlain[layout.scaleField()] &= ~BlockLayout.GRADE;
      fromPlain[layout.scaleField()] |= fromVector[layout.scaleField()] & BlockLayout.GRADE;
      assertArrayEquals(
          Arrays.copyOf(fromPlain, layout.refField()),
          Arrays.copyOf(fromVector, layout.refField()));
      for (int field = 0; field < layout.refField(); field++) {
        block[field * WIDTH + r] = fromVector[field];
      }
    }
    float[] tile =
        same(layout.tileFloats(), 0, (kernel, out) -> kernel.decode(layout, block, ~2, out, 0));
    float[] queries = rows(layout, GROUP);
    float[] norms = new float[GROUP];
    float[] centered =
        same(
            GROUP * stride,
            0,
            (kernel, out) ->
                IntStream.range(0, GROUP)
                    .forEach(
                        j ->
                            norms[j] =
                                kernel.center(
                                    stride, queries, j * stride, center, 0, out, j * stride)));
    float[] limits = {0, Float.POSITIVE_INFINITY, -1, 1e9f};
    float[] squares =
        same(
            GROUP * WIDTH,
            tolerance,
            (kernel, out) ->
                assertEquals(
                    0b1010, kernel.scan(stride, tile, 1, centered, norms, 0, limits, out) & ~1));
    assertEquals(
        squares[0],
        same(
            WIDTH,
            tolerance,
            (kernel, out) -> kernel.scanOne(layout, block, -1, centered, 0, norms[0], out, 0))[0],
        tolerance);
    assertEquals(
        squares[0],
        same(
            WIDTH,
            tolerance,
            (kernel, out) ->
                kernel.blockSquares(
                    stride, layout.columns(rows, WIDTH), new int[1], queries, 0, out))[0],
        0.05 * (squares[0] + 1));
    float[] wide = rows(layout, 3 * WIDTH);
    same(
        2 * WIDTH,
        tolerance,
        (kernel, out) ->
            kernel.blockSquares(
                stride, layout.columns(wide, 3 * WIDTH), new int[] {0, 2}, rows, 2 * stride, out));
    same(
        2 * GROUP * WIDTH,
        tolerance,
        (kernel, out) ->
            kernel.groupSquares(
                stride, layout.columns(wide, 3 * WIDTH), new int[] {0, 2}, rows, 2, out));
    same(WIDTH, 0, (kernel, out) -> kernel.coarseness(layout, block, out, 0));
    float[] moved =
        same(
            layout.tileFloats(),
            tolerance,
            (kernel, out) -> {
              System.arraycopy(tile, 0, out, 0, layout.tileFloats());
              kernel.move(stride, out, 0, centered);
            });
    assertEquals(tile[0] - centered[0] / 2, moved[0]);
    same(stride, 0, (kernel, out) -> kernel.addGap(stride, rows, stride, 0, out));
    same(
        3 * stride,
        0,
        (kernel, out) ->
            kernel.shift(
                layout,
                rows,
                3,
                center,
                Arrays.copyOf(Arrays.copyOf(queries, features), center.length),
                out,
                0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 16, 37, 40, 67, 128})
  void siftsAsThePlainTwinDoes(int features) {
    BlockLayout layout = new BlockLayout(features);
    int stride = layout.stride();
    int[] block = SieveTest.encode(layout, rows(layout, WIDTH));
    float[] queries = rows(layout, WIDTH);
    float[] center = rows(layout, 2);
    int[] numbers = random.ints(WIDTH, 0, WIDTH).toArray();
    float[] norms = new float[WIDTH];
    float[] squares = new float[WIDTH];
    for (int q = 0; q < WIDTH; q++) {
      // Powers of two keep both forms' products exact.
      norms[q] = 1 << (2 * (q % 3));
      squares[q] = new float[] {-1e9f, 0, 9, Float.POSITIVE_INFINITY}[q % 4];
    }
    List<int[][]> results = new ArrayList<>();
    for (Kernel kernel : List.of(plain, vector)) {
      int[] tile = new int[(stride + 1) * LANES];
      float[] factors = new float[WIDTH];
      int[] codes = new int[WIDTH * Sieve.PITCH];
      int[] limits = new int[WIDTH];
      int[] weights = new int[WIDTH];
      int[] passed = new int[WIDTH];
      kernel.narrow(layout, block, 32, 0.7f * features, 2, tile);
      kernel.factors(norms, WIDTH, 32, factors);
      kernel.round(stride, queries, numbers, WIDTH, center, stride, factors, codes);
      Arrays.setAll(codes, i -> i % Sieve.PITCH < stride ? codes[i] : 0);
      kernel.narrowLimits(squares, norms, factors, WIDTH, 32, 1, 0.2f, 100, limits, weights);
      assertTrue(
          kernel.sift(stride, tile, codes, weights, limits, WIDTH - WIDTH % Kernel.SIFTED, passed));
      results.add(new int[][] {tile, codes, limits, weights, passed});
    }
    assertArrayEquals(results.get(0), results.get(1));
    same(WIDTH, 0, (kernel, out) -> kernel.depths(norms, 0, squares, 0.9f, out));
    same(WIDTH, 1e-4f, (kernel, out) -> kernel.limits(norms, norms, WIDTH, 0.1f, 3, 0.01f, out));
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 37, 40, 1024})
  void screensAsThePlainTwinDoes(int count) {
    BlockLayout layout = new BlockLayout(count);
    int[] block = SieveTest.encode(layout, rows(layout, WIDTH));
    int[] features = random.ints(0, count).distinct().limit(Kernel.SCREENED).toArray();
    float[] rows = rows(layout, 100);
    float[] tile =
        same(
            features.length * WIDTH,
            0,
            (kernel, out) -> kernel.positions(layout, block, features, rows, layout.stride(), out));
    int[] numbers = random.ints(100, 0, 100).toArray();
    float[] ranges = new float[100];
    IntStream.range(0, 100).forEach(q -> ranges[q] = random.nextFloat(8));
    int[] expected = new int[100];
    int[] passed = new int[100];
    int found = plain.screen(tile, rows, numbers, 99, ranges, 0.5f, 1.1f, expected);
    assertTrue(found > 0 && found < 99);
    assertEquals(found, vector.screen(tile, rows, numbers, 99, ranges, 0.5f, 1.1f, passed));
    assertArrayEquals(expected, passed);
    same(LANES, 1e-3f, (kernel, out) -> kernel.weigh(layout.stride(), rows, 3, 5, rows, 8, out));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 37, 200})
  void admitsAsThePlainTwinDoes(int features) {
    BlockLayout layout = new BlockLayout(features);
    int stride = layout.stride();
    float[] rows = rows(layout, 2 * WIDTH);
    float[] columns = layout.columns(rows, 2 * WIDTH);
    float[] highs = rows(layout, 1);
    float[] lows = highs.clone();
    IntStream.range(0, features).forEach(f -> lows[f] -= random.nextFloat());
    same(WIDTH, 1e-3f, (kernel, out) -> kernel.boxSquares(stride, columns, lows, highs, out));
    float[] centers = rows(layout, Kernel.CENTERS);
    int[] numbers = {9, 0, 3, 4, 15, 2, 7, 1};
    float[] squares =
        same(
            16 * Kernel.CENTERS,
            1e-3f,
            (kernel, out) -> kernel.centerSquares(stride, centers, rows, numbers, 7, out));
    float range = (float) Math.sqrt(squares[3]) * 0.9f;
    assertEquals(
        plain.reached(squares, 0, range, 0.9f, rows),
        vector.reached(squares, 0, range, 0.9f, rows));
  }

  @Test
  void comparesAndRoutesAsThePlainTwinDoes() {
    BlockLayout layout = new BlockLayout(40);
    float[] values = rows(layout, 8);
    assertEquals(plain.under(values, 3, 0.2f), vector.under(values, 3, 0.2f));
    assertEquals(plain.under(values, 3, values, 50), vector.under(values, 3, values, 50));
    assertEquals(
        plain.countUnder(values, 5, 4 * WIDTH, 0.2f),
        vector.countUnder(values, 5, 4 * WIDTH, 0.2f));
    assertEquals(
        plain.sumUnder(values, 5, 4 * WIDTH, 0.2f, values, 9),
        vector.sumUnder(values, 5, 4 * WIDTH, 0.2f, values, 9),
        1e-3);
    int[] fromPlain = new int[3 * WIDTH];
    int[] fromVector = new int[3 * WIDTH];
    assertEquals(
        plain.placesUnder(values, 5, 3 * WIDTH, 0.2f, fromPlain),
        vector.placesUnder(values, 5, 3 * WIDTH, 0.2f, fromVector));
    assertArrayEquals(fromPlain, fromVector);
    int[] flags = random.ints(2L * WIDTH, -1, 2).toArray();
    assertEquals(plain.nonZero(flags, 3), vector.nonZero(flags, 3));
    float[] table = rows(layout, LANES + 1);
    int[] offsets = IntStream.range(0, Kernel.ROUTED).map(r -> 40 * r).toArray();
    List<int[]> picks =
        Stream.of(plain, vector)
            .map(
                kernel -> {
                  int[] out = new int[Kernel.ROUTED * (LANES + 1)];
                  kernel.route(40, table, 3, LANES - 1, values, offsets, 0, out);
                  return Arrays.copyOf(out, Kernel.ROUTED);
                })
            .toList();
    assertArrayEquals(picks.get(0), picks.get(1));
  }

  @Test
  void exactSquaresMatchToTheBit() {
    double[] columns = random.doubles(37L * Kernel.EXACT_WIDTH, -1e3, 1e9).toArray();
    double[] point = random.doubles(37).toArray();
    double[] fromVector = new double[Kernel.EXACT_WIDTH];
    double[] fromPlain = new double[Kernel.EXACT_WIDTH];
    vector.exactSquares(columns, point, fromVector);
    plain.exactSquares(columns, point, fromPlain);
    assertArrayEquals(fromPlain, fromVector);
  }
}
