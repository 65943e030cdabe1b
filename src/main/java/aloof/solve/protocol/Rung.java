package aloof.solve.protocol;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.stream.Stream;

/** Where the bound of a record came from, once it had left its shard's index. */
public enum Rung {
  NODE("own node"),
  PROOF("proof"),
  BANK("own bank"),
  EXACT("own bank, exact"),
  FOREIGN("foreign candidates"),
  TRIANGLE("triangle"),
  DISCLOSED(Tallies.DISCLOSED);

  private final String label;

  Rung(String label) {
    this.label = label;
  }

  /** Adds a row for each rung. */
  public static void tally(Multiset<Rung> settled, Stream<Rung> open, Tallies into) {
    Multiset<Rung> counted = EnumMultiset.create(Rung.class);
    open.forEach(counted::add);
    for (Rung rung : values()) {
      into.add(rung.label, settled.count(rung), counted.count(rung), 0);
    }
  }
}
