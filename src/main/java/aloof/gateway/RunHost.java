package aloof.gateway;

import aloof.gateway.privacy.Privacy;
import aloof.ledger.ForgottenSnapshots;
import aloof.ledger.History;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankFault;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.BankSpending;
import aloof.proto.Invariant;
import aloof.proto.PositionMark;
import aloof.proto.Question;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.SnapshotRecord;
import aloof.proto.SyncReply;
import aloof.proto.SyncRequest;
import aloof.proto.ToBank;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.solve.bank.BankScorer;
import aloof.solve.bank.BankSolver;
import aloof.solve.protocol.BrokenInvariant;
import aloof.solve.shard.Holdings;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankSchemas;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.common.collect.Sets;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Does at a bank what the coordinator asks, and cleans up after runs and snapshots that ended. */
final class RunHost {
  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TIDY_INTERVAL = Duration.ofSeconds(5);

  private final ReplicatedLog log;
  private final HistoryCopy copy;
  private final History history;
  private final Bank bank;
  private final BankSolver solver;
  private final BankScorer scorer;
  private final RecordScorer scores;
  private final SchemaKeeper schemas;
  private final Privacy privacy;
  private final Signal changed;
  private final Scheduler scheduler;
  private volatile long overUpTo;

  /** The runs for which the solver may hold something. Guarded by this. */
  private final Set<Long> held = new TreeSet<>();

  /**
   * When each running run was first asked about here, in nanoseconds. Its deadline is by the
   * coordinators' clock, and can't be compared with this machine's.
   */
  private final Map<Long, Long> firstAskedAt = new ConcurrentHashMap<>();

  /**
   * Those that have met a bug. Its report may be lost with the link, and their state is in doubt.
   */
  private final Map<Long, Invariant> broken = new ConcurrentHashMap<>();

  RunHost(
      ReplicatedLog log,
      HistoryCopy copy,
      Bank bank,
      BankSolver solver,
      BankScorer scorer,
      RecordScorer scores,
      SchemaKeeper schemas,
      Privacy privacy,
      Signal changed,
      Scheduler scheduler) {
    this.log = log;
    this.copy = copy;
    this.history = copy.history();
    this.bank = bank;
    this.solver = solver;
    this.scorer = scorer;
    this.scores = scores;
    this.schemas = schemas;
    this.privacy = privacy;
    this.changed = changed;
    this.scheduler = scheduler;
  }

  /**
   * Answers one request. It blocks for as long as the work takes.
   *
   * @param report tells the coordinator how far the bank has got
   * @param ledger returns when the ledger has what the bank is about to spend
   */
  void answer(ToBank message, Egress egress, Runnable report, Consumer<BankSpending> ledger) {
    privacy.hearClock(message.getNow());
    long call = message.getCall();
    try {
      if (message.hasSync()) {
        SyncReply reply = sync(message.getSync());
        report.run();
        egress.synced(call, reply);
      } else {
        solve(message, egress, ledger);
      }
    } catch (CancellationException e) {
      egress.fault(call, BankFault.BANK_UNAVAILABLE);
    } catch (Refusal e) {
      LOG.log(Level.WARNING, "Refused the coordinator's request: " + e.getMessage());
      egress.fault(
          call,
          Holdings.MISFITS.equals(e.getMessage()) ? BankFault.MISFITS : BankFault.BANK_REFUSED);
    } catch (Unavailable e) {
      LOG.log(Level.INFO, "Could not answer the coordinator yet: " + e.getMessage());
      egress.fault(call, BankFault.BANK_UNAVAILABLE);
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "Failed to answer the coordinator", e);
      if (BrokenInvariant.isBug(e)) {
        Invariant invariant = BrokenInvariant.of(e).invariant();
        noteBroken(message.getSolve().getQuestion().getRun(), invariant);
        egress.broken(call, invariant);
      } else {
        egress.fault(call, BankFault.BANK_UNAVAILABLE);
      }
    }
  }

  private synchronized void noteBroken(long run, Invariant invariant) {
    if (held.contains(run)) {
      broken.putIfAbsent(run, invariant);
    }
  }

  /**
   * Drops the history of coordinators that the bank met between their loss and their restore. Not
   * after a run, since its list, verdicts and disclosures would pass for those of a restored one.
   */
  void forgetLedger(long ledgerId) {
    if (history.ledgerId() == ledgerId && !history.hasUsedSnapshot()) {
      // First, since nothing would release them afterwards.
      bank.pinned().forEach(bank::retire);
      log.submit(copy, FeatureLevel.SIXTH, HistoryCopy.forget(ledgerId), WRITE_TIMEOUT);
    }
  }

  private SyncReply sync(SyncRequest request) {
    // The copy and the pins are written side by side, since every run waits for both.
    var copied =
        scheduler.fork(
            "copy history",
            () ->
                log.submit(
                    copy,
                    FeatureLevel.SIXTH,
                    HistoryCopy.command(request.getPage()),
                    WRITE_TIMEOUT));
    SyncReply.Builder reply = SyncReply.newBuilder();
    for (long version : request.getPinList()) {
      Optional<SnapshotRecord> snapshot =
          request.getPage().getSnapshotsList().stream()
              .filter(record -> record.getVersion() == version)
              .findFirst()
              .or(() -> history.snapshot(version));
      if (snapshot.isEmpty()) {
        break; // A later page brings its time, and asks for the pin again.
      }
      if (bank.head().getRestoring()) {
        throw new Unavailable("It is being restored, and holds none of the bank's records yet.");
      }
      reply.addPins(bank.mark(pin(snapshot.get())));
    }
    scheduler.join(copied);
    request.getDoubtedList().stream().filter(history::isGone).forEach(reply::addRetired);
    reply.addAllLacked(lacked(request.getReadyMap()));
    reply.addAllForgotten(ForgottenSnapshots.keptIn(history));
    // A bank without room for loads is not ready, but it can answer.
    reply.setAble(request.getAsksAble() && bank.health().getFewestCopies() > 0);
    return reply.setRevision(history.wantsAfter()).build();
  }

  /**
   * A restore drops the pins of snapshots that other banks have yet to cut, and none is pinned
   * twice. A new leader asks again, and a refusal would hold up all later snapshots. So the bank
   * names the next position that it has, and a run on this snapshot finds it gone.
   */
  private long pin(SnapshotRecord snapshot) {
    try {
      return bank.pin(snapshot.getVersion(), snapshot.getRequestedAt());
    } catch (Refusal e) {
      if (isOver(snapshot.getVersion())) {
        throw e;
      }
      return bank.pinned().stream()
          .filter(later -> later > snapshot.getVersion())
          .mapToLong(bank::position)
          .min()
          .orElse(bank.head().getPosition());
    }
  }

  private List<Long> lacked(Map<Long, PositionMark> ready) {
    // Asking for a pin that is missing takes a round of the log.
    Set<Long> kept = Sets.filter(Set.copyOf(bank.pinned()), version -> !isOver(version));
    return ready.entrySet().stream()
        .filter(pin -> !kept.contains(pin.getKey()) || !hasPinned(pin.getKey(), pin.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void solve(ToBank message, Egress egress, Consumer<BankSpending> ledger) {
    long call = message.getCall();
    BankRequest request = message.getSolve();
    Question question = request.getQuestion();
    Optional<RunRecord> registered = registered(question);
    if (registered.isEmpty()) {
      LOG.log(
          Level.INFO, "Run " + question.getRun() + " is unknown here, ended, overdue or declined.");
      egress.fault(call, BankFault.RUN_NOT_REGISTERED);
      return;
    }
    if (!hasPinned(question.getSnapshot(), message.getPin())) {
      egress.fault(call, BankFault.SNAPSHOT_GONE);
      return;
    }
    if (message.hasAfterPin()
        && !hasPinned(question.getWindow().getAfter(), message.getAfterPin())) {
      egress.fault(call, BankFault.AFTER_GONE);
      return;
    }
    if (!schemas.isAgreed(question.getSnapshot())) {
      egress.fault(call, BankFault.SCHEMA_NOT_AGREED);
      return;
    }
    if (BankSchemas.hasLostPseudonyms(bank.head()) && bank.head().getNewestBegun() > 0) {
      throw new Refusal(
          "It took a load without its pseudonyms. Empty its machines again, and restore it or run aloof pseudonyms --on.");
    }
    Invariant earlier = broken.get(question.getRun());
    if (earlier != null) {
      egress.broken(call, earlier);
      return;
    }
    BankReply reply;
    hold(question.getRun());
    try {
      RunRecord run = registered.get();
      Question.Builder atHome = privacy.admission().question(run).toBuilder().clearAfterPosition();
      if (message.hasAfterPin()) {
        atHome.setAfterPosition(message.getAfterPin().getPosition());
      }
      BankRequest whole = request.toBuilder().setQuestion(atHome).build();
      reply =
          question.getMethod() == Question.Method.SCORE
              ? scorer.handle(whole, scores.subjects(run))
              : solver.handle(whole, Duration.ofMillis(run.getDeadline() - run.getRequestedAt()));
    } finally {
      // If the run was forgotten meanwhile, this call may have brought its state back.
      hold(question.getRun());
    }
    if (reply.hasIdentify()) {
      privacy.limits().identify(question.getRun(), reply.getIdentify().getIdsList());
    }
    privacy.limits().beforeSending(question.getRun(), reply, ledger);
    // Logging a disclosure shows a stalled gateway that it was replaced. Its successor may be
    // sending a batch of its own.
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This member no longer leads the bank.");
    }
    if (registered(question).isPresent()) {
      egress.solved(call, reply, solver.sealedValues(request, reply));
    } else {
      egress.fault(call, BankFault.RUN_NOT_REGISTERED);
    }
  }

  /** After a loss, the bank may have no pin for a snapshot, or one from another history. */
  private boolean hasPinned(long snapshot, PositionMark expected) {
    PositionMark own;
    try {
      own = bank.mark(bank.position(snapshot));
    } catch (Refusal _) {
      return false;
    }
    return own.getPosition() == expected.getPosition()
        && (own.getStamp() == 0
            || expected.getStamp() == 0
            || own.getStamp() == expected.getStamp());
  }

  /** The open run whose question this is in brief, if the bank takes part in it. */
  private Optional<RunRecord> registered(Question brief) {
    return history
        .run(brief.getRun())
        .filter(this::isOpen)
        .filter(run -> History.brief(run.getQuestion()).equals(brief))
        .filter(run -> privacy.admission().judge(run) == RunAccount.Rule.ADMITTED);
  }

  private boolean isOpen(RunRecord run) {
    if (run.getStatus() != RunRecord.Status.RUNNING) {
      return false;
    }
    long now = scheduler.nanos();
    long since = firstAskedAt.computeIfAbsent(run.getQuestion().getRun(), _ -> now);
    return Duration.ofNanos(now - since).minus(Privacy.OVERDUE).toMillis()
        < run.getDeadline() - run.getRequestedAt();
  }

  private synchronized void hold(long run) {
    held.add(run);
  }

  private synchronized List<Long> takeEnded() {
    List<Long> ended =
        held.stream().filter(run -> history.run(run).filter(this::isOpen).isEmpty()).toList();
    ended.forEach(held::remove);
    ended.forEach(broken::remove);
    firstAskedAt.keySet().removeIf(run -> !history.isRunning(run));
    return ended;
  }

  /** A bank that has left won't hear of retirements, so it releases its snapshots at once. */
  private boolean isOver(long snapshot) {
    return history.isGone(snapshot) || snapshot <= overUpTo;
  }

  /**
   * @param unchecked whether an older ledger may have forgotten the bank's return. The snapshots
   *     then stay, since no release can be taken back
   */
  void leave(boolean unchecked) {
    if (!unchecked) {
      overUpTo = bank.pinned().stream().reduce(0L, Math::max);
    }
    privacy.noteLeft();
    changed.fire();
  }

  /** Runs on every member, because one that led earlier may still hold a run's state. */
  void tidyForever() {
    while (true) {
      CompletableFuture<Void> change = changed.next();
      for (long run : takeEnded()) {
        scheduler.start(
            "forget run",
            () -> {
              solver.forget(run);
              scorer.forget(run);
            });
      }
      if (log.leaderTerm() != 0) {
        try {
          bank.pinned().stream().filter(this::isOver).forEach(bank::retire);
        } catch (Unavailable e) {
          LOG.log(Level.INFO, "Could not release a snapshot yet: " + e.getMessage());
        }
      }
      scheduler.await(change, TIDY_INTERVAL);
    }
  }
}
