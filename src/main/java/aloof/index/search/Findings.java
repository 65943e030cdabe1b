package aloof.index.search;

import aloof.index.build.RowNumbering;
import java.util.function.Supplier;

/**
 * What searches have found, and the numbers by which it knows the records. It passes from each
 * {@link Base} to the next. Safe for many threads.
 */
public final class Findings {
  private final NeighborCache memory;
  private final Leases leases;
  private final RowNumbering numbering;

  Findings(Leases leases, RowNumbering numbering) {
    memory = new NeighborCache();
    this.leases = leases;
    this.numbering = numbering;
  }

  Findings() {
    this(new Leases(), new RowNumbering());
  }

  /**
   * Makes findings with a fresh numbering, which only the leases outlast. It holds nothing else.
   */
  public Supplier<Findings> heir() {
    Leases kept = leases;
    return () -> new Findings(kept.renumbered(), new RowNumbering());
  }

  /** The newest position at which the records were seen to change. It is stored with the leases. */
  public long position() {
    return leases.position();
  }

  Leases leases() {
    return leases;
  }

  NeighborCache memory() {
    return memory;
  }

  RowNumbering numbering() {
    return numbering;
  }
}
