package aloof.index.search;

import java.util.Arrays;

/**
 * Learns for which queries a probe of the fringe alone finds as much as one of the cells, which
 * costs up to twice as much. Where a few features have heavy tails, an outlier's neighbors lie in
 * the fringe. Where all scatter alike, they lie in the middle of its own cell. Queries are of a
 * kind if they are about as many radii from their own cell's center, and some of each kind try both
 * ways. Safe for many threads.
 */
final class ProbeJudge {
  enum Way {
    CELLS,
    FRINGE,

    /** The cells are probed within the radius that the fringe leaves. */
    BOTH,

    /** Both, and each as if it were the only one. */
    TRIAL
  }

  private static final int KINDS = 12;
  private static final int FIRST_DEEP = 2 * KINDS;
  private static final int SHALLOW_CELLS = 8;
  private static final double KINDS_A_RADIUS = 8;

  /** So many of a kind try both ways before any takes the fringe alone, and then one in so many. */
  private static final int TRIALS = 32;

  private static final int TRIED_ONE_IN = 48;

  /** A shallow probe takes the fringe if its finds are worth this share of the cells'. */
  private static final double ENOUGH = 0.9;

  /**
   * A deep probe's bound decides whether a record leaves its bank. So it takes both ways, unless
   * one alone finds this share of their worth.
   */
  private static final double NEARLY_ALL = 0.95;

  /** Each trial leaves this share of the earlier ones' weight. */
  private static final double MEMORY = 1 - 1 / 256.0;

  private final long[] asked = new long[4 * KINDS];
  private final long[] tried = new long[4 * KINDS];
  private final double[] inFringe = new double[4 * KINDS];
  private final double[] inCells = new double[4 * KINDS];
  private final double[] inBoth = new double[4 * KINDS];

  /**
   * @param depth from its own cell's center
   * @param core the fringe's radius
   */
  static int kind(double depth, double radius, double core, int cells) {
    int step =
        radius == Double.POSITIVE_INFINITY
            ? KINDS + step(Math.sqrt(depth / core))
            : step(depth / radius);
    return cells > SHALLOW_CELLS ? FIRST_DEEP + step : step;
  }

  private static int step(double radii) {
    return Math.clamp((int) (KINDS_A_RADIUS * (radii - 0.5)), 0, KINDS - 1);
  }

  synchronized boolean hasTried() {
    return Arrays.stream(tried).sum() >= TRIALS;
  }

  synchronized Way way(int kind) {
    long before = asked[kind]++;
    if (before < TRIALS || before % TRIED_ONE_IN == 0) {
      return Way.TRIAL;
    }
    boolean known = tried[kind] >= TRIALS;
    if (kind < FIRST_DEEP) {
      return known && inFringe[kind] >= ENOUGH * inCells[kind] ? Way.FRINGE : Way.CELLS;
    }
    double enough = known ? NEARLY_ALL * inBoth[kind] : Double.POSITIVE_INFINITY;
    return inFringe[kind] >= enough ? Way.FRINGE : inCells[kind] >= enough ? Way.CELLS : Way.BOTH;
  }

  /** Notes a trial's sorted results. */
  void compare(int kind, Nearest fringe, Nearest cells, Nearest both) {
    double far = Math.max(fringe.farthest(), cells.farthest());
    double own = fringe.worth(far);
    double other = cells.worth(far);
    // Each trial weighs the same, or one that finds a tight group would hide many that miss all.
    double all = both.worth(far);
    double best = Math.max(Double.MIN_NORMAL, all);
    synchronized (this) {
      tried[kind]++;
      inFringe[kind] = MEMORY * inFringe[kind] + own / best;
      inCells[kind] = MEMORY * inCells[kind] + other / best;
      inBoth[kind] = MEMORY * inBoth[kind] + all / best;
    }
  }
}
