package aloof.kernel;

import static aloof.kernel.BlockLayout.LANES;
import static aloof.kernel.BlockLayout.WIDTH;

import aloof.model.Score;
import aloof.model.Transform;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The kernel in plain loops: for processors that can't run {@link VectorKernel}, and its twin in
 * tests.
 */
final class PlainKernel implements Kernel {
  @Override
  public void shift(
      BlockLayout layout,
      float[] raw,
      int count,
      float[] origin,
      float[] unit,
      float[] rows,
      int at) {
    for (int r = 0; r < count; r++) {
      for (int f = 0; f < layout.stride(); f++) {
        rows[(at + r) * layout.stride() + f] =
            f < layout.features() ? (raw[r * layout.features() + f] - origin[f]) * unit[f] : 0;
      }
    }
  }

  @Override
  public void transform(Transform transform, double[] values) {
    for (int i = 0; i < values.length; i++) {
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
    float[] sums = new float[LANES];
    for (int r = at; r < at + ROUTED; r++) {
      float least = Float.POSITIVE_INFINITY;
      picks[r] = 0;
      weigh(stride, tables, table, fan, rows, offsets[r], sums);
      for (int lane = 0; lane < LANES; lane++) {
        if (sums[lane] < least) {
          least = sums[lane];
          picks[r] = lane;
        }
      }
    }
  }

  @Override
  public void weigh(
      int stride, float[] tables, int table, int fan, float[] rows, int row, float[] out) {
    for (int lane = 0; lane < LANES; lane++) {
      out[lane] = tables[table + lane];
      for (int f = 0; f < stride; f++) {
        out[lane] += tables[table + LANES + f * fan + lane] * rows[row + f];
      }
    }
  }

  @Override
  public float encode(
      BlockLayout layout, float[] rows, int row, float[] centers, int center, int[] block, int at) {
    int words = layout.words();
    float largest = 0;
    for (int f = 0; f < layout.stride(); f++) {
      largest = Math.max(largest, Math.abs(rows[row + f] - centers[center + f]));
    }
    float scale = BlockLayout.scaleFor(largest);
    int squares = 0;
    double errors = 0;
    Arrays.fill(block, at, at + words, 0);
    for (int f = 0; f < layout.stride(); f++) {
      double exact = (double) (rows[row + f] - centers[center + f]) * BlockLayout.inverse(scale);
      int code = (int) Math.rint(exact);
      block[at + f % words] |= (code & 0xff) << (8 * (f / words));
      squares += code * code;
      errors += (exact - code) * (exact - code);
    }
    layout.finish(block, at, scale, squares, (int) Math.ceil(errors * BlockLayout.STEPS));
    return largest;
  }

  /** One feature of a row, in scales. */
  static int code(BlockLayout layout, int[] block, int row, int feature) {
    int words = layout.words();
    return (byte) (block[feature % words * WIDTH + row] >> (8 * (feature / words)));
  }

  @Override
  public void addGap(int stride, float[] rows, int row, int other, float[] sum) {
    for (int f = 0; f < stride; f++) {
      sum[f] += rows[row + f] - rows[other + f];
    }
  }

  @Override
  public void decode(BlockLayout layout, int[] block, int live, float[] tile, int at) {
    for (int r = 0; r < WIDTH; r++) {
      for (int f = 0; f < layout.stride(); f++) {
        tile[at + f * WIDTH + r] = code(layout, block, r, f) * layout.scale(block, r);
      }
      tile[at + layout.stride() * WIDTH + r] =
          (live >>> r & 1) == 0 ? Float.POSITIVE_INFINITY : layout.norm(block, r);
    }
  }

  @Override
  public void coarseness(BlockLayout layout, int[] block, float[] out, int at) {
    for (int r = 0; r < WIDTH; r++) {
      out[at + r] = layout.coarseness(block, r);
    }
  }

  @Override
  public void move(int stride, float[] tile, int at, float[] gap) {
    for (int r = at; r < at + WIDTH; r++) {
      float norm = 0;
      for (int f = 0; f < stride; f++) {
        tile[r + f * WIDTH] -= 0.5f * gap[f];
        norm += tile[r + f * WIDTH] * tile[r + f * WIDTH];
      }
      if (tile[r + stride * WIDTH] < Float.POSITIVE_INFINITY) {
        tile[r + stride * WIDTH] = norm;
      }
    }
  }

  @Override
  public float center(
      int stride, float[] rows, int row, float[] centers, int center, float[] into, int at) {
    float sum = 0;
    for (int f = 0; f < stride; f++) {
      float gap = rows[row + f] - centers[center + f];
      into[at + f] = -2 * gap;
      sum += gap * gap;
    }
    return sum;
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
    for (int j = 0; j < GROUP; j++) {
      for (int r = 0; r < blocks * WIDTH; r++) {
        int at = r / WIDTH * (stride + 1) * WIDTH + r % WIDTH;
        float sum = tile[at + stride * WIDTH];
        for (int f = 0; f < stride; f++) {
          sum += tile[at + f * WIDTH] * queries[(first + j) * stride + f];
        }
        sum += norms[first + j];
        out[j * blocks * WIDTH + r] = sum;
        hits |= sum < limits[first + j] ? 1 << (GROUP * (r / WIDTH) + j) : 0;
      }
    }
    return hits;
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
    for (int r = 0; r < WIDTH; r++) {
      if ((rows & BlockLayout.LOW_HALF << (r & LANES)) == 0) {
        continue;
      }
      float sum = layout.norm(block, r);
      for (int f = 0; f < layout.stride(); f++) {
        sum += code(layout, block, r, f) * layout.scale(block, r) * queries[query + f];
      }
      out[at + r] = sum + norm;
    }
  }

  @Override
  public void positions(
      BlockLayout layout, int[] block, int[] features, float[] centers, int center, float[] tile) {
    for (int i = 0; i < features.length; i++) {
      for (int r = 0; r < WIDTH; r++) {
        // The product is exact, since a scale has 16 significant bits.
        tile[i * WIDTH + r] =
            code(layout, block, r, features[i]) * layout.scale(block, r)
                + centers[center + features[i]];
      }
    }
  }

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
    int found = 0;
    for (int v = 0; v < count; v++) {
      float far = ranges[numbers[v]] + error;
      for (int r = 0; r < WIDTH; r++) {
        float sum = 0;
        for (int f = 0; f < SCREENED; f++) {
          float gap = rows[numbers[v] * SCREENED + f] - tile[f * WIDTH + r];
          sum += gap * gap;
        }
        if (sum < far * far * factor) {
          into[found++] = numbers[v];
          break;
        }
      }
    }
    return found;
  }

  @Override
  public void boxSquares(int stride, float[] columns, float[] lows, float[] highs, float[] out) {
    for (int i = 0; i < out.length; i++) {
      out[i] = 0;
      for (int f = 0; f < stride; f++) {
        float value = columns[(i / WIDTH * stride + f) * WIDTH + i % WIDTH];
        float gap = Math.max(0, Math.max(lows[f] - value, value - highs[f]));
        out[i] += gap * gap;
      }
    }
  }

  @Override
  public void centerSquares(
      int stride, float[] centers, float[] rows, int[] numbers, int count, float[] out) {
    for (int v = 0; v < count; v++) {
      for (int c = 0; c < CENTERS; c++) {
        float sum = 0;
        for (int f = 0; f < stride; f++) {
          float gap = centers[f * CENTERS + c] - rows[numbers[v] * stride + f];
          sum += gap * gap;
        }
        out[numbers[v] * CENTERS + c] = sum;
      }
    }
  }

  @Override
  public int reached(float[] squares, int at, float range, float factor, float[] reaches) {
    int bits = 0;
    for (int c = 0; c < CENTERS; c++) {
      bits |= ((float) Math.sqrt(squares[at + c]) * factor - range < reaches[c] ? 1 : 0) << c;
    }
    return bits;
  }

  @Override
  public void depths(float[] squares, int at, float[] ranges, float factor, float[] out) {
    for (int q = 0; q < ranges.length; q++) {
      out[q] = (float) Math.sqrt(squares[at + q]) * factor - ranges[q];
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
    for (int q = 0; q < count; q++) {
      float far = ranges[q] + error;
      out[q] = (far * far + (norms[q] + reach * reach) * doubt) * (1 + 0x1p-20f);
    }
  }

  @Override
  public void factors(float[] norms, int count, float length, float[] out) {
    for (int q = 0; q < count; q++) {
      out[q] = length / ((float) Math.sqrt(norms[q]) + Sieve.FLOOR);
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
    for (int q = 0; q < count; q++) {
      for (int f = 0; f < stride; f++) {
        double gap = rows[numbers[q] * stride + f] - centers[center + f];
        codes[q * Sieve.PITCH + f] = twice((int) Math.rint(-2 * gap * factors[q]));
      }
    }
  }

  static int twice(int code) {
    return (code & 0xffff) * 0x10001;
  }

  private static int level(float value) {
    return (int) Math.rint(Math.clamp(value - 0.5f, 0, Sieve.MAX_LEVEL));
  }

  @Override
  public void narrow(
      BlockLayout layout, int[] block, float factor, float least, float perStep, int[] tile) {
    Arrays.fill(tile, 0, (layout.stride() + 1) * LANES, 0);
    for (int r = 0; r < WIDTH; r++) {
      for (int f = 0; f <= layout.stride(); f++) {
        int value =
            f < layout.stride()
                ? (int)
                    Math.rint(
                        (double) code(layout, block, r, f) * (layout.scale(block, r) * factor))
                : level((layout.norm(block, r) - least) * perStep);
        tile[f * LANES + r % LANES] |= (value & 0xffff) << (r / LANES * 16);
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
    for (int q = 0; q < count; q++) {
      float both = factors[q] * factor;
      double limit = (squares[q] - (double) (norms[q] + least) * Sieve.SHORT) * both + margin;
      limits[q] = twice(Math.clamp(Math.round(limit), Short.MIN_VALUE, Short.MAX_VALUE));
      weights[q] = twice(level(both * step));
    }
  }

  @Override
  public boolean sift(
      int stride, int[] tile, int[] codes, int[] weights, int[] limits, int count, int[] passed) {
    int any = 0;
    for (int q = 0; q < count; q++) {
      passed[q] = 0;
      for (int r = 0; r < WIDTH; r++) {
        int shift = r % 2 * 16;
        int sum = (tile[stride * LANES + r / 2] >> shift) * weights[q];
        for (int f = 0; f < stride; f++) {
          sum += (tile[f * LANES + r / 2] >> shift) * codes[q * Sieve.PITCH + f];
        }
        passed[q] |= (short) sum <= (short) limits[q] ? 1 << r : 0;
      }
      any |= passed[q];
    }
    return any != 0;
  }

  private static void squares(
      int stride, float[] columns, int[] blocks, float[] rows, int row, float[] out, int at) {
    for (int i = 0; i < blocks.length * WIDTH; i++) {
      int point = blocks[i / WIDTH] * stride * WIDTH + i % WIDTH;
      float sum = 0;
      for (int f = 0; f < stride; f++) {
        float gap = columns[point + f * WIDTH] - rows[row + f];
        sum += gap * gap;
      }
      out[at + i] = sum;
    }
  }

  @Override
  public void blockSquares(
      int stride, float[] columns, int[] blocks, float[] rows, int row, float[] out) {
    squares(stride, columns, blocks, rows, row, out, 0);
  }

  @Override
  public void groupSquares(
      int stride, float[] columns, int[] blocks, float[] rows, int first, float[] out) {
    for (int j = 0; j < GROUP; j++) {
      squares(stride, columns, blocks, rows, (first + j) * stride, out, j * blocks.length * WIDTH);
    }
  }

  @Override
  public int under(float[] values, int at, float limit) {
    int bits = 0;
    for (int r = 0; r < WIDTH; r++) {
      bits |= values[at + r] < limit ? 1 << r : 0;
    }
    return bits;
  }

  @Override
  public int under(float[] values, int at, float[] limits, int limitsAt) {
    int bits = 0;
    for (int r = 0; r < WIDTH; r++) {
      bits |= values[at + r] < limits[limitsAt + r] ? 1 << r : 0;
    }
    return bits;
  }

  @Override
  public int nonZero(int[] values, int at) {
    return IntStream.range(0, WIDTH).map(r -> values[at + r] == 0 ? 0 : 1 << r).sum();
  }

  @Override
  public int countUnder(float[] values, int at, int count, float limit) {
    return (int) IntStream.range(at, at + count).filter(i -> values[i] < limit).count();
  }

  @Override
  public int placesUnder(float[] values, int at, int count, float limit, int[] places) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      if (values[at + i] < limit) {
        places[found++] = i;
      }
    }
    return found;
  }

  @Override
  public float sumUnder(float[] values, int at, int count, float limit, float[] terms, int from) {
    return (float)
        IntStream.range(at, at + count)
            .filter(i -> values[i] < limit)
            .mapToDouble(i -> terms[from + i - at])
            .sum();
  }

  @Override
  public void exactSquares(double[] columns, double[] point, double[] out) {
    double[] other = new double[point.length];
    for (int i = 0; i < EXACT_WIDTH; i++) {
      for (int f = 0; f < point.length; f++) {
        other[f] = columns[f * EXACT_WIDTH + i];
      }
      out[i] = Score.squaredDistance(other, point);
    }
  }

  @Override
  public boolean anyNear(float[] columns, int[] steps, int from, int to, float limit, float[] out) {
    boolean any = false;
    for (int i = 0; i < NEAR_WIDTH; i++) {
      float sum = 0;
      for (int s = from; s < to; s += 2) {
        float gap = columns[steps[s] + i] - Float.intBitsToFloat(steps[s + 1]);
        sum += gap * gap;
      }
      out[i] = sum;
      any |= sum < limit;
    }
    return any;
  }
}
