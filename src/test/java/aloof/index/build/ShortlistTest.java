package aloof.index.build;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShortlistTest {
  private final Shortlist shortlist = new Shortlist();
  private final float[] values = new float[1024];

  @Test
  void takesOnlyTheTiesThatItNeeds() {
    Arrays.fill(values, 1e18f);
    values[700] = 1;
    assertArrayEquals(new int[] {0, 1, 2, 700}, pick(4));
  }

  @Test
  void findsTheLeastAfterValuesOfAnotherSize() {
    for (float size : new float[] {1, 1e19f, 1e24f, 1e-9f, 1e30f}) {
      for (int i = 0; i < values.length; i++) {
        values[i] = size * (values.length - i);
      }
      assertArrayEquals(new int[] {1021, 1022, 1023}, pick(3));
    }
  }

  private int[] pick(int wanted) {
    return IntStream.range(0, shortlist.pick(values, values.length, wanted))
        .map(shortlist::place)
        .toArray();
  }
}
