package aloof.coordinator;

import aloof.ledger.Coverage;
import aloof.ledger.TimelineStore;
import aloof.model.Unavailable;
import aloof.proto.Lane;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.timeline.Stopwatch;
import aloof.timeline.Tracks;
import aloof.timeline.Usage;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Saves the timelines of one leader's runs, and adds the banks' own times after their ends. No run
 * ever waits for it.
 */
final class TimelineKeeper {
  private static final System.Logger LOG = System.getLogger("aloof.coordinator");

  /** A failover loses this much of a run's timeline, or a twentieth of it. */
  private static final Duration SAVE_EVERY = Duration.ofSeconds(2);

  private static final int SAVE_PARTS = 20;

  /** Gathering waits for the group's other lists, so as not to slow them. */
  private static final Duration GROUP_WAIT = Duration.ofMinutes(1);

  /** A bank that takes longer keeps what it has gathered, and is asked again. */
  private static final Duration BANK_WAIT = Duration.ofSeconds(7);

  /** Shorter than the reader's call. */
  private static final Duration READER_WAIT = Duration.ofSeconds(8);

  /** For so long a bank that was away is asked again. Later it is asked for a reader only. */
  private static final Duration RETRY_FOR = Duration.ofMinutes(10);

  private static final int RESUMED_RUNS = 16;

  private final LeaderTerm lead;
  private final TimelineStore store;
  private final Usage usage;
  private final Function<String, Optional<BankSession>> lines;

  /** Until the run's end is saved. */
  private final Map<Long, Stopwatch> watches = new ConcurrentHashMap<>();

  private final Map<Long, CompletableFuture<Boolean>> gatherings = new TreeMap<>();

  TimelineKeeper(
      LeaderTerm lead,
      TimelineStore store,
      Usage usage,
      Function<String, Optional<BankSession>> lines) {
    this.lead = lead;
    this.store = store;
    this.usage = usage;
    this.lines = lines;
  }

  private static long id(RunRecord run) {
    return run.getQuestion().getRun();
  }

  /** Single scores are too many, and over too soon. */
  private static boolean isKept(RunRecord run) {
    return run.getQuestion().getMethod() != Question.Method.SCORE;
  }

  /** Finishes what the last leader may not have. */
  void resume() {
    for (RunRecord run : lead.history.listed(RESUMED_RUNS)) {
      if (run.getStatus() != RunRecord.Status.RUNNING
          && lead.now() - run.getEndedAt() < RETRY_FOR.toMillis()) {
        lead.scheduler.start("finish a timeline", () -> gatherForAWhile(run));
      }
    }
  }

  /** Starts timing a running run, from what earlier leaders have saved. */
  Stopwatch follow(RunRecord run, boolean inherited) {
    Stopwatch watch = new Stopwatch(inherited ? saved(run) : blank(run), inherited, lead::now);
    if (isKept(run)) {
      usage.watchClosely();
      watches.put(id(run), watch);
      lead.scheduler.start("keep the timeline of run " + id(run), () -> keep(run, watch));
    }
    return watch;
  }

  private static Timeline blank(RunRecord run) {
    var timeline = Timeline.newBuilder().setRun(id(run)).setRequestedAt(run.getRequestedAt());
    Coverage.banks(run).forEach(bank -> timeline.addLanesBuilder().setName(bank));
    return timeline.build();
  }

  private Timeline saved(RunRecord run) {
    try {
      return store.find(run).orElseGet(() -> blank(run));
    } catch (Unavailable _) {
      // The run must go on without a damaged file.
      return blank(run);
    }
  }

  private void keep(RunRecord run, Stopwatch watch) {
    Duration pause = SAVE_EVERY.dividedBy(2);
    while (!lead.changed.until(() -> !lead.holds() || !lead.history.isRunning(id(run)), pause)) {
      usage.watchClosely();
      Timeline soFar = watch.read();
      saveIfAble(soFar);
      pause = Duration.ofMillis(Math.max(SAVE_EVERY.toMillis(), soFar.getMillis() / SAVE_PARTS));
    }
    if (!lead.holds()) {
      return;
    }
    watch.stop();
    RunRecord over = lead.ledger.run(id(run));
    if (!isGroupOver(over)) {
      saveIfAble(ended(over, watch.read()));
      lead.changed.until(() -> !lead.holds() || isGroupOver(over), GROUP_WAIT);
    }
    gatherForAWhile(over);
  }

  private void saveIfAble(Timeline timeline) {
    try {
      save(timeline);
    } catch (Unavailable _) {
      // The next save has it all.
    }
  }

  private boolean isGroupOver(RunRecord run) {
    long group = run.getQuestion().getGroup();
    return group == 0
        || lead.history.running().stream()
            .noneMatch(other -> other.getQuestion().getGroup() == group);
  }

  private void save(Timeline timeline) {
    if (!lead.holds()) {
      throw new Unavailable("This coordinator no longer leads.");
    }
    store.keep(timeline);
  }

  private void gatherForAWhile(RunRecord run) {
    long began = lead.scheduler.nanos();
    Duration pause = LeaderTerm.RETRY;
    while (lead.holds()
        && !lead.scheduler.join(gathering(run))
        && lead.scheduler.nanos() - began < RETRY_FOR.toNanos()) {
      lead.scheduler.sleep(pause);
      pause = pause.compareTo(LeaderTerm.IDLE) < 0 ? pause.multipliedBy(2) : pause;
    }
  }

  /** A running run's has only what the coordinator has seen so far. */
  Timeline read(RunRecord run) {
    if (run.getStatus() != RunRecord.Status.RUNNING) {
      lead.scheduler.await(gathering(run), READER_WAIT);
    }
    return latest(run).orElseThrow(() -> TimelineStore.none(id(run)));
  }

  private Optional<Timeline> latest(RunRecord run) {
    Stopwatch watch = watches.get(id(run));
    return watch != null ? Optional.of(watch.read()) : store.find(run);
  }

  /** One at a time for each run. It says whether nothing is left to gather. */
  private synchronized CompletableFuture<Boolean> gathering(RunRecord run) {
    gatherings.values().removeIf(CompletableFuture::isDone);
    return gatherings.computeIfAbsent(
        id(run), _ -> lead.scheduler.fork("gather a timeline", () -> gather(run)));
  }

  private boolean gather(RunRecord run) {
    try {
      Optional<Timeline> latest = latest(run);
      if (latest.isEmpty()) {
        return true;
      }
      Timeline before = latest.get();
      if (!before.getEnded()) {
        before = ended(run, before);
        save(before);
        lead.catchUp();
        watches.remove(id(run));
      }
      Timeline after = withBanksTimes(run, before);
      if (!after.equals(before)) {
        save(after);
        lead.catchUp();
      }
      return after.getLanesList().stream().allMatch(Lane::hasTimes);
    } catch (Unavailable e) {
      LOG.log(Level.INFO, "The timeline of run " + id(run) + " is not saved: " + e.getMessage());
      return false;
    }
  }

  private Timeline ended(RunRecord run, Timeline soFar) {
    long millis = Math.max(0, run.getEndedAt() - run.getRequestedAt());
    long origin =
        lead.scheduler.nanos() - Duration.ofMillis(lead.now() - run.getRequestedAt()).toNanos();
    return soFar.toBuilder()
        .setEnded(true)
        .setMillis(millis)
        .clearPhases()
        .setCoordinator(Tracks.of(usage, origin, 0, millis))
        .build();
  }

  private Timeline withBanksTimes(RunRecord run, Timeline timeline) {
    Map<Lane.Builder, CompletableFuture<Times>> calls = new LinkedHashMap<>();
    Timeline.Builder filled = timeline.toBuilder();
    for (Lane.Builder lane : filled.getLanesBuilderList()) {
      if (!lane.hasTimes()) {
        Timeline asked =
            timeline.toBuilder()
                .clearLanes()
                .clearCoordinator()
                .addAllOwnAwaited(lane.getAwaitedList())
                .build();
        lines
            .apply(lane.getName())
            .ifPresent(
                line ->
                    calls.put(
                        lane, lead.scheduler.fork("ask for times", () -> line.times(run, asked))));
      }
    }
    lead.scheduler.await(
        CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new)), BANK_WAIT);
    calls.forEach(
        (lane, call) -> {
          if (call.state() == Future.State.SUCCESS) {
            lane.setTimes(call.resultNow());
          }
        });
    return filled.build();
  }
}
