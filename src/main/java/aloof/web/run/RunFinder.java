package aloof.web.run;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import aloof.gateway.Gateway;
import aloof.gateway.privacy.Admission;
import aloof.ledger.Coverage;
import aloof.ledger.History;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.ledger.RunResult;
import aloof.ledger.StandingQuestions;
import aloof.ledger.UnlistedHours;
import aloof.model.Refusal;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.task.Scheduler;
import aloof.web.http.Call;
import aloof.web.http.Problem;
import aloof.web.state.Freshness;
import com.google.common.primitives.Longs;
import io.helidon.http.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds and describes runs in the bank's own copy of the history. */
public final class RunFinder {
  static final String LATEST = "latest";
  private static final int RECENT_RUNS = 50;
  private static final Duration COPY_PATIENCE = Duration.ofSeconds(3);

  /**
   * A standing question, the run of its latest list, its last attempt that has ended, and any
   * provisional list since.
   */
  record Standing(
      StandingQuestion question,
      Optional<RunRecord> latest,
      Optional<RunRecord> lastEnded,
      Optional<RunRecord> provisional) {}

  private record Known(long revision, List<Standing> all, List<Standing> others) {}

  private final Gateway gateway;
  private final Freshness freshness;
  private final Scheduler scheduler;
  private volatile Known known = new Known(-1, List.of(), List.of());

  public RunFinder(Gateway gateway, Freshness freshness, Scheduler scheduler) {
    this.gateway = gateway;
    this.freshness = freshness;
    this.scheduler = scheduler;
  }

  List<Standing> standing() {
    return known().all();
  }

  /** Without a schedule: the other questions that recent groups have answered, by their names. */
  List<Standing> others() {
    return known().others();
  }

  /** Finding them walks the history under its lock, so that is done once for each revision. */
  private Known known() {
    History history = gateway.history();
    long revision = history.revision();
    Known last = known;
    if (last.revision() != revision) {
      last =
          new Known(
              revision,
              history.standing().stream()
                  .map(
                      each ->
                          new Standing(
                              each,
                              history.latest(each),
                              history.lastEnded(each),
                              history.provisional(each)))
                  .toList(),
              history.status().getScheduled() ? List.of() : findOthers(history));
      known = last;
    }
    return last;
  }

  /** Another bank's runs decide nothing about this one's pages. */
  private List<Standing> findOthers(History history) {
    List<String> taken = history.standing().stream().map(StandingQuestions::name).toList();
    Map<String, List<RunRecord>> byName =
        history.listed(RECENT_RUNS).stream()
            .filter(run -> !run.getName().isEmpty() && !taken.contains(run.getName()))
            .filter(run -> !Admission.isMembers(run) || run.getRequestedBy().equals(gateway.bank()))
            .filter(
                run ->
                    run.getStatus() != RunRecord.Status.RUNNING
                        && !Coverage.isPartial(run.getQuestion()))
            .filter(run -> history.standing(run).isEmpty())
            .sorted(
                Comparator.comparingLong((RunRecord run) -> run.getQuestion().getSnapshot())
                    .reversed())
            .collect(groupingBy(RunRecord::getName, TreeMap::new, toList()));
    return byName.values().stream()
        .flatMap(
            ended ->
                ended.stream()
                    .filter(RunResult::hasList)
                    .limit(1)
                    .map(
                        run ->
                            new Standing(
                                StandingQuestions.whole(run.getQuestion()).toBuilder()
                                    .setName(run.getName())
                                    .build(),
                                Optional.of(run),
                                Optional.of(ended.getFirst()),
                                Optional.empty())))
        .toList();
  }

  /** By its name, or the question of the latest list for "latest". */
  Standing standing(String name) {
    List<Standing> all = standing();
    List<StandingQuestion> questions = all.stream().map(Standing::question).toList();
    try {
      return all.get(
          questions.indexOf(
              name.equals(LATEST)
                  ? StandingQuestions.main(questions)
                  : StandingQuestions.named(questions, name)));
    } catch (Refusal e) {
      throw Problem.notFound(String.valueOf(e.getMessage()));
    }
  }

  /** Gives the bank's copy a moment to reach a revision, so that callers can read what they did. */
  void awaitCopy(long revision) {
    long deadline = scheduler.nanos() + COPY_PATIENCE.toNanos();
    while (gateway.history().revision() < revision && scheduler.nanos() - deadline < 0) {
      scheduler.sleep(Duration.ofMillis(10));
    }
  }

  /** The run that the path names. */
  RunRecord named(Call call) {
    return named(call.path("run"));
  }

  /** A run by its id, or that of a latest list by its question's name or "latest". */
  RunRecord named(String name) {
    if (!name.isEmpty() && Character.isLetter(name.charAt(0))) {
      Standing standing = standing(name);
      return standing
          .latest()
          .orElseThrow(() -> Problem.notFound(StandingQuestions.noList(standing.question())));
    }
    return Optional.ofNullable(Longs.tryParse(name))
        .flatMap(this::find)
        .orElseThrow(() -> Problem.notFound("This bank knows of no such run."));
  }

  /** A run that is missing may have been started through another member a moment ago. */
  private Optional<RunRecord> find(long run) {
    if (gateway.history().run(run).isEmpty()) {
      freshness.current();
    }
    return gateway.history().run(run);
  }

  /** A run that is committed or provisional. */
  public RunRecord listed(String name) {
    RunRecord run = named(name);
    if (!RunResult.hasList(run)) {
      throw new Problem(Status.CONFLICT_409, "Run " + id(run) + " has no committed list.");
    }
    return run;
  }

  public RunRecord committed(String name) {
    RunRecord run = listed(name);
    if (run.getStatus() != RunRecord.Status.COMMITTED) {
      throw new Problem(
          Status.CONFLICT_409,
          "Run %d has only a provisional list, without %s."
              .formatted(id(run), String.join(", ", run.getQuestion().getWithoutList())));
    }
    return run;
  }

  /** The contract's object without the list, and with live figures while the run lasts. */
  public Run summary(RunRecord run) {
    RunRecord newest =
        run.getStatus() != RunRecord.Status.RUNNING
            ? run
            : gateway.live().stream().filter(live -> id(live) == id(run)).findAny().orElse(run);
    return RunJson.summary(withAbsent(gateway.withOwnCount(newest)), snapshot(run).orElse(null));
  }

  RunRecord withAbsent(RunRecord run) {
    return Coverage.withAbsent(
        UnlistedHours.lessForgotten(run, gateway.history()), gateway.history());
  }

  List<Run> summaries(List<RunRecord> runs) {
    return runs.stream().map(this::summary).toList();
  }

  public Optional<SnapshotRecord> snapshot(RunRecord run) {
    return gateway.history().snapshot(run.getQuestion().getSnapshot());
  }

  /** Says in which of these runs the bank can't show its own ids. Empty if it can in all. */
  public String lostIds(List<RunRecord> runs) {
    String lost = inWords(runs.stream().filter(gateway::lacksKeyOf));
    return lost.isEmpty()
        ? ""
        : "%s has lost the key of its pseudonyms, so in %s its records have the ids that other sites see, and not its own."
            .formatted(gateway.bank(), lost);
  }

  public static String inWords(Stream<RunRecord> runs) {
    return runs.map(run -> "run " + id(run)).collect(joining(", "));
  }

  public static long id(RunRecord run) {
    return run.getQuestion().getRun();
  }
}
