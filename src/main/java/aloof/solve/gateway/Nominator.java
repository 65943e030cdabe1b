package aloof.solve.gateway;

import aloof.proto.Measure;
import aloof.proto.Survey;
import aloof.solve.protocol.Offer;
import aloof.solve.protocol.Tallies;
import java.util.List;

/** The part in which the methods differ at a gateway. */
interface Nominator {
  /**
   * The best open records that haven't left yet, best first.
   *
   * @param more false only if every other record has left or has a bound behind the cut-off
   * @param floor see {@code SurveyReply.floor}
   */
  record Nominees(List<Offer> best, boolean more, double floor) {}

  /** Records with bounds under the survey's floor may be left for a later call. */
  Nominees nominate(Survey survey);

  /** Says that this many of the last nominees have left. The next call may so be prepared. */
  default void disclosed(int count) {}

  /**
   * For each candidate, its nearest k + 1 squares in this bank within its radius. The places are
   * those of the gateway's own log.
   */
  List<double[]> measure(Measure measure);

  /** See {@code SurveyReply.costs}. */
  default List<Float> costs() {
    return List.of();
  }

  /** What each rung has settled so far. */
  Tallies tallies();
}
