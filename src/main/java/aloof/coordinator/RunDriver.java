package aloof.coordinator;

import aloof.ledger.History;
import aloof.ledger.RunResult;
import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankTally;
import aloof.proto.LedgerCommand;
import aloof.proto.Phase;
import aloof.proto.Progress;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import aloof.proto.RunTally;
import aloof.proto.SnapshotRecord;
import aloof.solve.consortium.Outcome;
import aloof.solve.consortium.Pacing;
import aloof.solve.consortium.RunGroup;
import aloof.solve.consortium.RunKeeper;
import aloof.solve.consortium.ScoreSolver;
import aloof.solve.protocol.BrokenInvariant;
import aloof.task.Signal;
import aloof.timeline.RunClock;
import aloof.timeline.Stopwatch;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Hosts one run's solver on the leading coordinator, and writes its outcome to the ledger. */
final class RunDriver implements RunKeeper {
  private static final System.Logger LOG = System.getLogger("aloof.coordinator");

  /** With so many unsaved bytes a save is due. Its envelopes cost about 2% of that. */
  private static final long UNSAVED_BYTES = 64 << 10;

  /** A larger tally is saved less often, so that saves alone never make the next one due. */
  private static final long UNSAVED_PER_TALLY_BYTE = 64;

  // A call reaches the socket soon after it is made, so the checks start often and then thin out.
  private static final long FIRST_CHECK_MILLIS = 2;
  private static final long LAST_CHECK_MILLIS = 500;
  private static final Duration CHECK_FOR_A_BANK = Duration.ofMillis(10);

  private final RunRecord run;
  private final long id;
  private final LeaderTerm lead;
  private final RunBanks banks;
  private final RunTally earlier;
  private final Signal traffic;
  private final Stopwatch watch;

  /** An earlier leader began the run, and what it had not saved of its counts is lost. */
  private final boolean inherited;

  private volatile Progress progress;
  private volatile List<RunDriver> group = List.of();

  /** The banks that owed an answer when its time was up. One that ended sooner holds nobody up. */
  private volatile List<String> lastBusy = List.of();

  /** Kept once seen, since the bank's link may break before the run's end is written. */
  private volatile Optional<MemberStop> memberStop = Optional.empty();

  RunDriver(
      RunRecord run,
      LeaderTerm lead,
      Collection<BankSession> lines,
      boolean inherited,
      Stopwatch watch) {
    this.watch = watch;
    this.inherited = inherited;
    this.run = run;
    this.id = run.getQuestion().getRun();
    this.lead = lead;
    traffic = new Signal(lead.scheduler);
    banks = new RunBanks(run, lead, lines, traffic::fire);
    RunTally saved = lead.ledger.saved(id).tally();
    earlier = saved.getBanksCount() > 0 ? saved : run.getTally();
    progress = earlier.getProgress();
    // Starts the count.
    var _ = lead.replicationBytes(id);
  }

  Outcome score() {
    watch.enter(Phase.SEARCHES);
    return new ScoreSolver(run.getQuestion(), run.getRequestedBy(), banks, this, lead.scheduler)
        .solve();
  }

  void join(List<RunDriver> together) {
    group = together;
  }

  /** Until its turn in its group comes, a run waits for the banks that the others wait for. */
  private List<String> busy() {
    return banks.wereCalled()
        ? banks.busy()
        : Stream.concat(Stream.of(this), group.stream())
            .flatMap(each -> each.owing().stream())
            .distinct()
            .sorted()
            .toList();
  }

  private List<String> owing() {
    return banks.isClosed() ? lastBusy : banks.busy();
  }

  RunGroup.Member member() {
    return new RunGroup.Member(run.getQuestion(), banks, this);
  }

  /** Returns when the run has ended or the lead is lost. */
  void drive(CompletableFuture<Outcome> solving) {
    lead.scheduler.start("keep the counts of run " + id, this::keepCounts);
    while (true) {
      CompletableFuture<Void> change = lead.changed.next();
      watch.unready().stream()
          .filter(bank -> banks.line(bank).isReadyFor(run))
          .forEach(watch::ready);
      if (solving.isDone() || stopped()) {
        break;
      }
      lead.scheduler.await(CompletableFuture.anyOf(change, solving), lead.until(run.getDeadline()));
    }
    watch.stop();
    List<String> busy = busy();
    boolean late =
        lead.now() >= run.getDeadline() || lead.history.isGone(run.getQuestion().getSnapshot());
    lastBusy = late ? busy : List.of();
    banks.close();
    while (isOurs()) {
      try {
        conclude(solving, busy);
        return;
      } catch (Unavailable e) {
        lead.scheduler.sleep(LeaderTerm.RETRY);
      }
    }
  }

  /**
   * A round can move megabytes, and a gateway's count is only in its memory. Saving by the bytes
   * bounds what is lost if both ends fail.
   */
  private void keepCounts() {
    long pause = FIRST_CHECK_MILLIS;
    while (!banks.isClosed() && isOurs()) {
      long began = lead.scheduler.nanos();
      CompletableFuture<Void> moved = traffic.next();
      RunTally now = tally();
      long unsaved = bytes(now) - bytes(lead.ledger.saved(id).tally());
      if (unsaved >= UNSAVED_BYTES + UNSAVED_PER_TALLY_BYTE * now.getSerializedSize()) {
        try {
          lead.write(saving(round(), now));
        } catch (Unavailable | Refusal _) {
          lead.scheduler.sleep(LeaderTerm.RETRY);
        }
      }
      lead.scheduler.await(moved, Duration.ofMillis(pause));
      Pacing.rest(lead.scheduler, CHECK_FOR_A_BANK, now.getBanksCount(), began);
      pause = moved.isDone() ? FIRST_CHECK_MILLIS : Math.min(2 * pause, LAST_CHECK_MILLIS);
    }
  }

  private static long bytes(RunTally tally) {
    return RunResult.crossSiteBytes(RunRecord.newBuilder().setTally(tally).build());
  }

  private LedgerCommand.Builder saving(int round, RunTally tally) {
    return LeaderTerm.command()
        .setSave(LedgerCommand.Save.newBuilder().setRun(id).setRound(round).setTally(tally));
  }

  private void conclude(CompletableFuture<Outcome> solving, List<String> busy) {
    if (isStoppedByAMember()) {
      end(Status.INCOMPLETE, memberStop.orElseThrow().reason(), memberStop.orElseThrow().banks());
      return;
    }
    Outcome outcome;
    try {
      outcome = solving.isDone() ? lead.scheduler.join(solving) : new Outcome.Stopped(busy);
    } catch (Refusal e) {
      end(Status.REFUSED, String.valueOf(e.getMessage()), List.of());
      return;
    } catch (CancellationException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "Run " + id + " failed", e);
      end(
          Status.FAILED,
          "A bug has stopped the run: %s. The log of the process that met it has the details."
              .formatted(BrokenInvariant.of(e).getMessage()),
          List.of());
      return;
    }
    switch (outcome) {
      case Outcome.Proposal proposal -> commit(proposal);
      case Outcome.Scored(List<Double> scores) ->
          publish(
              LeaderTerm.command()
                  .setEnd(
                      LedgerCommand.End.newBuilder()
                          .setRun(id)
                          .setStatus(Status.SCORED)
                          .addAllScores(scores)
                          .setTally(lastTally(0, 0))));
      case Outcome.OutOfReach(String reason) ->
          end(
              Status.INCOMPLETE,
              PolicyStop.advised(reason, run, banks.accounts()),
              banks.unreachable());
      case Outcome.Stopped _ ->
          banks
              .policyStop()
              .ifPresentOrElse(
                  stop -> end(stop.status(), stop.reason(), List.of()), () -> endLate(busy));
    }
  }

  private void commit(Outcome.Proposal proposal) {
    var commit =
        LedgerCommand.Commit.newBuilder()
            .setRun(id)
            .setList(Stored.pack(proposal.list()))
            .addAllCertificates(proposal.certificates());
    RunTally tally =
        lastTally(commit.build().getSerializedSize(), commit.getList().getSerializedSize());
    publish(
        LeaderTerm.command()
            .setCommit(
                commit.setTally(RunResult.compared(run, tally, proposal.list(), lead.history))));
  }

  private void publish(LedgerCommand.Builder result) {
    long snapshot = awaitSnapshot();
    if (lead.history.isGone(snapshot)) {
      endLate(List.of());
      return;
    }
    try {
      lead.write(result);
    } catch (Refusal e) {
      if (isStoppedByAMember()) {
        throw new Unavailable("A bank left just before the commit.", e);
      }
      end(Status.FAILED, String.valueOf(e.getMessage()), List.of());
    }
  }

  /** Every bank has pinned the snapshot by now, but the ledger may not have heard yet. */
  private long awaitSnapshot() {
    long snapshot = run.getQuestion().getSnapshot();
    if (!lead.changed.until(
        () -> lead.ledger.snapshot(snapshot).getState() != SnapshotRecord.State.CUTTING,
        LeaderTerm.IDLE)) {
      throw new Unavailable("The snapshot is not in the ledger yet.");
    }
    return snapshot;
  }

  private boolean isStoppedByAMember() {
    Optional<MemberStop> found = banks.memberStop();
    if (found.isPresent()) {
      memberStop = found;
    }
    return memberStop.isPresent();
  }

  private void endLate(List<String> busy) {
    lead.changed.until(() -> banks.unreachable().isEmpty(), lead.until(lead.settledAt()));
    if (isStoppedByAMember()) {
      throw new Unavailable("A bank has left or lost data.");
    }
    List<String> away = banks.unreachable();
    String what =
        lead.now() >= run.getDeadline()
            ? "The deadline passed"
            : "Snapshot " + run.getQuestion().getSnapshot() + " was abandoned";
    if (!away.isEmpty()) {
      end(Status.INCOMPLETE, what + " with " + String.join(", ", away) + " unreachable.", away);
    } else if (!busy.isEmpty()) {
      end(Status.INCOMPLETE, what + " with " + String.join(", ", busy) + " still working.", busy);
    } else {
      end(Status.INCOMPLETE, what + " before a list could be committed.", busy);
    }
  }

  void end(Status status, String reason, List<String> waitingFor) {
    lead.write(
        LeaderTerm.command()
            .setEnd(
                LedgerCommand.End.newBuilder()
                    .setRun(id)
                    .setStatus(status)
                    .setReason(reason)
                    .addAllWaitingFor(waitingFor)
                    .setTally(lastTally(reason.length(), reason.length()))));
  }

  /** The run as it stands now. */
  RunRecord live() {
    return run.toBuilder()
        .setQuestion(History.brief(run.getQuestion()))
        .setEndedAt(lead.now())
        .setTally(tally())
        .addAllWaitingFor(waitingFor())
        .build();
  }

  List<String> waitingFor() {
    List<String> away = banks.unreachable();
    return away.isEmpty() ? busy() : away;
  }

  private RunTally tally() {
    RunTally.Builder tally =
        RunTally.newBuilder()
            .setProgress(progress.toBuilder().clearPhases().addAllPhases(watch.phases()))
            .setBytesAtLeast(inherited || banks.haveDialed())
            .setReplicationBytes(earlier.getReplicationBytes() + lead.replicationBytes(id));
    for (BankTally bank : earlier.getBanksList()) {
      tally.addBanks(
          banks.line(bank.getBank()).tally(id, bank).toBuilder()
              .setAwaitedMillis(watch.aloneMillis(bank.getBank())));
    }
    return tally.build();
  }

  /**
   * The tally for the run's last write. That write and each bank's copy of it have yet to move, so
   * they count by their contents: the tally itself, and so many bytes beside it.
   */
  private RunTally lastTally(long toCoordinator, long toBank) {
    lead.closeReplication(id);
    earlier.getBanksList().forEach(bank -> banks.line(bank.getBank()).closeCount(id));
    RunTally counted = tally();
    long own = counted.getSerializedSize();
    RunTally.Builder tally = counted.toBuilder();
    for (BankTally.Builder bank : tally.getBanksBuilderList()) {
      bank.setBytesReceived(bank.getBytesReceived() + own + toBank);
    }
    return tally
        .setReplicationBytes(
            counted.getReplicationBytes() + lead.replicateLast(own + toCoordinator))
        .build();
  }

  private boolean isOurs() {
    return lead.holds() && lead.history.isRunning(id);
  }

  @Override
  public void save(int round) {
    // Until then a later leader could get another pin, from a bank that was restored meanwhile.
    awaitSnapshot();
    var save = saving(round, tally());
    // Only counts would be lost with this write, so the next round need not wait for it.
    var _ = lead.scheduler.fork("save counts", () -> lead.write(save));
  }

  @Override
  public int round() {
    return lead.ledger.saved(id).round();
  }

  @Override
  public long copies() {
    return progress.getCopies();
  }

  @Override
  public long logged(String bank) {
    return tally().getBanksList().stream()
        .filter(counted -> counted.getBank().equals(bank))
        .mapToLong(BankTally::getDisclosedRecords)
        .sum();
  }

  @Override
  public Optional<Precedent> precedent() {
    return Precedents.find(run, lead.history);
  }

  @Override
  public Optional<Precedent> asFull(long recordsInWindow) {
    return Precedents.asFull(run, lead.history, recordsInWindow);
  }

  @Override
  public RunClock clock() {
    return watch;
  }

  @Override
  public void report(Progress latest) {
    progress = latest;
    for (RunDriver other : group) {
      if (!other.banks.wereCalled()) {
        other.watch.awaits(latest.getAwaitedList());
      }
    }
  }

  @Override
  public boolean stopped() {
    return banks.isClosed()
        || !isOurs()
        || banks.policyStop().isPresent()
        || memberStop.isPresent()
        || (banks.mayHaveMemberStop() && isStoppedByAMember())
        || lead.now() >= run.getDeadline()
        || lead.history.isGone(run.getQuestion().getSnapshot());
  }
}
