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
  private final DisclosureLog log;
  private final OwnLists ownLists;
  private final Notary notary;
  private final Scheduler scheduler;
  private final Map<Long, BankPart> waves = new HashMap<>();
  private final SerialQueue logging;
  private final Laggards laggards = new Laggards();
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
    this.log = log;
    this.ownLists = ownLists;
    this.notary = notary;
    this.scheduler = scheduler;
    logging = new SerialQueue(scheduler);
  }

  /** Blocks until the answer is ready. Safe to repeat. The run has {@code allowed} time in all. */
  public BankReply handle(BankRequest request, Duration allowed) {
    Question question = request.getQuestion();
    return keyring(question.getRun())
        .handle(request, (opened, key) -> waves(question, allowed).handle(opened, key));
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
  private BankPart waves(Question question, Duration allowed) {
    long term = machines.term();
    BankPart run;
    synchronized (this) {
      run = waves.get(question.getRun());
    }
    if (run != null && run.term >= term) {
      return run;
    }
    BankView view = view(question);
    BankPart fresh =
        switch (question.getMethod()) {
          case LADDER ->
              new BankWaves(question, view, term, log, ownLists, logging, laggards, allowed);
          case CLASSIC -> new BankClassic(question, view, term, log, ownLists, logging, laggards);
          case AUDIT -> new BankAudit(question, view, term, log, ownLists, logging, laggards);
          case SCORE, UNRECOGNIZED -> throw new Refusal("This bank doesn't know the run's method.");
        };
    synchronized (this) {
      ended.check(question.getRun());
      return waves.merge(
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
    BankPart inWaves;
    synchronized (this) {
      ended.add(run);
      keyrings.remove(run);
      inWaves = waves.remove(run);
    }
    if (inWaves != null) {
      inWaves.close();
    }
  }
}
