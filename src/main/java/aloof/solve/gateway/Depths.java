package aloof.solve.gateway;

import aloof.index.search.Climber;
import aloof.index.search.Index;
import aloof.index.search.Search;

/** How many cells a probe looks at on each of a bank's nodes. */
public final class Depths {
  public static final int DEEPEST = 2;

  /** Cells for the whole bank. The nearest cells of many nodes beat the many cells of one. */
  private static final int HOME_CELLS = 128;

  private static final int FOREIGN_CELLS = 64;

  /** The deepest probe takes one cell in this many, and each one before it as few again. */
  private static final int STEP = 5;

  private final BankView view;

  Depths(BankView view) {
    this.view = view;
  }

  /**
   * Whether deep probes cost less than exact searches. Where the cells' reach alone settles most
   * records, it also spares an exact search most rows.
   */
  boolean pay(long beyondReach) {
    return 2 * beyondReach > view.search().records();
  }

  /** Whether a first probe sees so little of a node that even the next is only a small part. */
  boolean large() {
    return home(1).cells() > home(0).cells() + 1;
  }

  /** For the bank's own records. */
  Search.Probe home(int depth) {
    return new Search.Probe(cells(HOME_CELLS, 24, depth), depth > 0, true);
  }

  /**
   * For candidates. Always measured, since a tighter verdict settles more records by the triangle
   * bound.
   */
  Search.Probe foreign(int depth) {
    return new Search.Probe(cells(FOREIGN_CELLS, 6, depth), true, false);
  }

  private int cells(int inAll, int most, int depth) {
    int groups = view.shards().groups();
    int first = Math.clamp(inAll / groups, most / 5 + 1, most) * Climber.breadth(view.k());
    if (depth == 0) {
      return first;
    }
    double all = (double) view.search().records() / groups / Index.CELL_RECORDS;
    return Math.max(
        first + depth, (int) (all / Math.pow(STEP, DEEPEST + 1 - Math.min(depth, DEEPEST))));
  }
}
