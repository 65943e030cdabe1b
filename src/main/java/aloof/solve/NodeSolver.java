package aloof.solve;

import aloof.model.Schema;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.task.Scheduler;

/** A node's side of all runs. */
@SuppressWarnings("DoNotCallSuggester")
public final class NodeSolver {
  public NodeSolver(Schema schema, Holdings holdings, Scheduler scheduler) {}

  /** Blocks until the answer is ready. Safe to repeat. */
  public ShardReply handle(ShardRequest request) {
    throw new UnsupportedOperationException("not built yet");
  }
}
