package aloof.solve;

import aloof.proto.Question;
import aloof.task.Scheduler;

/** The coordinator's side of a run. */
@SuppressWarnings("DoNotCallSuggester")
public final class RunSolver {
  public RunSolver(Question question, Banks banks, RunKeeper keeper, Scheduler scheduler) {}

  /** Blocks until the run ends. Throws a refusal if there are too few records. */
  public Outcome solve() {
    throw new UnsupportedOperationException("not built yet");
  }
}
