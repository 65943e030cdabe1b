package aloof.solve.plan;

/** Chooses the steps that a record takes. Safe for many threads. */
public interface Planner {
  /**
   * Whether a record should take a step.
   *
   * @param floor the bound under which the record needs no more work for now, or 0
   * @param costs of this step, of the stronger ones that follow it in {@link Step}, and last of
   *     what happens to a record that takes none of them
   */
  boolean takes(Step step, double bound, double floor, double[] costs);

  /** The share of records like this one that a step is known to settle. */
  double settles(Step step, double bound, double floor);

  /** Says what a step did to a bound. */
  void observe(Step step, double before, double after, double floor);
}
