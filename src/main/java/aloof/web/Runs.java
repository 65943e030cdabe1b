package aloof.web;

import aloof.gateway.Gateway;
import aloof.ledger.RunJson;
import aloof.ledger.RunJson.Run;
import aloof.ledger.StandingQuestions;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.task.Scheduler;
import com.google.common.primitives.Longs;
import io.helidon.http.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Finds and describes runs in the bank's own copy of the history. */
final class Runs {
  private static final Duration COPY_PATIENCE = Duration.ofSeconds(3);

  private record Latest(long revision, Optional<RunRecord> run) {}

  private final Gateway gateway;
  private final Freshness freshness;
  private final Scheduler scheduler;
  private volatile Latest latest = new Latest(-1, Optional.empty());

  Runs(Gateway gateway, Freshness freshness, Scheduler scheduler) {
    this.gateway = gateway;
    this.freshness = freshness;
    this.scheduler = scheduler;
  }

  /** Finding it walks the history under its lock, so that is done once for each revision. */
  Optional<RunRecord> latest() {
    long revision = gateway.history().revision();
    Latest known = latest;
    if (known.revision() != revision) {
      known = new Latest(revision, gateway.history().latest());
      latest = known;
    }
    return known.run();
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

  /** A run by its id, or that of the latest list for "latest". */
  RunRecord named(String name) {
    if (name.equals("latest")) {
      return latest()
          .orElseThrow(
              () ->
                  Problem.notFound(
                      StandingQuestions.noList(gateway.history().standing().getFirst())));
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

  RunRecord committed(String name) {
    RunRecord run = named(name);
    if (run.getStatus() != RunRecord.Status.COMMITTED) {
      throw new Problem(Status.CONFLICT_409, "Run " + id(run) + " has no committed list.");
    }
    return run;
  }

  /** The contract's object without the list, and with live figures while the run lasts. */
  Run summary(RunRecord run) {
    RunRecord newest =
        run.getStatus() != RunRecord.Status.RUNNING
            ? run
            : gateway.live().stream().filter(live -> id(live) == id(run)).findAny().orElse(run);
    return RunJson.summary(gateway.withOwnCount(newest), snapshot(run).orElse(null));
  }

  List<Run> summaries(List<RunRecord> runs) {
    return runs.stream().map(this::summary).toList();
  }

  Optional<SnapshotRecord> snapshot(RunRecord run) {
    return gateway.history().snapshot(run.getQuestion().getSnapshot());
  }

  static long id(RunRecord run) {
    return run.getQuestion().getRun();
  }
}
