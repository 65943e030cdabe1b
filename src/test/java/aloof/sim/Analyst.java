package aloof.sim;

import aloof.gateway.ConsortiumClient;
import aloof.gateway.RunResult;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The consortium's operator, who cuts and retires snapshots, and starts and cancels runs. */
final class Analyst {
  /** Longer than any storm and the calm after it. */
  static final Duration LONG_DEADLINE = Duration.ofHours(2);

  private final Simulation sim;
  private final World world;
  private final Referee referee;
  private final SimProcess process;
  private final ConsortiumClient client;
  private final Set<Long> cancelled = new HashSet<>();
  private final Set<Long> retired = new HashSet<>();

  Analyst(World world, Referee referee) {
    this.sim = world.sim;
    this.world = world;
    this.referee = referee;
    this.process = sim.process("operator");
    this.client = world.operator(process);
  }

  SimProcess process() {
    return process;
  }

  ConsortiumClient client() {
    return client;
  }

  /** Does one thing at random. */
  void act() {
    List<Long> snapshots = referee.snapshots();
    long old = snapshots.isEmpty() ? 0 : sim.pick(snapshots);
    Duration deadline = sim.chance(0.3) ? sim.millis(1, 30_000) : LONG_DEADLINE;
    try {
      switch (sim.random().nextInt(10)) {
        case 0, 1, 2, 3 -> await(start(question(0), deadline));
        case 4, 5 -> await(start(question(old), deadline));
        case 6 -> cancel(start(question(0), deadline));
        case 7 -> cut(deadline);
        default -> retire(old);
      }
    } catch (Refusal e) {
      sim.check(retired.contains(old), "A good request was refused: %s", e.getMessage());
    }
  }

  Question question(long snapshot) {
    int records = world.plan.records().stream().mapToInt(Integer::intValue).sum();
    int top = sim.pick(List.of(1, 2, 3, 10, 10, 30, 100, records > 1000 ? 5 : 1000));
    return Question.newBuilder()
        .setSnapshot(snapshot)
        .setTop(top)
        .setNeighbors(sim.pick(List.of(1, 1, 2, 3, 5, 5, 10, 20, 50)))
        .setMethod(sim.chance(0.25) ? Question.Method.CLASSIC : Question.Method.LADDER)
        .setCold(sim.chance(0.3))
        .setBatch(sim.chance(0.5) ? 0 : sim.random().nextInt(1 + records / 20, 2 + records / 4))
        .build();
  }

  RunRecord start(Question question, Duration deadline) {
    String key = client.newKey();
    referee.requesting(key);
    RunRecord run = persist(() -> client.start(key, question, deadline));
    sim.note("started " + run.getQuestion().toString().replace('\n', ' '));
    return run;
  }

  /** Waits for the run's end, and checks that there was cause if it has no list. */
  RunResult await(RunRecord started) {
    RunResult result = persist(() -> client.await(started, _ -> {}));
    referee.checkRun(result);
    RunRecord run = result.run();
    Question question = run.getQuestion();
    boolean justified =
        switch (run.getStatus()) {
          case COMMITTED -> true;
          case CANCELLED -> cancelled.contains(question.getRun());
          case REFUSED -> tooFew(question, run.getDeadline());
          case INCOMPLETE -> run.getEndedAt() >= run.getDeadline() || capped(run);
          default -> false;
        };
    sim.check(justified, "A run ended without cause: %s", run);
    return result;
  }

  private boolean tooFew(Question question, long deadline) {
    // A refusal may reach the ledger before the positions of its snapshot do.
    long snapshot = question.getSnapshot();
    while (!referee.knows(snapshot)) {
      if (process.now().toEpochMilli() > deadline) {
        return true; // The snapshot was abandoned, so there is nothing to count.
      }
      process.sleep(Duration.ofSeconds(1));
    }
    return referee.pool(snapshot).size() <= question.getNeighbors();
  }

  private boolean capped(RunRecord run) {
    long records = RunResult.records(run);
    return run.getReason().contains(" cap") && world.plan.cap().orElse(5000) < records;
  }

  private void cancel(RunRecord run) {
    process.sleep(sim.millis(0, 1000));
    long id = run.getQuestion().getRun();
    cancelled.add(id);
    persist(() -> client.cancel(id));
    await(run);
  }

  SnapshotRecord cut(Duration deadline) {
    String key = client.newKey();
    referee.requesting(key);
    SnapshotRecord snapshot = persist(() -> client.snapshot(key, deadline));
    if (snapshot.getPositionsCount() > 0) {
      referee.checkCovers(snapshot.getVersion(), key);
    } else {
      sim.mark("snapshot abandoned");
      sim.check(process.now().toEpochMilli() >= snapshot.getDeadline(), "Gave up on %s", snapshot);
    }
    return snapshot;
  }

  /** Frees old rows for compaction. It is refused while a run uses the snapshot. */
  private void retire(long snapshot) {
    if (snapshot != 0) {
      retired.add(snapshot);
      persist(
          () -> {
            client.retire(snapshot);
            return snapshot;
          });
      sim.note("retired snapshot " + snapshot);
    }
  }

  private <T> T persist(Supplier<T> request) {
    while (true) {
      try {
        return request.get();
      } catch (Unavailable e) {
        process.sleep(sim.millis(100, 2000));
      }
    }
  }
}
