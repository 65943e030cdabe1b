package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.TimelineStore;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.Lane;
import aloof.proto.LeaderReply;
import aloof.proto.LoadReceipt;
import aloof.proto.Phase;
import aloof.proto.PhaseSpan;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.proto.TimesQuery;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.storage.catalog.Bank;
import aloof.task.Scheduler;
import aloof.timeline.MachinePoll;
import aloof.timeline.Marks;
import aloof.timeline.Recorder;
import aloof.timeline.Tracks;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gathers the machines' times once a run has ended, and keeps them in one entry of the bank's log.
 * Only the bank's own times go to the coordinator.
 */
public final class BankTimelines {
  /** Takes a run's number. The reply has that run, and its timeline by machine. */
  public static final Method<Int64Value, LeaderReply> READ =
      new Method<>(
          "gateway.Timeline",
          Int64Value.getDefaultInstance(),
          LeaderReply.getDefaultInstance(),
          Set.of(Role.CLIENT));

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration OLDEST_LOAD = Duration.ofDays(1);
  private static final int RECEIPTS = 1000;

  private final Supplier<List<String>> members;
  private final ReplicatedLog log;
  private final History history;
  private final Bank bank;
  private final ConsortiumClient consortium;
  private final MachinePoll poll;
  private final Scheduler scheduler;
  private final TimelineStore store;
  private final Recorder own;

  BankTimelines(
      Supplier<List<String>> members,
      ReplicatedLog log,
      History history,
      Bank bank,
      ConsortiumClient consortium,
      Network network,
      Scheduler scheduler) {
    this.members = members;
    this.log = log;
    this.history = history;
    this.bank = bank;
    this.consortium = consortium;
    this.scheduler = scheduler;
    poll = new MachinePoll(network, scheduler);
    own = new Recorder(scheduler);
    store = new TimelineStore(log);
    log.register(store);
  }

  /** For the phases of the bank as a whole, as its leading gateway sees them. */
  public Marks marks() {
    return own;
  }

  public LeaderReply read(long id) {
    log.catchUp(TIMEOUT);
    RunRecord run =
        history.run(id).orElseThrow(() -> new Refusal("This bank knows of no run " + id + "."));
    if (run.getStatus() == RunRecord.Status.RUNNING) {
      throw new Refusal("Run " + id + " is running. Its machines' times are gathered at its end.");
    }
    if (store.find(run).isEmpty()) {
      // The coordinator then has them gathered.
      var _ = consortium.timeline(id);
      log.catchUp(TIMEOUT);
    }
    Timeline timeline =
        store
            .find(run)
            .orElseThrow(
                () ->
                    new Refusal(
                        "This bank's machines have not given their times of run %d yet, or it has lost them with its data."
                            .formatted(id)));
    return LeaderReply.newBuilder().addRuns(run).setTimeline(timeline).build();
  }

  /**
   * Safe to repeat.
   *
   * @param asked the run's timeline, without lanes
   * @param now the coordinators' clock
   */
  Times gather(Timeline asked, long now) {
    long requestedAt = asked.getRequestedAt() + scheduler.now().toEpochMilli() - now;
    RunRecord run =
        history
            .run(asked.getRun())
            .filter(known -> known.getRequestedAt() == asked.getRequestedAt())
            .orElseThrow(() -> new Unavailable("The run is unknown here."));
    TimesQuery.Builder query =
        TimesQuery.newBuilder()
            .setRun(asked.getRun())
            .setGroup(run.getQuestion().getGroup())
            .setRequestedAt(requestedAt)
            .setMillis(Math.max(0, run.getEndedAt() - run.getRequestedAt()));
    List<PhaseSpan> marked = own.answer(query.build()).getTimes().getSpansList();
    Optional<PhaseSpan> loads = loads(run, requestedAt);
    loads.ifPresent(span -> query.setLoadsFrom(span.getBegan()).setLoadsTo(span.getFinished()));

    // Machines may have restarted since the first time.
    Timeline kept = store.find(run).orElseGet(() -> pollAndKeep(asked, query.build()));
    Times.Builder times = MachinePoll.together(kept.getLanesList());
    List<PhaseSpan> spans =
        Tracks.merged(
            Streams.concat(times.getSpansList().stream(), marked.stream(), loads.stream()));
    return times.clearSpans().addAllSpans(spans).build();
  }

  private Timeline pollAndKeep(Timeline asked, TimesQuery query) {
    List<BankMachine> machines =
        bank.head().getLayout().getMachinesList().stream()
            .filter(machine -> machine.getState() != BankMachine.State.RETIRED)
            .toList();
    List<Lane> lanes = poll.ask(Lists.transform(machines, BankMachine::getAddress), query);
    Timeline.Builder timeline = asked.toBuilder().clearLanes();
    Streams.forEachPair(
        machines.stream(),
        lanes.stream(),
        (machine, lane) -> timeline.addLanes(lane.toBuilder().setName(machine.getName())));
    store.keep(timeline.build());
    return timeline.build();
  }

  /**
   * A scheduled night's loads are the last ones before it, back to the run before them. The members
   * know when they began, and the last receipt outlasts the members' memory.
   *
   * @param requestedAt by this machine's clock
   */
  private Optional<PhaseSpan> loads(RunRecord run, long requestedAt) {
    if (!run.getScheduledNight()) {
      return Optional.empty();
    }
    long lastNight = runBefore(run, 0, true);
    return bank.loads(RECEIPTS).stream()
        .filter(receipt -> !receipt.getKeepRule())
        .map(LoadReceipt::getTimeMillis)
        .map(time -> time - requestedAt)
        .filter(time -> lastNight < time && time <= 0)
        .findFirst()
        .map(
            last -> {
              var query = TimesQuery.newBuilder().setRequestedAt(requestedAt);
              query.setLoadsFrom(runBefore(run, last, false));
              Stream<PhaseSpan> commands =
                  MachinePoll.together(poll.ask(members.get(), query.build()))
                      .getSpansList()
                      .stream()
                      .filter(span -> span.getPhase() == Phase.LOAD_COMMITTING);
              PhaseSpan receipt = Tracks.span(Phase.LOAD_COMMITTING, last, last);
              return Tracks.merged(Stream.concat(commands, Stream.of(receipt))).getFirst();
            });
  }

  /** When the last list before a time was requested. Both are from this run's request. */
  private long runBefore(RunRecord run, long time, boolean scheduled) {
    long origin = run.getRequestedAt();
    return history
        .newestRun(
            origin - OLDEST_LOAD.toMillis(),
            other ->
                other.getRequestedAt() < origin + time
                    && History.makesList(other.getQuestion())
                    && (other.getScheduledNight() || !scheduled))
        .map(other -> other.getRequestedAt() - origin)
        .orElse(-OLDEST_LOAD.toMillis());
  }
}
