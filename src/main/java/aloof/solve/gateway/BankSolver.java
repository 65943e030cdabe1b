package aloof.solve.gateway;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Explanation;
import aloof.proto.Question;
import aloof.solve.protocol.Cutoff;
import aloof.solve.protocol.EndedRuns;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A gateway's side of all runs. */
public final class BankSolver {
  private final String bank;
  private final Schema schema;
  private final Machines machines;
  private final DisclosureLog log;
  private final Scheduler scheduler;
  private final Map<Long, BankRun> runs = new HashMap<>();
  private final EndedRuns ended = new EndedRuns();

  public BankSolver(
      String bank, Schema schema, Machines machines, DisclosureLog log, Scheduler scheduler) {
    this.bank = bank;
    this.schema = schema;
    this.machines = machines;
    this.log = log;
    this.scheduler = scheduler;
  }

  /** Blocks until the answer is ready. Safe to repeat. The run has {@code allowed} time in all. */
  public BankReply handle(BankRequest request, Duration allowed) {
    Question question = request.getQuestion();
    BankRun run;
    synchronized (this) {
      run = runs.get(question.getRun());
    }
    if (run == null) {
      BankRun fresh = new BankRun(question, view(question), log, allowed);
      synchronized (this) {
        ended.check(question.getRun());
        run = runs.computeIfAbsent(question.getRun(), _ -> fresh);
      }
    }
    return run.handle(request);
  }

  private BankView view(Question question) {
    Cutoff cutoff = new Cutoff();
    Shards shards = new Shards(question, machines, cutoff, scheduler);
    return new BankView(
        bank,
        schema,
        question.getNeighbors(),
        shards,
        new BankSearch(shards, schema.size()),
        cutoff,
        new Judged(bank),
        scheduler);
  }

  /**
   * Describes own records by their own-bank neighbors. Ids that the snapshot lacks are left out.
   */
  public List<Explanation> explain(long snapshot, int neighbors, List<RecordId> ids) {
    return new Explainer(
            view(Question.newBuilder().setSnapshot(snapshot).setNeighbors(neighbors).build()))
        .explain(ids);
  }

  /** Drops all that is held for a run that has ended, other banks' candidates included. */
  public void forget(long run) {
    BankRun dropped;
    synchronized (this) {
      ended.add(run);
      dropped = runs.remove(run);
    }
    if (dropped != null) {
      dropped.close();
    }
  }
}
