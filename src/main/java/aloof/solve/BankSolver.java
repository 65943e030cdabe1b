package aloof.solve;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Explanation;
import aloof.task.Scheduler;
import java.util.List;

/** A gateway's side of all runs. */
@SuppressWarnings("DoNotCallSuggester")
public final class BankSolver {
  public BankSolver(
      String bank, Schema schema, Machines machines, DisclosureLog log, Scheduler scheduler) {}

  /** Blocks until the answer is ready. Safe to repeat. */
  public BankReply handle(BankRequest request) {
    throw new UnsupportedOperationException("not built yet");
  }

  /**
   * Describes own records by their own-bank neighbors. Ids that the snapshot lacks are left out.
   */
  public List<Explanation> explain(long snapshot, int neighbors, List<RecordId> ids) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Drops all that is held for a run that has ended, other banks' candidates included. */
  public void forget(long run) {
    throw new UnsupportedOperationException("not built yet");
  }
}
