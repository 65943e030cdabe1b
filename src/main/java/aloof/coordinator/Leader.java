package aloof.coordinator;

import aloof.ledger.Coverage;
import aloof.ledger.FollowUps;
import aloof.ledger.Ledger;
import aloof.ledger.Nightly;
import aloof.ledger.TimelineStore;
import aloof.proto.LedgerCommand;
import aloof.proto.LedgerSettings;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.solve.consortium.Outcome;
import aloof.solve.consortium.RunGroup;
import aloof.timeline.Usage;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** All that a coordinator does in one term as the leader. Nothing here outlives the term. */
final class Leader {
  final LeaderTerm lead;
  final TimelineKeeper timelines;
  private final Map<String, BankSession> lines = new ConcurrentSkipListMap<>();

  /** The history's revision when this term began. */
  private final long inheritedUpTo;

  /** Guarded by this. */
  private final Map<Long, RunDriver> drivers = new TreeMap<>();

  Leader(LeaderTerm lead, TimelineStore store, Usage usage) {
    this.lead = lead;
    timelines = new TimelineKeeper(lead, store, usage, this::line);
    inheritedUpTo = lead.history.revision();
  }

  void start() {
    lead.repeat("drive runs", this::driveRuns);
    lead.repeat("finish cuts", this::finishCuts);
    lead.repeat("retire snapshots", this::retireSnapshots);
    lead.repeat("fire the schedule", this::fireSchedule);
    lead.repeat("follow the night up", this::followUp);
    timelines.resume();
  }

  /** Empty unless the bank is or was a member. */
  Optional<BankSession> line(String bank) {
    return lead.ledger
        .members()
        .find(bank)
        .map(_ -> lines.computeIfAbsent(bank, _ -> new BankSession(bank, lead)));
  }

  private List<BankSession> lines(List<String> banks) {
    return banks.stream().map(bank -> line(bank).orElseThrow()).toList();
  }

  List<String> unreachable() {
    return lines(lead.ledger.members().names()).stream()
        .filter(line -> !line.isLinked() || line.isStillClosed() || line.isUnjudged())
        .map(BankSession::bank)
        .toList();
  }

  /** Whether every linked bank's copy of the history holds this revision. */
  boolean isCopied(long revision) {
    return lines.values().stream().noneMatch(line -> line.lags(revision));
  }

  /** The newest snapshot if no bank has changed since it was cut, or else 0. */
  long unchangedSnapshot() {
    return lead.history.snapshots(1).stream()
        .filter(newest -> newest.getState() == SnapshotRecord.State.READY)
        .filter(
            newest -> lines(newest.getBanksList()).stream().allMatch(line -> line.isStill(newest)))
        .mapToLong(SnapshotRecord::getVersion)
        .findFirst()
        .orElse(0);
  }

  /** The driver of a running run, which starts with those of its group on first use. */
  synchronized Optional<RunDriver> driver(long id) {
    drivers.keySet().removeIf(run -> !lead.history.isRunning(run));
    RunRecord run = lead.ledger.run(id);
    if (run.getStatus() == RunRecord.Status.RUNNING && !drivers.containsKey(id)) {
      drive(lead.history.group(run));
    }
    return Optional.ofNullable(drivers.get(id));
  }

  private void drive(List<RunRecord> group) {
    List<RunDriver> started = new ArrayList<>();
    for (RunRecord run : group) {
      if (run.getStatus() == RunRecord.Status.RUNNING) {
        boolean inherited = run.getRevision() <= inheritedUpTo;
        started.add(
            new RunDriver(
                run,
                lead,
                lines(Coverage.banks(run)),
                inherited,
                timelines.follow(run, inherited)));
        drivers.put(run.getQuestion().getRun(), started.getLast());
      }
    }
    started.forEach(driver -> driver.join(started));
    List<RunGroup.Member> members = started.stream().map(RunDriver::member).toList();
    List<CompletableFuture<Outcome>> outcomes =
        group.getFirst().getQuestion().getMethod() == Question.Method.SCORE
            ? started.stream().map(driver -> lead.scheduler.fork("score", driver::score)).toList()
            : new RunGroup(members, lead.scheduler).start();
    Streams.forEachPair(
        started.stream(),
        outcomes.stream(),
        (driver, outcome) -> lead.scheduler.start("drive a run", () -> driver.drive(outcome)));
  }

  private Duration driveRuns() {
    for (RunRecord run : lead.history.running()) {
      var _ = driver(run.getQuestion().getRun());
    }
    return LeaderTerm.IDLE;
  }

  private Duration finishCuts() {
    long wakeAt = Long.MAX_VALUE;
    for (SnapshotRecord snapshot : lead.history.kept(SnapshotRecord.State.CUTTING)) {
      long version = snapshot.getVersion();
      var pinned = LedgerCommand.Pinned.newBuilder().setSnapshot(version);
      var abandon = LedgerCommand.Abandon.newBuilder().setSnapshot(version);
      for (String bank : snapshot.getBanksList()) {
        line(bank)
            .flatMap(line -> line.pin(version))
            .ifPresentOrElse(
                pin -> pinned.addPositions(pin.getPosition()).addStamps(pin.getStamp()),
                () -> abandon.addWaitingFor(bank));
      }
      Optional<MemberStop> loss = MemberStop.behind(lines(abandon.getWaitingForList()));
      long deadline = Math.max(snapshot.getDeadline(), lead.settledAt());
      if (abandon.getWaitingForCount() == 0) {
        lead.write(LeaderTerm.command().setPinned(pinned));
      } else if (loss.isPresent()) {
        abandon
            .clearWaitingFor()
            .addAllWaitingFor(loss.get().banks())
            .setReason(loss.get().reason());
        lead.write(LeaderTerm.command().setAbandon(abandon));
      } else if (lead.now() >= deadline) {
        lead.write(LeaderTerm.command().setAbandon(abandon));
      } else {
        wakeAt = Math.min(wakeAt, deadline);
      }
    }
    return lead.until(wakeAt);
  }

  private Duration retireSnapshots() {
    LedgerSettings settings = lead.ledger.settings();
    if (lead.now() < settings.getRetireFrom()) {
      return LeaderTerm.IDLE;
    }
    long retention = settings.getRetentionMillis();
    for (SnapshotRecord snapshot : lead.history.kept(SnapshotRecord.State.READY)) {
      long left = retention - (lead.now() - snapshot.getRequestedAt());
      if (left > 0) {
        return Duration.ofMillis(Math.min(left, LeaderTerm.IDLE.toMillis()));
      }
      if (!lead.ledger.isInUse(snapshot.getVersion())) {
        lead.write(LeaderTerm.command().setRetire(snapshot.getVersion()));
      }
    }
    return LeaderTerm.IDLE;
  }

  private Duration followUp() {
    FollowUps followUps = new FollowUps(lead.ledger, lead.now());
    List<String> away = followUps.away();
    Map<String, Long> back = new TreeMap<>();
    lines.forEach(
        (bank, line) -> line.ableSince(away.contains(bank)).ifPresent(at -> back.put(bank, at)));
    followUps
        .due(unreachable(), back)
        .ifPresent(
            start ->
                lead.write(LeaderTerm.command().setRequestedBy(Ledger.OPERATOR).setStart(start)));
    return LeaderTerm.IDLE;
  }

  private Duration fireSchedule() {
    LedgerSettings settings = lead.ledger.settings();
    if (!settings.hasSchedule()) {
      return LeaderTerm.IDLE;
    }
    LedgerCommand.Fire fire = Nightly.next(settings.getSchedule());
    boolean waits = lead.ledger.members().feeds(fire.getFeedDay()).getLateCount() > 0;
    // A bank that finished during a failover gets the time to tell the new leader.
    long start = waits ? Math.max(fire.getWaitsUntil(), lead.settledAt()) : fire.getDueAt();
    if (settings.getHeld()) {
      // The night is only recorded, once it is too late for it.
      start = Math.max(start, Nightly.deadline(settings.getSchedule(), fire, Long.MAX_VALUE));
    }
    if (lead.now() >= start) {
      lead.write(
          LeaderTerm.command()
              .setFire(new ScheduleConsent(lead.ledger).withLate(fire, lead.now())));
    }
    return lead.until(start);
  }
}
