package aloof.gateway;

import static aloof.gateway.SharedScoring.isScored;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.ScoreRules;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ScoreRequest;
import aloof.raft.ReplicatedLog;
import aloof.solve.bank.DisclosureLog;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Has a bank's own records scored, at its active gateway. Each batch is a run, so that every bank's
 * policy and the disclosure log see it. The run's question names no record: only this member knows
 * which they are, and only while somebody waits for the answer.
 */
final class RecordScorer {
  private final Gateway.Config config;
  private final Supplier<Schema> schema;
  private final ReplicatedLog log;
  private final History history;
  private final ConsortiumClient consortium;
  private final DisclosureLog disclosures;
  private final ScoreQueue queue;

  /** By the run's key in the ledger. */
  private final Map<String, List<RecordId>> wanted = new ConcurrentHashMap<>();

  private final Scheduler scheduler;

  RecordScorer(
      Gateway.Config config,
      Supplier<Schema> schema,
      ReplicatedLog log,
      History history,
      ConsortiumClient consortium,
      DisclosureLog disclosures,
      Scheduler scheduler) {
    this.config = config;
    this.schema = schema;
    this.log = log;
    this.history = history;
    this.consortium = consortium;
    this.disclosures = disclosures;
    this.scheduler = scheduler;
    queue = new ScoreQueue(this::answer, this::isNight, scheduler);
  }

  private boolean isNight() {
    return history.running().stream()
        .anyMatch(run -> run.getQuestion().getMethod() != Question.Method.SCORE);
  }

  void dealForever() {
    queue.dealForever();
  }

  /** Blocks until the request's run has ended. See {@link ScoreClient#scores}. */
  RunRecord score(ScoreRequest request) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This member doesn't lead the bank.");
    }
    // Checked here, so that one bad request spoils no batch.
    Limits.checkScores(request.getIdsCount());
    var _ = ids(request).toList();
    return queue.await(request);
  }

  private Stream<RecordId> ids(ScoreRequest request) {
    return request.getIdsList().stream().map(schema.get()::parseId);
  }

  private void answer(List<ScoreQueue.Asked> batch) {
    SharedScoring.answer(
        batch,
        asked -> ids(asked.request()).distinct().count(),
        this::run,
        (asked, run) ->
            asked.answer().complete(isScored(run) ? ordered(run, asked.request()) : run));
  }

  private RunRecord run(List<ScoreQueue.Asked> batch) {
    List<RecordId> ids = batch.stream().flatMap(asked -> ids(asked.request())).distinct().toList();
    ScoreRequest terms = batch.getFirst().terms();
    Question.Builder question =
        Question.newBuilder()
            .setMethod(Question.Method.SCORE)
            .setSnapshot(terms.getSnapshot())
            .setTop(ids.size())
            .setNeighbors(terms.getNeighbors());
    if (terms.hasNeighborsBefore()) {
      question.setNeighborsBefore(terms.getNeighborsBefore());
    }
    String key = new UUID(scheduler.randomLong(), scheduler.randomLong()).toString();
    String known = Ledger.scoped(config.bank(), ConsortiumClient.hashed(key));
    long term = log.leaderTerm();
    wanted.put(known, ids);
    try {
      requireLead(term);
      Duration deadline = Duration.ofMillis(terms.getDeadlineMillis());
      RunRecord run = consortium.await(start(key, question.build(), deadline, term), _ -> {}).run();
      if (!isScored(run)) {
        // A successor ends the runs that it knows nothing of, and is then asked itself.
        log.catchUp(Incarnation.CONFIRM_WAIT);
        requireLead(term);
      }
      return run;
    } finally {
      wanted.remove(known);
    }
  }

  private RunRecord start(String key, Question question, Duration deadline, long term) {
    for (boolean cleared = false; ; cleared = true) {
      try {
        return consortium.start(key, question, deadline);
      } catch (Refusal e) {
        if (!ScoreRules.NO_ROOM.equals(e.getMessage())) {
          throw e;
        }
      }
      if (cleared) {
        throw ScoreQueue.busy();
      }
      cancelAbandoned(term);
    }
  }

  /**
   * A dead gateway's batches end by themselves only once every bank answers, or at their deadlines.
   */
  private void cancelAbandoned(long term) {
    List<RunRecord> abandoned =
        history.running().stream()
            .filter(run -> ScoreRules.isScore(run.getQuestion()))
            .filter(
                run ->
                    run.getRequestedBy().equals(config.bank()) && !wanted.containsKey(run.getKey()))
            .toList();
    // Otherwise they may be a successor's.
    requireLead(term);
    abandoned.forEach(run -> consortium.cancel(run.getQuestion().getRun()));
  }

  private void requireLead(long term) {
    if (term == 0 || log.leaderTerm() != term) {
      throw new Unavailable("This member no longer leads the bank.");
    }
  }

  /** The ledger has the scores in the order in which their records were logged. */
  private RunRecord ordered(RunRecord run, ScoreRequest request) {
    List<RecordId> logged = disclosures.ids(run.getQuestion().getRun());
    if (logged.size() != run.getScoresCount()) {
      throw new Unavailable("This member's copy of the disclosure log lacks the scored records.");
    }
    Map<RecordId, Double> scores = new HashMap<>();
    logged.forEach(id -> scores.put(id, run.getScores(scores.size())));
    return run.toBuilder()
        .clearScores()
        .addAllScores(ids(request).map(id -> scores.getOrDefault(id, Double.NaN)).toList())
        .build();
  }

  /** The records that a run is to score at this bank: none, unless it was asked for here. */
  List<RecordId> subjects(RunRecord run) {
    return run.getRequestedBy().equals(config.bank())
        ? wanted.getOrDefault(run.getKey(), List.of())
        : List.of();
  }
}
