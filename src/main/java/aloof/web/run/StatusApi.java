package aloof.web.run;

import aloof.gateway.Gateway;
import aloof.ingest.SchemaFile;
import aloof.ledger.RunJson.Run;
import aloof.ledger.Schemas;
import aloof.ledger.StandingQuestions;
import aloof.model.Schema;
import aloof.model.TimeWindows;
import aloof.proto.BankHealth;
import aloof.proto.SchemaVersion;
import aloof.proto.StandingQuestion;
import aloof.storage.catalog.Bank;
import aloof.task.Scheduler;
import aloof.web.http.Route;
import aloof.web.state.StaffRole;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the bank and the nightly run stand. */
public record StatusApi(
    Gateway gateway, Bank bank, RunFinder runs, Gateways gateways, Scheduler scheduler) {
  record Machine(String name, boolean up, boolean member, boolean retired) {}

  record Storage(
      boolean ready,
      @JsonPropertyDescription("Whether the bank can lose one more machine.") boolean survivable,
      String summary,
      long position,
      long bytes,
      List<Machine> machines) {}

  record QuestionState(
      String name,
      int top,
      int neighbors,
      @JsonPropertyDescription("A rolling window's start on the last night.")
          @Nullable Instant since,
      @Nullable Instant until,
      @Nullable Integer perBank,
      @Nullable Instant neighborsBefore,
      @Nullable Run latestCommitted,
      @Nullable Run lastEnded,
      @JsonPropertyDescription("A list of later data than the latest list, that leaves a bank out.")
          @Nullable Run provisional) {}

  record BankStatus(
      String bank,
      Instant now,
      @JsonPropertyDescription(
              "False if the bank can't reach the coordinators, so that a newer run may exist.")
          boolean linked,
      Storage storage,
      @JsonPropertyDescription("The run of the latest list.") @Nullable Run latestCommitted,
      @JsonPropertyDescription("The last attempt at that list that ended, well or badly.")
          @Nullable Run lastEnded,
      @JsonPropertyDescription("The standing questions, in the schedule's order.")
          List<QuestionState> questions,
      @JsonPropertyDescription("Without a schedule: the others that were lately asked in a group.")
          List<QuestionState> otherQuestions,
      List<Run> running,
      @JsonPropertyDescription("The origins of the bank's other gateways.")
          List<String> gateways) {}

  enum IdKind {
    INTEGER,
    TEXT
  }

  record SchemaView(
      int version, IdKind ids, List<SchemaFile.FeatureJson> features, List<String> attributes) {
    static SchemaView of(SchemaVersion version) {
      Schema schema = Schema.from(version.getSchema());
      return new SchemaView(
          version.getVersion(),
          schema.textIds() ? IdKind.TEXT : IdKind.INTEGER,
          SchemaFile.FeatureJson.of(schema),
          schema.attributes());
    }
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/status", "Shows how the bank and its runs stand.", StaffRole.values())
            .answers(BankStatus.class, _ -> status()),
        Route.of(
                "GET /v1/schema",
                "Names the features in force and the kind of id.",
                StaffRole.values())
            .answers(
                SchemaView.class,
                _ ->
                    SchemaView.of(
                        Schemas.find(gateway.schemas().versions(), SchemaVersion.State.IN_FORCE)
                            .orElseThrow())));
  }

  private QuestionState describe(RunFinder.Standing standing) {
    StandingQuestion question = standing.question();
    return new QuestionState(
        StandingQuestions.name(question),
        question.getTop(),
        question.getNeighbors(),
        TimeWindows.since(question.getWindow()),
        TimeWindows.until(question.getWindow()),
        question.getPerBank() == 0 ? null : question.getPerBank(),
        question.hasNeighborsBefore() ? Instant.ofEpochMilli(question.getNeighborsBefore()) : null,
        standing.latest().map(runs::summary).orElse(null),
        standing.lastEnded().map(runs::summary).orElse(null),
        standing.provisional().map(runs::summary).orElse(null));
  }

  private BankStatus status() {
    BankHealth health = bank.health();
    List<Machine> machines =
        health.getMachinesList().stream()
            .map(m -> new Machine(m.getName(), m.getUp(), m.getMember(), m.getRetired()))
            .toList();
    QuestionState main = describe(runs.standing(RunFinder.LATEST));
    return new BankStatus(
        gateway.bank(),
        scheduler.now(),
        gateway.bankLinked(),
        new Storage(
            health.getReady() && gateway.behind().isEmpty(),
            health.getSurvivable(),
            gateway.behind().orElse(health.getSummary()),
            health.getPosition(),
            health.getBytes(),
            machines),
        main.latestCommitted(),
        main.lastEnded(),
        runs.standing().stream().map(this::describe).toList(),
        runs.others().stream().map(this::describe).toList(),
        runs.summaries(gateway.history().running()),
        gateways.otherOrigins());
  }
}
