package aloof.web.run;

import static aloof.web.state.StaffRole.ANALYST;
import static java.util.Objects.requireNonNullElse;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.model.Limits;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.RunRecord;
import aloof.storage.load.BankClient;
import aloof.storage.load.StoredRecords;
import aloof.task.Scheduler;
import aloof.web.http.Call;
import aloof.web.http.Problem;
import aloof.web.http.Route;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The pooled scores of the bank's own records. */
public final class ScoreApi {
  /** Short enough for the answer to come before the page gives up on the gateway. */
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private static final String OLDER =
      "Only records with an event time before this are neighbors. ISO 8601.";

  record ScoreQuestion(
      @JsonPropertyDescription("One of this bank's record ids.") String id,
      @JsonPropertyDescription("By default one with the newest records.") @Nullable Long snapshot,
      @JsonPropertyDescription("1 to 1,000, by default 50.") @Nullable Integer neighbors,
      @JsonPropertyDescription(OLDER) @Nullable String neighborsBefore) {}

  record BatchQuestion(
      @JsonPropertyDescription("Up to 1,000 of this bank's record ids.") List<String> ids,
      @JsonPropertyDescription("By default one with the newest records.") @Nullable Long snapshot,
      @JsonPropertyDescription("1 to 1,000, by default 50.") @Nullable Integer neighbors,
      @JsonPropertyDescription(OLDER) @Nullable String neighborsBefore) {}

  record IdScore(
      String id,
      @JsonPropertyDescription("Absent if the snapshot has no such record.")
          @Nullable Double score) {}

  record BatchScores(
      @JsonPropertyDescription("Absent if none was named, and no id is stored.")
          @Nullable Long snapshot,
      @JsonPropertyDescription("In the ids' order.") List<IdScore> scores) {}

  private final Gateway gateway;
  private final BankClient bank;
  private final RunFinder runs;
  private final SharedLookups lookups;

  public ScoreApi(Gateway gateway, BankClient bank, RunFinder runs, Scheduler scheduler) {
    this.gateway = gateway;
    this.bank = bank;
    this.runs = runs;
    lookups = new SharedLookups(this::stored, gateway::schema, scheduler);
  }

  private List<String> stored(OptionalLong snapshot, List<String> ids) {
    return bank.records(snapshot).findAll(ids).stream().map(StoredRecords.Found::id).toList();
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
                "POST /v1/scores",
                "Scores an own record among all banks' records, which discloses it.",
                ANALYST)
            .body(ScoreQuestion.class)
            .answers(RunJson.SingleScore.class, this::score),
        Route.of("POST /v1/scores/batch", "Scores many own records, which discloses each.", ANALYST)
            .body(BatchQuestion.class)
            .answers(BatchScores.class, this::batch));
  }

  private RunJson.SingleScore score(Call call) {
    ScoreQuestion asked = call.json(ScoreQuestion.class);
    int neighbors = requireNonNullElse(asked.neighbors(), Limits.USUAL_NEIGHBORS);
    Limits.checkQuestion(1, neighbors);
    OptionalLong snapshot = snapshot(asked.snapshot());
    String id =
        lookups
            .find(snapshot, asked.id())
            .orElseThrow(() -> Problem.notFound("This bank holds no record with that id."));
    return RunJson.score(
        BatchScorer.requireScored(run(List.of(id), snapshot, neighbors, asked.neighborsBefore())),
        id);
  }

  private BatchScores batch(Call call) {
    BatchQuestion asked = call.json(BatchQuestion.class);
    int neighbors = requireNonNullElse(asked.neighbors(), Limits.USUAL_NEIGHBORS);
    Limits.checkQuestion(1, neighbors);
    Limits.checkScores(asked.ids().size());
    if (asked.ids().stream().anyMatch(Objects::isNull)) {
      throw new Refusal("An id can't be null.");
    }
    var scored =
        new BatchScorer(
                at -> stored(at, asked.ids()),
                (ids, at) -> run(ids, at, neighbors, asked.neighborsBefore()))
            .score(snapshot(asked.snapshot()));
    Schema schema = gateway.schema();
    Map<RecordId, Double> scores = new HashMap<>();
    scored.scores().forEach((id, score) -> scores.put(schema.parseId(id), score));
    return new BatchScores(
        scored.snapshot().isPresent() ? scored.snapshot().getAsLong() : null,
        asked.ids().stream().map(id -> new IdScore(id, scores.get(schema.parseId(id)))).toList());
  }

  private static OptionalLong snapshot(@Nullable Long asked) {
    return asked == null ? OptionalLong.empty() : OptionalLong.of(asked);
  }

  private RunRecord run(
      List<String> ids, OptionalLong snapshot, int neighbors, @Nullable String before) {
    RunRecord run = gateway.scores().scores(ids, snapshot.orElse(0), neighbors, before, DEADLINE);
    runs.awaitCopy(run.getRevision());
    return run;
  }
}
