package aloof.synthetic;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/** A weighted choice among 0, 1, 2, ... */
final class Weights {
  private final double[] cumulative;

  Weights(int count, IntToDoubleFunction weight) {
    cumulative = new double[count];
    double sum = 0;
    for (int i = 0; i < count; i++) {
      sum += weight.applyAsDouble(i);
      cumulative[i] = sum;
    }
  }

  /** Choice {@code i} has the weight {@code 1 / (i + 1)}. */
  static Weights zipf(int count) {
    return new Weights(count, i -> 1.0 / (i + 1));
  }

  int draw(SplitMix dice) {
    int last = cumulative.length - 1;
    int found = Arrays.binarySearch(cumulative, dice.nextDouble() * cumulative[last]);
    return Math.min(last, found < 0 ? -1 - found : found);
  }
}
