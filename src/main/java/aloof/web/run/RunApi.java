package aloof.web.run;

import static aloof.web.state.StaffRole.LOADER;
import static aloof.web.state.StaffRole.OPERATOR;
import static java.util.Objects.requireNonNullElse;

import aloof.gateway.Gateway;
import aloof.ledger.ForgottenSnapshots;
import aloof.ledger.GroupJson;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.ledger.RunJson.Snapshot;
import aloof.ledger.StandingQuestions;
import aloof.ledger.TimelineJson;
import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Spans;
import aloof.model.TimeWindows;
import aloof.model.Unavailable;
import aloof.proto.LeaderReply;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.web.http.Call;
import aloof.web.http.Problem;
import aloof.web.http.Route;
import aloof.web.state.StaffRole;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import io.helidon.http.Status;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs and snapshots. Reading is local; starting and cancelling ask the coordinators. */
public record RunApi(Gateway gateway, RunFinder runs) {
  private static final Duration SNAPSHOT_DEADLINE = Duration.ofSeconds(30);
  private static final Duration TIMELINE_PATIENCE = Duration.ofSeconds(10);
  private static final long DEFAULT_DEADLINE_SECONDS = Duration.ofHours(6).toSeconds();
  private static final long MAX_DEADLINE_SECONDS = Duration.ofDays(7).toSeconds();

  record RunRequest(
      @JsonPropertyDescription("By default a new one is cut.") @Nullable Long snapshot,
      @JsonPropertyDescription("1 to 100,000, by default 1,000.") @Nullable Integer top,
      @JsonPropertyDescription("1 to 1,000, by default 50.") @Nullable Integer neighbors,
      @JsonPropertyDescription("Up to a week, by default six hours.")
          @Nullable Long deadlineSeconds,
      @JsonPropertyDescription("ladder (the default) or classic.") @Nullable String method,
      @Nullable Boolean cold,
      @JsonPropertyDescription("List only records with an event time at or after this. ISO 8601.")
          @Nullable String since,
      @JsonPropertyDescription("List only records with an event time before this. ISO 8601.")
          @Nullable String until,
      @JsonPropertyDescription(
              "Also list late records from up to so long before since, such as 7d.")
          @Nullable String late,
      @JsonPropertyDescription("With late: the snapshot that lacked them, or held them otherwise.")
          @Nullable Long after,
      @JsonPropertyDescription(
              "Also give each bank the first so many of its own records. 1 to 10,000.")
          @Nullable Integer perBank,
      @JsonPropertyDescription(
              "Only records with an event time before this are neighbors. ISO 8601.")
          @Nullable String neighborsBefore,
      @JsonPropertyDescription(
              "Up to 8, which are answered together. The reply is the first one's run.")
          @Nullable List<NamedQuestion> questions) {}

  record NamedQuestion(
      @JsonPropertyDescription(
              "By itself, it asks the standing question of that name, if there is one.")
          String name,
      @Nullable Integer top,
      @Nullable Integer neighbors,
      @Nullable String since,
      @Nullable String until,
      @Nullable String late,
      @Nullable Long after,
      @Nullable Integer perBank,
      @Nullable String neighborsBefore) {

    boolean isBare() {
      return Stream.of(top, neighbors, since, until, late, after, perBank, neighborsBefore)
          .allMatch(Objects::isNull);
    }

    Question.Builder question() {
      Question.Builder question =
          Question.newBuilder()
              .setTop(requireNonNullElse(top, 1000))
              .setNeighbors(requireNonNullElse(neighbors, Limits.USUAL_NEIGHBORS))
              .setPerBank(perBank == null ? 0 : Limits.perBank(perBank));
      if (neighborsBefore != null) {
        question.setNeighborsBefore(TimeWindows.edge(neighborsBefore));
      }
      if (late != null && after != null && after != 0) {
        question.getWindowBuilder().setLateMillis(Spans.orZero(late).toMillis()).setAfter(after);
      } else if (late != null || after != null) {
        throw new Refusal(TimeWindows.LATE_NEEDS);
      }
      Limits.check(TimeWindows.set(question, since, until).build());
      return question;
    }
  }

  record RunList(List<Run> runs) {}

  record Snapshots(List<Snapshot> snapshots) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/runs", "Lists runs, newest first.", StaffRole.values())
            .query(Route.OFFSET, Route.LIMIT)
            .answers(RunList.class, this::list),
        Route.of("POST /v1/runs", "Starts a run and returns at once.", OPERATOR)
            .query(Route.KEY)
            .body(RunRequest.class)
            .status(Status.ACCEPTED_202)
            .answers(Run.class, this::start),
        Route.of("GET /v1/runs/{run}", "Shows a run, live while it lasts.", StaffRole.values())
            .answers(Run.class, call -> runs.summary(runs.named(call))),
        Route.of(
                "GET /v1/runs/{run}/group",
                "Shows the runs that were asked together with one.",
                StaffRole.values())
            .answers(
                GroupJson.class,
                call -> GroupJson.of(gateway.history().group(runs.named(call)), runs::summary)),
        Route.of(
                "GET /v1/runs/{run}/timeline",
                "Shows where a run's time went, by bank. It asks the coordinators.",
                StaffRole.values())
            .answers(
                TimelineJson.class,
                call ->
                    timeline(
                        call,
                        gateway.consortium().withPatience(TIMELINE_PATIENCE)::timeline,
                        null)),
        Route.of(
                "GET /v1/runs/{run}/timeline/machines",
                "Shows the same by this bank's machines, once the run has ended.",
                StaffRole.values())
            .answers(
                TimelineJson.class,
                call -> timeline(call, gateway.timelines()::read, gateway.bank())),
        Route.of("POST /v1/runs/{run}/cancel", "Cancels a run that this bank started.", OPERATOR)
            .answers(Run.class, this::cancel),
        Route.of("GET /v1/snapshots", "Lists snapshots, newest first.", StaffRole.values())
            .query(Route.OFFSET, Route.LIMIT)
            .answers(Snapshots.class, this::snapshots),
        Route.of("POST /v1/snapshots", "Cuts a snapshot of all banks.", LOADER, OPERATOR)
            .query(Route.KEY)
            .status(Status.CREATED_201)
            .answers(Snapshot.class, this::cut));
  }

  private RunList list(Call call) {
    return new RunList(runs.summaries(call.page(gateway.history().listed(call.pageEnd()))));
  }

  private TimelineJson timeline(Call call, LongFunction<LeaderReply> read, @Nullable String bank) {
    try {
      return TimelineJson.of(read.apply(RunFinder.id(runs.named(call))), bank);
    } catch (Refusal e) {
      throw Problem.notFound(String.valueOf(e.getMessage()));
    }
  }

  private Snapshots snapshots(Call call) {
    List<SnapshotRecord> page =
        call.page(ForgottenSnapshots.listedIn(gateway.history(), call.pageEnd()));
    return new Snapshots(page.stream().map(RunJson::of).toList());
  }

  private Run start(Call call) {
    RunRequest request = call.json(RunRequest.class);
    long seconds = requireNonNullElse(request.deadlineSeconds(), DEFAULT_DEADLINE_SECONDS);
    if (seconds < 1 || seconds > MAX_DEADLINE_SECONDS) {
      throw new Refusal("deadlineSeconds must be between 1 and 604,800.");
    }
    if (request.snapshot() != null && request.snapshot() < 1) {
      throw new Refusal("A snapshot's version is a positive number.");
    }
    var only =
        new NamedQuestion(
            "",
            request.top(),
            request.neighbors(),
            request.since(),
            request.until(),
            request.late(),
            request.after(),
            request.perBank(),
            request.neighborsBefore());
    List<NamedQuestion> named = requireNonNullElse(request.questions(), List.of());
    if (!named.isEmpty() && !only.isBare()) {
      throw new Refusal("Each of the questions has its own top, neighbors and window.");
    }
    Question how =
        only.question()
            .setSnapshot(requireNonNullElse(request.snapshot(), 0L))
            .setMethod(Limits.method(requireNonNullElse(request.method(), "ladder")))
            .setCold(requireNonNullElse(request.cold(), false))
            .build();
    List<StandingQuestion> questions = named.stream().map(this::resolve).toList();
    return copied(
        gateway
            .consortium()
            .start(key(call), questions, how, Duration.ofSeconds(seconds))
            .getFirst());
  }

  private StandingQuestion resolve(NamedQuestion asked) {
    return gateway.history().standing().stream()
        .filter(
            standing ->
                asked.isBare()
                    && gateway.history().status().getScheduled()
                    && StandingQuestions.name(standing).equals(asked.name()))
        .findFirst()
        .orElseGet(() -> StandingQuestions.whole(asked.question().build()))
        .toBuilder()
        .setName(asked.name())
        .build();
  }

  private Run cancel(Call call) {
    RunRecord run = runs.named(call);
    if (!run.getRequestedBy().equals(gateway.bank())) {
      throw new Problem(Status.FORBIDDEN_403, "A bank may cancel only the runs that it started.");
    }
    return copied(gateway.consortium().cancel(RunFinder.id(run)));
  }

  private Run copied(RunRecord run) {
    runs.awaitCopy(run.getRevision());
    return runs.summary(run);
  }

  private Snapshot cut(Call call) {
    SnapshotRecord snapshot = gateway.consortium().snapshot(key(call), SNAPSHOT_DEADLINE);
    if (snapshot.getState() == SnapshotRecord.State.ABANDONED) {
      throw new Unavailable(
          !snapshot.getReason().isEmpty()
              ? "No snapshot was cut. " + snapshot.getReason()
              : "No snapshot was cut: no answer from %s. Try again with a new key."
                  .formatted(String.join(", ", snapshot.getWaitingForList())));
    }
    runs.awaitCopy(snapshot.getRevision());
    return RunJson.of(snapshot);
  }

  /** The ledger's keys are shared by all banks, so one bank's must not match another's. */
  private String key(Call call) {
    return gateway.bank() + "/" + call.key();
  }
}
