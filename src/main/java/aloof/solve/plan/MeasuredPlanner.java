package aloof.solve.plan;

import java.util.Arrays;

/**
 * One rule: take a step if its cost for each record that it settles is under that of the next step
 * that would be taken. The share that it settles is measured in this run, separately for each
 * distance of a bound from the floor, since that tells near misses from hopeless cases.
 */
@SuppressWarnings("EnumOrdinal") // A step is followed by the stronger ones.
public final class MeasuredPlanner implements Planner {
  /** One for each doubling of log(bound / floor), from a thousandth to four. */
  private static final int CLASSES = 13;

  /** Older trials fade, so that the plan follows the run. */
  private static final int MEMORY = 512;

  /** A step that doesn't pay is still tried on one record in this many. */
  private static final int RETRIAL = 64;

  private static final class Trials {
    double tried;
    double settled;
    int skipped;

    /** Starts at one, so that every step is tried. */
    double share() {
      return (settled + 1) / (tried + 1);
    }
  }

  private final Trials[][] trials = new Trials[Step.values().length][CLASSES];

  public MeasuredPlanner() {
    for (Trials[] step : trials) {
      Arrays.setAll(step, _ -> new Trials());
    }
  }

  @Override
  public synchronized boolean takes(Step step, double bound, double floor, double[] costs) {
    int distance = distance(bound, floor);
    double next = costs[costs.length - 1];
    for (int later = costs.length - 2; later > 0; later--) {
      if (costs[later] < next * trials[step.ordinal() + later][distance].share()) {
        next = costs[later];
      }
    }
    Trials own = trials[step.ordinal()][distance];
    return costs[0] < next * own.share() || (costs[0] < next && ++own.skipped % RETRIAL == 0);
  }

  @Override
  public synchronized void observe(Step step, double before, double after, double floor) {
    Trials own = trials[step.ordinal()][distance(before, floor)];
    double kept = own.tried < MEMORY ? 1 : 1 - 1.0 / MEMORY;
    own.tried = own.tried * kept + 1;
    own.settled = own.settled * kept + (after <= goal(before, floor) ? 1 : 0);
  }

  @Override
  public synchronized double settles(Step step, double bound, double floor) {
    Trials own = trials[step.ordinal()][distance(bound, floor)];
    return own.settled / (own.tried + 1);
  }

  /** Without a floor, a step counts if it halves the bound. */
  private static double goal(double bound, double floor) {
    return floor > 0 ? floor : bound / 2;
  }

  private static int distance(double bound, double floor) {
    return Math.clamp(Math.getExponent(Math.log(bound / goal(bound, floor))) + 10L, 0, CLASSES - 1);
  }
}
