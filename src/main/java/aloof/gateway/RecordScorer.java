package aloof.gateway;

import aloof.ledger.Ledger;
import aloof.model.RecordId;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ScoreRequest;
import aloof.raft.ReplicatedLog;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has a bank's own records scored one at a time, at its active gateway. Each score is a run, so
 * that every bank's policy and the disclosure log see it. The run's question doesn't name the
 * record: only this member knows which it is, and only while somebody waits for the answer.
 */
final class RecordScorer {
  private final Gateway.Config config;
  private final ReplicatedLog log;
  private final ConsortiumClient consortium;

  /** By the run's key in the ledger. */
  private final Map<String, RecordId> wanted = new ConcurrentHashMap<>();

  RecordScorer(Gateway.Config config, ReplicatedLog log, ConsortiumClient consortium) {
    this.config = config;
    this.log = log;
    this.consortium = consortium;
  }

  /** Blocks until the run has ended. Repeated at a successor, it carries the same run on. */
  RunRecord score(ScoreRequest request) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This member doesn't lead the bank.");
    }
    RecordId id = config.schema().parseId(request.getId());
    Question question =
        Question.newBuilder()
            .setMethod(Question.Method.SCORE)
            .setSnapshot(request.getSnapshot())
            .setTop(1)
            .setNeighbors(request.getNeighbors())
            .build();
    // With the id in the key, a key that is used again can't return another record's score.
    String key = request.getKey() + "/" + request.getId();
    String known = Ledger.scoped(config.bank(), ConsortiumClient.hashed(key));
    wanted.put(known, id);
    try {
      Duration deadline = Duration.ofMillis(request.getDeadlineMillis());
      return consortium.await(consortium.start(key, question, deadline), _ -> {}).run();
    } finally {
      wanted.remove(known);
    }
  }

  /** The record that a run is to score at this bank: none, unless the bank asked for that score. */
  Optional<RecordId> subject(RunRecord run) {
    if (run.getQuestion().getMethod() != Question.Method.SCORE
        || !run.getRequestedBy().equals(config.bank())) {
      return Optional.empty();
    }
    RecordId id = wanted.get(run.getKey());
    if (id == null) {
      throw new Unavailable("Nobody here is waiting for that score.");
    }
    return Optional.of(id);
  }
}
