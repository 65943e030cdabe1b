package aloof.solve.plan;

import aloof.index.search.Climber;

/**
 * How many cells a bank's probes look at, and what its searches cost. See {@link Prices}.
 *
 * @param sections the bank's sections of partitions, which is about its nodes
 */
public record SearchCosts(long records, int sections, int k, Prices prices) {
  /** Probes have the depths 0 to this. */
  public static final int DEEPEST = 1;

  /** The depth of an exact search. */
  public static final int EXACT = DEEPEST + 1;

  /** The sections that a record is probed in first. Each later wave has this many times as many. */
  public static final int WAVE = 4;

  /** Exact searches at home that are worth one disclosure. */
  private static final double DISCLOSURE = 100;

  /** Cells for the whole bank. The nearest cells of many nodes beat the many cells of one. */
  private static final int HOME_CELLS = 128;

  private static final int FOREIGN_CELLS = 64;

  /** Cells for each node, since every member is wanted. */
  private static final int MEMBER_CELLS = 4;

  /** A deep probe takes this many times the cells of the first. */
  private static final int DEEPENING = 6;

  // Estimates (journal/planner.md). They only choose between steps, so none can change a list.
  private static final double PER_CALL = 400;
  private static final double PER_QUERY = 20;
  private static final double PER_CELL = 3;
  private static final double PER_ROW = 0.0006;
  private static final double SCANNED = 0.05;

  /** The cells on each node for a probe for one of the bank's own records. */
  public int homeCells(int depth) {
    return cells(Math.clamp(HOME_CELLS / sections, 5, 24), depth);
  }

  /** The same for a candidate. */
  public int foreignCells(int depth) {
    return cells(Math.clamp(FOREIGN_CELLS / sections, 2, 6), depth);
  }

  /** The same for the members of a tight group. */
  public static int memberCells(int k) {
    return MEMBER_CELLS * Climber.breadth(k);
  }

  private int cells(int first, int depth) {
    int least = first * Climber.breadth(k);
    return depth == 0 ? least : DEEPENING * least;
  }

  /** Of a search for members, and of the probe that it may spare, as a planner wants them. */
  public double[] groupSearch() {
    return new double[] {PER_QUERY, usualProbe(homeCells(0))};
  }

  /** For one query on one node. */
  public double probe(int cells) {
    return prices.of(cells, usualProbe(cells));
  }

  /** The same before any has been measured. */
  public static double usualProbe(int cells) {
    return PER_QUERY + PER_CELL * cells;
  }

  /** For one query on one node. */
  public double exact() {
    return prices.of(0, PER_QUERY + PER_ROW * SCANNED * records / sections);
  }

  /** A call's cost for each of its queries. */
  public static double call(int queries) {
    return PER_CALL / Math.max(1, queries);
  }

  /** Comparing one record with this many points. */
  public static double scan(int points) {
    return PER_QUERY / 4 + PER_ROW * points;
  }

  /** The dearest step of all. */
  public double disclosure() {
    return DISCLOSURE * sections * (exact() + PER_CALL);
  }
}
