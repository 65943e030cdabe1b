package aloof.solve.bank;

import aloof.solve.protocol.Rung;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;

/**
 * The open records of which a full gateway keeps only the bounds, by their numbers among the {@link
 * Contenders}. Their shards have the values. For one thread at a time.
 */
final class Shelf {
  private final BitSet numbers = new BitSet();
  private double[] bounds = {};
  private Rung[] rungs = {};

  void put(int number, Contender record) {
    bounds = ArrayUtil.grow(bounds, number + 1);
    rungs = ArrayUtil.grow(rungs, number + 1);
    numbers.set(number);
    bounds[number] = record.bound;
    rungs[number] = record.by;
  }

  boolean holds(int number) {
    return numbers.get(number);
  }

  /** Takes one off, and gives the record its bound back. */
  void take(int number, Contender record) {
    numbers.clear(number);
    record.lower(bounds[number], rungs[number]);
  }

  /** The highest bound, or -1. */
  double rest() {
    return numbers.stream().mapToDouble(number -> bounds[number]).max().orElse(-1);
  }

  List<Integer> highest(double floor, long most) {
    return numbers.stream()
        .filter(number -> bounds[number] >= floor)
        .boxed()
        .sorted(Comparator.comparingDouble(number -> -bounds[number]))
        .limit(most)
        .toList();
  }

  /** Takes off those under the cut-off, and returns their rungs. A tie needs its id. */
  List<Rung> settle(double cutoff) {
    List<Rung> settled = new ArrayList<>();
    for (int number = numbers.nextSetBit(0); number >= 0; number = numbers.nextSetBit(number + 1)) {
      if (bounds[number] < cutoff) {
        numbers.clear(number);
        settled.add(rungs[number]);
      }
    }
    return settled;
  }

  Stream<Rung> rungs() {
    return numbers.stream().mapToObj(number -> rungs[number]);
  }
}
