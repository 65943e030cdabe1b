package aloof.solve.gateway;

import aloof.proto.Measure;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidate;
import aloof.solve.protocol.Tallies;
import java.util.List;

/** The part in which the two methods differ at a gateway. */
interface Nominator {
  /** A record that may be disclosed, and a squared radius within which it has k neighbors. */
  record Nominee(Bounded record, double square) {}

  /**
   * The best open records, best first.
   *
   * @param more false only if every other record is judged or has a bound behind the cut-off
   */
  record Nominees(List<Nominee> best, boolean more) {}

  /** Records with bounds under {@code least} may be left for a later call. */
  Nominees nominate(int wanted, double least);

  /** For each candidate, its nearest squares in this bank within its radius, itself left out. */
  List<double[]> measure(List<Candidate> candidates, Measure measure);

  /** Adds the counts of the rungs that the gateway holds. */
  void tally(Tallies tallies);
}
