package aloof.kernel;

import static aloof.kernel.BlockLayout.WIDTH;
import static aloof.kernel.Kernel.GROUP;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both kernels against float64 arithmetic, with NaN wherever a vector may reach past a row. */
class KernelArithmeticTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 7, 16, 17, 39, 67})
  void bothKernelsAgreeWithPlainArithmetic(int features) {
    for (Kernel kernel : List.of(new VectorKernel(), new PlainKernel())) {
      for (int seed = 0; seed < 3; seed++) {
        Trial trial = new Trial(kernel, new BlockLayout(features), new SplittableRandom(seed));
        trial.shift();
        trial.sums();
        trial.squares();
      }
    }
  }

  private record Trial(Kernel kernel, BlockLayout layout, SplittableRandom random) {
    /** One row, with NaN after its padding. */
    float[] row() {
      float[] row = layout.newRows(1);
      Arrays.fill(row, layout.stride(), row.length, Float.NaN);
      IntStream.range(0, layout.features()).forEach(f -> row[f] = (float) random.nextGaussian());
      return row;
    }

    float[] rows(int count) {
      float[] rows = layout.newRows(count);
      for (int r = 0; r < count; r++) {
        float[] row = row();
        System.arraycopy(row, 0, rows, r * layout.stride(), row.length);
      }
      return rows;
    }

    void assertSquare(IntToDoubleFunction gap, float found) {
      double square =
          IntStream.range(0, layout.features()).mapToDouble(gap).map(each -> each * each).sum();
      assertEquals(square, found, 1e-5 * layout.stride());
    }

    void shift() {
      float[] raw = row();
      Arrays.fill(raw, layout.features(), raw.length, Float.NaN);
      float[] origin = Arrays.copyOf(Arrays.copyOf(row(), layout.features()), raw.length);
      float[] unit = layout.newRows(1);
      Arrays.fill(unit, 0, layout.features(), 4);
      float[] rows = layout.newRows(1);
      kernel.shift(layout, raw, 1, origin, unit, rows, 0);
      for (int f = 0; f < rows.length; f++) {
        assertEquals(f < layout.features() ? 4 * (raw[f] - origin[f]) : 0, rows[f]);
      }
    }

    void sums() {
      float[] values = new float[3 * WIDTH];
      double sum = 0;
      int count = 0;
      for (int i = 0; i < values.length; i++) {
        values[i] = random.nextInt(5) == 0 ? Float.NaN : random.nextInt(100);
        sum += values[i] < 60 ? values[i] : 0;
        count += values[i] < 60 ? 1 : 0;
      }
      assertEquals(sum, kernel.sumUnder(values, 0, values.length, 60, values, 0));
      assertEquals(count, kernel.countUnder(values, 0, values.length, 60));
    }

    void squares() {
      int stride = layout.stride();
      float[] rows = rows(WIDTH);
      float[] queries = rows(GROUP);
      float[] columns = layout.columns(rows, WIDTH);
      float[] group = new float[GROUP * WIDTH];
      float[] one = new float[WIDTH];
      kernel.groupSquares(stride, columns, new int[1], queries, 0, group);
      for (int i = 0; i < group.length; i++) {
        int query = i / WIDTH * stride;
        int row = i % WIDTH * stride;
        if (row == 0) {
          kernel.blockSquares(stride, columns, new int[1], queries, query, one);
        }
        assertSquare(f -> queries[query + f] - rows[row + f], group[i]);
        assertSquare(f -> queries[query + f] - rows[row + f], one[i % WIDTH]);
      }
      scans(rows, queries, row());
    }

    void scans(float[] rows, float[] queries, float[] center) {
      int stride = layout.stride();
      int[] block = encode(rows, center);
      float[] tile = new float[layout.tileFloats()];
      kernel.decode(layout, block, -1, tile, 0);
      for (int r = 0; r < WIDTH; r++) {
        for (int f = 0; f < stride; f++) {
          assertEquals(
              rows[r * stride + f] - center[f],
              tile[f * WIDTH + r],
              0.5001 * layout.scale(block, r));
        }
      }
      float[] centered = layout.newRows(GROUP);
      float[] norms = new float[GROUP];
      float[] single = new float[GROUP * WIDTH];
      for (int j = 0; j < GROUP; j++) {
        int query = j * stride;
        norms[j] = kernel.center(stride, queries, query, center, 0, centered, query);
        assertSquare(f -> queries[query + f] - center[f], norms[j]);
        kernel.scanOne(layout, block, -1, centered, query, norms[j], single, j * WIDTH);
      }
      float[] group = new float[GROUP * WIDTH];
      kernel.scan(stride, tile, 1, centered, norms, 0, new float[GROUP], group);
      for (int i = 0; i < group.length; i++) {
        int query = i / WIDTH * stride;
        int row = i % WIDTH;
        assertSquare(f -> queries[query + f] - center[f] - tile[f * WIDTH + row], group[i]);
        assertSquare(f -> queries[query + f] - center[f] - tile[f * WIDTH + row], single[i]);
      }
    }

    int[] encode(float[] rows, float[] center) {
      int[] block = layout.newBlock();
      int[] words = layout.newBlock();
      for (int r = 0; r < WIDTH; r++) {
        kernel.encode(layout, rows, r * layout.stride(), center, 0, words, 0);
        for (int field = 0; field < layout.refField(); field++) {
          block[field * WIDTH + r] = words[field];
        }
      }
      return block;
    }
  }
}
