package aloof.gateway;

import aloof.ledger.Ledger;
import aloof.ledger.RunResult;
import aloof.ledger.Stored;
import aloof.model.Entry;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.AuditPlan;
import aloof.proto.ChangeSettings;
import aloof.proto.ConsortiumOverview;
import aloof.proto.CutSnapshot;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.StandingQuestion;
import aloof.proto.StartRun;
import aloof.proto.TakeOver;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Cuts snapshots and starts, follows and cancels runs, through failovers. Calls block, and throw
 * {@link Refusal} for a bad request and {@link Unavailable} when no leader answers in time.
 */
public final class ConsortiumClient {
  public static final Method<LeaderRequest, LeaderReply> LEADER =
      new Method<>(
          "consortium.Desk",
          LeaderRequest.getDefaultInstance(),
          LeaderReply.getDefaultInstance(),
          Set.of(Role.OPERATOR));

  /** The same, but a coordinator that doesn't lead passes the request on. */
  public static final Method<LeaderRequest, LeaderReply> ANY =
      new Method<>("consortium.DeskRelayed", LEADER.request(), LEADER.reply(), LEADER.callers());

  /** In place of a run's number, asks for the list that was committed last. */
  public static final long COMMITTED_LAST = -1;

  private static final Duration LINK_WAIT = Duration.ofSeconds(10);
  private static final Duration REPORT_WAIT = Duration.ofSeconds(2);

  private final LeaderFinder asker;
  private final Scheduler scheduler;
  private final Duration patience;
  private final Consumer<String> notices;

  /** An operator's client. A bank's is {@link Gateway#consortium}. */
  public ConsortiumClient(Network network, List<String> coordinators, Scheduler scheduler) {
    this(network, () -> coordinators, scheduler);
  }

  /** Follows the coordinators as they move. */
  public ConsortiumClient(
      Network network, Supplier<List<String>> coordinators, Scheduler scheduler) {
    this(new LeaderFinder(network, LEADER, ANY, coordinators, scheduler));
  }

  ConsortiumClient(LeaderFinder asker) {
    this(asker, Duration.ofSeconds(20), _ -> {});
  }

  private ConsortiumClient(LeaderFinder asker, Duration patience, Consumer<String> notices) {
    this.asker = asker;
    this.scheduler = asker.scheduler();
    this.patience = patience;
    this.notices = notices;
  }

  /** A client that gives up after this long without an answer. */
  public ConsortiumClient withPatience(Duration patience) {
    return new ConsortiumClient(asker, patience, notices);
  }

  /** A client that says why, when an outage of the coordinators keeps it waiting. */
  public ConsortiumClient withNotices(Consumer<String> notices) {
    return new ConsortiumClient(asker, patience, notices);
  }

  public String newKey() {
    return new UUID(scheduler.randomLong(), scheduler.randomLong()).toString();
  }

  /** Starts a run and waits for its end. */
  public RunResult run(Question question, Duration deadline) {
    return await(start(newKey(), question, deadline), _ -> {});
  }

  /**
   * Starts a run, or finds the one that was started with this key. It goes on without its client.
   *
   * @param question snapshot 0 asks for a new snapshot
   */
  public RunRecord start(String key, Question question, Duration deadline) {
    return start(key, "", question, deadline);
  }

  /** The same for the standing question of this name, under which the run is then filed. */
  public RunRecord start(String key, String name, Question question, Duration deadline) {
    StartRun.Builder start =
        StartRun.newBuilder().setKey(hashed(key)).setStanding(name).setQuestion(question);
    return begin(deadline, millis -> request().setStart(start.setDeadlineMillis(millis)))
        .getRuns(0);
  }

  /** Starts a run for each question, by the method and on the snapshot of {@code how}. */
  public List<RunRecord> start(
      String key, List<StandingQuestion> questions, Question how, Duration deadline) {
    StartRun.Builder start =
        StartRun.newBuilder().setKey(hashed(key)).setQuestion(how).addAllQuestions(questions);
    return begin(deadline, millis -> request().setStart(start.setDeadlineMillis(millis)))
        .getRunsList();
  }

  /**
   * Starts an audit of a committed run. It ends as PASSED, or as FAILED with the first difference.
   *
   * @param sample about how many random records each bank adds
   * @param suspects records to score besides the list's own. Their scores are ignored.
   */
  public RunRecord startAudit(
      RunResult audited, int sample, List<Entry> suspects, Duration deadline) {
    Question asked = audited.run().getQuestion();
    List<Entry> list = audited.list();
    // A short list claims to have every record of its window, whatever its score.
    double floor = list.size() < asked.getTop() ? 0 : list.getLast().score();
    AuditPlan.Builder plan =
        AuditPlan.newBuilder()
            .setRun(asked.getRun())
            .setSample(sample)
            .setFloor(floor)
            .setSeed(scheduler.randomLong());
    Stream.concat(list.stream(), suspects.stream())
        .map(entry -> entry.toMessage().toBuilder().clearScore().build())
        .distinct()
        .forEach(plan::addSuspects);
    Question audit =
        asked.toBuilder()
            .clearBatch()
            .setCold(true)
            .setMethod(Question.Method.AUDIT)
            .setAudit(plan)
            .build();
    return start(newKey(), audit, deadline);
  }

  /** Waits until the run has ended, reporting its progress about twice a second. */
  public RunResult await(RunRecord started, Consumer<RunRecord> progress) {
    long run = started.getQuestion().getRun();
    while (true) {
      LeaderReply reply;
      try {
        reply = watch(request().setWatchRun(run), started.getDeadline());
      } catch (Unavailable e) {
        throw new Unavailable(
            "No leading coordinator could be reached by the deadline, so the outcome of run "
                + run
                + " is unknown.",
            e);
      }
      if (reply.getRunsCount() == 0 || !reply.getRuns(0).getKey().equals(started.getKey())) {
        throw forgotten("run " + run);
      }
      if (reply.getRuns(0).getStatus() != RunRecord.Status.RUNNING) {
        return result(reply);
      }
      progress.accept(reply.getRuns(0));
    }
  }

  public RunResult result(long run) {
    if (run < 1) {
      throw new Refusal("There is no run " + run + ".");
    }
    return result(ask(request().setResult(run)));
  }

  /** The latest list. See {@link aloof.ledger.History#latest()}. */
  public Optional<RunResult> latest() {
    return latest(request().setResult(0));
  }

  /** The list that was committed last, of any question. */
  public Optional<RunResult> committedLast() {
    return latest(request().setResult(COMMITTED_LAST));
  }

  /** The latest list of a standing question. */
  public Optional<RunResult> latest(String name) {
    return latest(request().setLatestOf(name));
  }

  private Optional<RunResult> latest(LeaderRequest.Builder request) {
    LeaderReply reply = ask(request);
    return reply.getRunsCount() == 0 ? Optional.empty() : Optional.of(result(reply));
  }

  /** Newest first. */
  public List<RunRecord> runs(int limit) {
    return ask(request().setRuns(limit)).getRunsList();
  }

  /** The reply has the run, and its timeline by bank. */
  public LeaderReply timeline(long run) {
    return ask(request().setTimeline(run));
  }

  /** Returns the run as it ended, which may have been before the request. */
  public RunRecord cancel(long run) {
    return ask(request().setCancel(run)).getRuns(0);
  }

  /** Cuts a snapshot and waits until it is ready, or abandoned at the deadline. */
  public SnapshotRecord snapshot(String key, Duration deadline) {
    CutSnapshot.Builder cut = CutSnapshot.newBuilder().setKey(hashed(key));
    SnapshotRecord snapshot =
        begin(deadline, millis -> request().setCut(cut.setDeadlineMillis(millis))).getSnapshots(0);
    String asked = snapshot.getKey();
    while (snapshot.getState() == SnapshotRecord.State.CUTTING) {
      long version = snapshot.getVersion();
      snapshot =
          watch(request().setWatchSnapshot(version), snapshot.getDeadline())
              .getSnapshotsList()
              .stream()
              .filter(found -> found.getKey().equals(asked))
              .findFirst()
              .orElseThrow(() -> forgotten("snapshot " + version));
    }
    return snapshot;
  }

  /** Its number may be another's by now, since emptied coordinators count from 1. */
  private static Unavailable forgotten(String what) {
    return new Unavailable(
        "The ledger was emptied or restored meanwhile, and " + what + " is lost. Ask again.");
  }

  /** Newest first. */
  public List<SnapshotRecord> snapshots(int limit) {
    return ask(request().setSnapshots(limit)).getSnapshotsList();
  }

  /** Retires a snapshot before its time. For operators only. */
  public void retire(long snapshot) {
    ask(request().setRetire(snapshot));
  }

  /**
   * Changes the retention, the schedule or the members, once for each key. If this call gives up,
   * its request can't take effect after any later change. For operators only.
   */
  public ConsortiumOverview change(ChangeSettings change) {
    while (true) {
      try {
        return change(change, overview());
      } catch (Refusal e) {
        if (!Ledger.OUTDATED.equals(e.getMessage())) {
          throw e;
        }
      }
    }
  }

  /** The same, but refused unless the settings, and any loss that it accepts, are as were seen. */
  public ConsortiumOverview change(ChangeSettings change, ConsortiumOverview seen) {
    ChangeSettings.Builder guarded =
        change.toBuilder()
            .setKey(change.getKey().isEmpty() ? newKey() : change.getKey())
            .setIfVersion(seen.getStatus().getSettingsVersion());
    if (change.hasAcceptLoss()) {
      guarded.setIfLosses(seen.getStatus().getLosses());
    }
    return ask(request().setSettings(guarded)).getOverview();
  }

  /**
   * Makes a bank's waiting copy the live one. Until that has linked and reported, the ledger knows
   * only what the copy before it lacked, so this gives it a moment for each.
   */
  public ConsortiumOverview takeOver(TakeOver word) {
    String bank = word.getBank();
    change(ChangeSettings.newBuilder().setTakeOver(word).build());
    overviewOnce(seen -> !seen.getUnreachableList().contains(bank), LINK_WAIT);
    return overviewOnce(seen -> !seen.getStatus().containsBehind(bank), REPORT_WAIT);
  }

  @CanIgnoreReturnValue
  private ConsortiumOverview overviewOnce(Predicate<ConsortiumOverview> holds, Duration most) {
    long deadline = scheduler.nanos() + most.toNanos();
    ConsortiumOverview seen = overview();
    while (!holds.test(seen) && scheduler.nanos() - deadline < 0) {
      scheduler.sleep(Duration.ofMillis(100));
      seen = overview();
    }
    return seen;
  }

  public ConsortiumOverview overview() {
    return ask(request().setOverview(true)).getOverview();
  }

  /** Keys reach every bank in the history, so the text that someone chose for one stays here. */
  static String hashed(String key) {
    if (key.isEmpty()) {
      throw new Refusal("A key can't be empty.");
    }
    return UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private static LeaderRequest.Builder request() {
    return LeaderRequest.newBuilder();
  }

  private static RunResult result(LeaderReply reply) {
    return new RunResult(reply.getRuns(0), Stored.unpack(reply.getList()), reply.getTextIds());
  }

  private LeaderReply ask(LeaderRequest.Builder request) {
    return asker.ask(request::build, patience, patience, notices);
  }

  /** Sends a request that carries what is left of its deadline. */
  private LeaderReply begin(Duration deadline, LongFunction<LeaderRequest.Builder> request) {
    if (!deadline.isPositive() || deadline.toDays() > 365) {
      throw new Refusal("A deadline must be positive and at most 365 days.");
    }
    long end = scheduler.nanos() + deadline.toNanos();
    return asker.ask(
        () -> request.apply(Math.max(1, Math.ceilDiv(end - scheduler.nanos(), 1_000_000))).build(),
        patience,
        deadline.plus(patience),
        notices);
  }

  /** Outlasts any outage that ends before the deadline. */
  private LeaderReply watch(LeaderRequest.Builder request, long deadline) {
    Duration wait = patience.plusMillis(Math.max(0, deadline - scheduler.now().toEpochMilli()));
    return asker.ask(request::build, wait, wait, notices);
  }
}
