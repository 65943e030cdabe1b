package aloof.kernel;

import static aloof.kernel.Tables.BINS;
import static aloof.kernel.Tables.FAR;
import static aloof.kernel.Tables.ROWS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TablesTest {
  private final Tables plain = new PlainTables();
  private final Tables vector = new VectorTables();
  private final SplittableRandom random = new SplittableRandom(5);

  private float[] gaussians(int count) {
    float[] values = new float[count];
    for (int i = 0; i < count; i++) {
      values[i] = (float) random.nextGaussian();
    }
    return values;
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 13, 40, 64})
  void sumsAreThoseOfThePlainTwin(int features) {
    float[] point = gaussians(features);
    float[] lows = gaussians(features * BINS);
    float[] highs = lows.clone();
    Tables.Query query = new Tables.Query(features);
    Tables.Query twin = new Tables.Query(features);
    for (int f = 0; f < features; f++) {
      int bin = random.nextInt(BINS);
      query.set(f, features - 1 - f, bin);
      twin.set(f, features - 1 - f, bin);
      highs[f * BINS] += 1;
    }
    for (float scale : new float[] {0, 0x1p60f, 9, (float) Math.sqrt(100.0 / features)}) {
      for (float bias : new float[] {0, -0.5f}) {
        plain.fill(twin, point, 0, lows, highs, scale, bias);
        vector.fill(query, point, 0, lows, highs, scale, bias);
        assertArrayEquals(twin.tables, query.tables);
      }
    }
    byte[] tiles = new byte[ROWS * ROWS * features];
    for (int i = 0; i < tiles.length; i++) {
      tiles[i] = (byte) random.nextInt(BINS);
    }
    int passed = 0;
    for (int limit : new int[] {0, 1, 100, 128, 180, FAR}) {
      passed += compare(query, tiles, limit);
    }
    assertTrue(passed > 0);
  }

  private int compare(Tables.Query query, byte[] tiles, int limit) {
    byte[] expected = new byte[ROWS * ROWS];
    byte[] sums = new byte[expected.length];
    long marked = random.nextLong();
    for (int stages = 1; stages <= query.stages; stages++) {
      assertEquals(
          plain.boxes(query, stages, tiles, ROWS, marked, limit),
          vector.boxes(query, stages, tiles, ROWS, marked, limit));
    }
    for (boolean middles : new boolean[] {false, true}) {
      plain.rank(query, tiles, ROWS, middles, expected, ROWS);
      vector.rank(query, tiles, ROWS, middles, sums, ROWS);
      assertArrayEquals(expected, sums);
    }
    int[] starts = IntStream.range(0, ROWS).map(i -> (i ^ 5) * ROWS * query.features).toArray();
    for (int stage = 0; stage < query.stages; stage++) {
      long near = plain.add(query, stage, tiles, 0, starts, marked, limit, expected);
      assertEquals(near, vector.add(query, stage, tiles, 0, starts, marked, limit, sums));
      assertArrayEquals(expected, sums);
      marked = near;
    }
    assertEquals(plain.under(sums, ROWS, limit), vector.under(sums, ROWS, limit));
    assertEquals(
        plain.countUnder(sums, sums.length, limit), vector.countUnder(sums, sums.length, limit));
    return Long.bitCount(marked);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 13, 40, 64})
  void anEncodedRowIsAsFarAsItsValues(int features) {
    BlockLayout layout = new BlockLayout(features);
    float[] rows = layout.newRows(3);
    for (int r = 0; r < 3; r++) {
      System.arraycopy(gaussians(features), 0, rows, r * layout.stride(), features);
    }
    int[] words = layout.newBlock();
    int center = layout.stride();
    int query = 2 * layout.stride();
    new PlainKernel().encode(layout, rows, 0, rows, center, words, 0);
    double square = 0;
    for (int f = 0; f < features; f++) {
      square += Math.pow(rows[f] - rows[query + f], 2);
    }
    float expected = plain.square(layout, words, 0, rows, center, rows, query);
    assertEquals(square, expected, square / 50);
    assertEquals(
        expected, vector.square(layout, words, 0, rows, center, rows, query), 1e-5 * square);
  }
}
