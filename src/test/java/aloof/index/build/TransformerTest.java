package aloof.index.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Transform;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransformerTest {
  private record Given(int count, int width, List<Double> values) implements Rows {
    @Override
    public String name() {
      return "given";
    }

    @Override
    public boolean wide() {
      return true;
    }

    @Override
    public void read(int from, int rows, float[] into) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(int from, int rows, double[] into) {
      for (int i = 0; i < rows * width; i++) {
        into[i] = values.get(from * width + i);
      }
    }

    @Override
    public RecordId id(int row) {
      return RecordId.of(row);
    }

    @Override
    public int find(RecordId id) {
      return -1;
    }
  }

  private final Random random = new Random(1);

  private Schema.Feature feature(int number, double logShare) {
    return new Schema.Feature(
        "f" + number,
        1,
        new Transform(
            random.nextInt(3) == 0 ? Double.valueOf(-4) : null,
            random.nextInt(3) == 0 ? List.of(-2.0, 30.0) : null,
            random.nextDouble() < logShare));
  }

  private double value(Transform transform) {
    return transform.allowsEmpty() && random.nextInt(5) == 0
        ? Double.NaN
        : Math.sinh(4 * random.nextGaussian());
  }

  @Test
  void anyNumberOfRowsGetsTheBitsOfOneValueAtATimeAndNothingBehindThemChanges() {
    for (int round = 0; round < 600; round++) {
      int width = random.nextInt(1, 70);
      int rows = random.nextInt(1, round % 2 == 0 ? 20 : 1200);
      double logShare = round % 5 / 4.0;
      var features = IntStream.range(0, width).mapToObj(f -> feature(f, logShare)).toList();
      List<Double> given =
          IntStream.range(0, rows * width)
              .mapToObj(i -> value(features.get(i % width).transform()))
              .toList();
      double[] expected = new double[given.size() + 9];
      Arrays.setAll(
          expected,
          i -> i < given.size() ? features.get(i % width).transform().apply(given.get(i)) : 7);

      double[] read = new double[expected.length];
      Arrays.fill(read, 7);
      new Transformer(new Schema(features, false))
          .view(new Given(rows, width, given))
          .read(0, rows, read);
      assertArrayEquals(expected, read, "round " + round);
    }
  }
}
