package aloof.solve.consortium;

import aloof.model.Entry;
import aloof.proto.Certificate;
import java.util.List;

/** How a {@link Hub} ended. */
public sealed interface Outcome {
  /** A list that every bank has certified, ready for the ledger. */
  record Proposal(List<Entry> list, List<Certificate> certificates) implements Outcome {
    public long records() {
      return certificates.stream().mapToLong(Certificate::getRecords).sum();
    }
  }

  /** A bank can't go on, as when its disclosure cap is reached. The run is incomplete. */
  record OutOfReach(String reason) implements Outcome {}

  /** The keeper said to stop while these banks had not answered. */
  record Stopped(List<String> awaited) implements Outcome {}

  /** The exact scores of the records that a bank asked about, in the order in which they left. */
  record Scored(List<Double> scores) implements Outcome {}
}
