package aloof.index.search;

import aloof.index.build.RowNumbering;

/**
 * What searches have found, and the numbers by which it knows the records. It passes from each
 * {@link Base} to the next. Safe for many threads.
 */
public final class Findings {
  private final NeighborCache memory;
  private final RowNumbering numbering;

  Findings() {
    this(new NeighborCache(), new RowNumbering());
  }

  Findings(NeighborCache memory, RowNumbering numbering) {
    this.memory = memory;
    this.numbering = numbering;
  }

  NeighborCache memory() {
    return memory;
  }

  RowNumbering numbering() {
    return numbering;
  }
}
