package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.solve.protocol.Judged;
import java.util.List;
import java.util.OptionalDouble;

/**
 * What a {@link Forecast} goes by: the verdicts so far, and a random sample of the bank's records.
 */
interface Evidence {
  /**
   * A sampled record, and its nearest known squares.
   *
   * @param group how many of the bank's records are in its tight group, or 1
   */
  record Sampled(RecordId id, double[] point, double bound, double[] neighbors, int group) {}

  int SAMPLE = 6000;

  Judged verdicts();

  /** The lowest on one of the bank's records. */
  OptionalDouble verdict(RecordId id);

  /** The values of the whole sample. None until the first call of {@link #open}. */
  List<double[]> sample();

  /** Those of the sample that no verdict so far has settled. */
  List<Sampled> open();
}
