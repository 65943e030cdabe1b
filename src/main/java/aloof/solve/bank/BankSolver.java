package aloof.solve.bank;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.Batch;
import aloof.proto.Explanation;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.EndedRuns;
import aloof.solve.protocol.RunScheduler;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** A gateway's side of all runs. */
public final class BankSolver {
  private final String bank;
  private final LongFunction<Schema> schemas;
  private final Machines machines;
  private final Notary notary;
  private final Scheduler scheduler;
  private final Map<Long, BankPart> parts = new HashMap<>();
  private final BankPart.Shared shared;
  private final Map<Long, Keyring> keyrings = new HashMap<>();
  private final EndedRuns ended = new EndedRuns();

  /** {@code schemas} gives each snapshot's. */
  public BankSolver(
      String bank,
      LongFunction<Schema> schemas,
      Machines machines,
      DisclosureLog log,
      OwnLists ownLists,
      Notary notary,
      Scheduler scheduler) {
    this.bank = bank;
    this.schemas = schemas;
    this.machines = machines;
    this.notary = notary;
    this.scheduler = scheduler;
    shared = new BankPart.Shared(log, ownLists, new SerialQueue(scheduler), new Laggards());
  }

  /** Blocks until the answer is ready. Safe to repeat. The run has {@code allowed} time in all. */
  public BankReply handle(BankRequest request, Duration allowed) {
    Question question = request.getQuestion();
    return keyring(question.getRun())
        .handle(request, (opened, key) -> part(question, allowed).handle(opened, key));
  }

  /** The values that this bank has sealed in its reply to a request. */
  public Points sealedValues(BankRequest request, BankReply reply) {
    Batch batch = reply.getAdvance().getBatch();
    return Codec.points(
        batch.hasSealed()
            ? keyring(request.getQuestion().getRun()).keyOf(request).values(batch.getSealed())
            : List.of());
  }

  /** It outlasts the terms in which this gateway leads. */
  synchronized Keyring keyring(long run) {
    ended.check(run);
    return keyrings.computeIfAbsent(
        run, _ -> new Keyring(bank, run, notary, scheduler::randomLong));
  }

  /** An earlier term's gateway may have missed what another has logged since. */
  private BankPart part(Question question, Duration allowed) {
    long term = machines.term();
    BankPart run;
    synchronized (this) {
      run = parts.get(question.getRun());
    }
    if (run != null && run.term >= term) {
      return run;
    }
    BankView view = view(question);
    BankPart fresh =
        switch (question.getMethod()) {
          case LADDER -> new BankWaves(question, view, term, shared, allowed);
          case CLASSIC -> new BankClassic(question, view, term, shared);
          case AUDIT -> new BankAudit(question, view, term, shared);
          case SCORE, UNRECOGNIZED -> throw new Refusal("This bank doesn't know the run's method.");
        };
    synchronized (this) {
      ended.check(question.getRun());
      return parts.merge(
          question.getRun(),
          fresh,
          (old, _) -> {
            if (old.term >= term) {
              return old;
            }
            old.abandon();
            return fresh;
          });
    }
  }

  BankView view(Question question) {
    return BankView.of(
        bank,
        schemas.apply(question.getSnapshot()),
        question,
        machines,
        new RunScheduler(scheduler));
  }

  /**
   * Describes own records by their own-bank neighbors in a question. Ids that the snapshot lacks
   * are left out.
   */
  public List<Explanation> explain(Question asked, List<RecordId> ids) {
    Question.Builder question =
        Question.newBuilder().setSnapshot(asked.getSnapshot()).setNeighbors(asked.getNeighbors());
    if (asked.hasNeighborsBefore()) {
      question.setNeighborsBefore(asked.getNeighborsBefore());
    }
    return new Explainer(view(question.build())).explain(ids);
  }

  /** Drops all that is held for a run that has ended, other banks' candidates included. */
  public void forget(long run) {
    BankPart dropped;
    synchronized (this) {
      ended.add(run);
      keyrings.remove(run);
      dropped = parts.remove(run);
    }
    if (dropped != null) {
      dropped.close();
    }
  }
}
