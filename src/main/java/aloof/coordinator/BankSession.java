package aloof.coordinator;

import aloof.ledger.Records;
import aloof.link.LinkMeter;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankFault;
import aloof.proto.BankReply;
import aloof.proto.BankRequest;
import aloof.proto.BankSpending;
import aloof.proto.BankTally;
import aloof.proto.FromBank;
import aloof.proto.HistoryPage;
import aloof.proto.Invariant;
import aloof.proto.LeaderReply;
import aloof.proto.LinkHello;
import aloof.proto.PositionMark;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.Seating;
import aloof.proto.SignedNotes;
import aloof.proto.SnapshotRecord;
import aloof.proto.SyncReply;
import aloof.proto.SyncRequest;
import aloof.proto.Timeline;
import aloof.proto.Times;
import aloof.proto.ToBank;
import aloof.rpc.Link;
import aloof.rpc.OpenCalls;
import aloof.solve.protocol.BrokenInvariant;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's dealings with one bank, over whichever link its gateway has open: it feeds the bank
 * the ledger's history, has it pin snapshots, and carries the solver's calls.
 */
final class BankSession {
  /** After a bank's name, when it refuses work that it had taken on, as for want of memory. */
  private static final String REFUSED = " refused the request; its gateway's log says why.";

  private static final System.Logger LOG = System.getLogger("aloof.coordinator");
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MAX_TIMES_BYTES = 8 << 10;
  private static final Duration PROGRESS_WAIT = Duration.ofSeconds(10);

  private static final Duration ASK_ABLE_EVERY = Duration.ofSeconds(5);

  /** How long scores may take a snapshot that a keep rule would cut shorter by now. */
  private static final Duration KEEP_RULE_LAG = Duration.ofMinutes(10);

  private final String bank;
  private final LeaderTerm lead;
  final LinkMeter meter = LinkMeter.atCoordinator();
  final Fence fence;

  /** Whether a night's final lists wait for this bank. */
  private volatile boolean awaited;

  // Guarded by this.
  private final Map<Long, PositionMark> pins = new TreeMap<>();
  private final Map<Long, RunAccount> accounts = new TreeMap<>();
  private @Nullable Session session;

  /** One link from a gateway. */
  static final class Session {
    final Link<ToBank> link;
    final OpenCalls<FromBank> calls;
    final LinkHello hello;
    final ProgressKeeper progress;
    private final LinkMeter meter;

    /** What the bank's copy of the history is known to hold. */
    volatile long revision;

    /** The history's revision at the welcome. */
    private long welcomed;

    volatile @Nullable BrokenInvariant broken;

    /** Whether the bank has answered a page, and so named the forgotten snapshots that it keeps. */
    private boolean synced;

    /** While the bank is awaited: since when it says that it can answer, or 0. */
    private volatile long ableSince;

    /** Before this time it isn't asked that again. */
    private long askAbleAt;

    /** The ready snapshots of which the ledger knows whether this link's bank holds them. */
    private final Set<Long> pinsChecked = ConcurrentHashMap.newKeySet();

    Session(Link<ToBank> link, LinkHello hello, LinkMeter meter, LeaderTerm lead) {
      this.meter = meter;
      askAbleAt = lead.scheduler.nanos();
      this.calls = new OpenCalls<>(lead.scheduler);
      this.progress = new ProgressKeeper(link.peer().bank(), link, hello, lead);
      this.link = link;
      this.hello = hello;
      this.revision = hello.getRevision();
    }

    boolean isOpen() {
      return !link.closed().isDone();
    }

    CompletableFuture<FromBank> call(ToBank.Builder request) {
      return calls.make(
          call -> {
            ToBank message = BrokenInvariant.checkSize(request.setCall(call).build());
            meter.note(message);
            link.send(message);
          });
    }
  }

  BankSession(String bank, LeaderTerm lead) {
    this.bank = bank;
    this.lead = lead;
    meter.follow(lead.history);
    fence = new Fence(bank, lead);
  }

  String bank() {
    return bank;
  }

  /**
   * Makes this link the bank's, unless a gateway of the same copy and a later term holds one.
   *
   * @param judged the holder that the fence has weighed it against
   * @param ownNotes the bank's revocations, which it may have lost
   */
  boolean adopt(Session next, @Nullable Session judged, SignedNotes ownNotes) {
    Session old;
    synchronized (this) {
      old = open();
      if (old != null
          && (!old.equals(judged)
              || (old.hello.getIncarnation() == next.hello.getIncarnation()
                  && old.hello.getTerm() > next.hello.getTerm()))) {
        return false;
      }
      meter.follow(lead.history);
      meter.count(next.link);
      next.welcomed = lead.history.revision();
      next.link.send(
          ToBank.newBuilder()
              .setWelcome(next.progress.welcome())
              .setOwnNotes(ownNotes)
              .setSpent(lead.ledger.spendings().of(bank))
              .setRevision(next.welcomed)
              .build());
      session = next;
    }
    if (old != null) {
      old.link.close();
    }
    LOG.log(Level.INFO, bank + " is linked through " + next.link.peer().name());
    lead.scheduler.start("feed " + bank, () -> feed(next));
    lead.scheduler.start("keep the progress of " + bank, next.progress::keep);
    lead.scheduler.start("watch " + bank, () -> watch(next));
    lead.changed.fire();
    return true;
  }

  private void watch(Session watched) {
    lead.scheduler.join(watched.link.closed());
    // Starts the time for which the live copy has been away.
    var _ = open();
    LOG.log(Level.INFO, "The link of " + bank + " ended: " + watched.link.closeReason());
    watched.calls.fail(bank + " is unreachable.");
    lead.changed.fire();
  }

  private void feed(Session fed) {
    Seating told = Seating.getDefaultInstance();
    while (fed.isOpen() && lead.holds()) {
      try {
        if (!lead.seating().equals(told)) {
          told = lead.seating();
          fed.link.send(ToBank.newBuilder().setCoordinators(told).build());
        }
        feedOnce(fed);
        fed.broken = null;
      } catch (CancellationException e) {
        throw e;
      } catch (RuntimeException e) {
        if (BrokenInvariant.isBug(e) && fed.broken == null) {
          LOG.log(Level.ERROR, "Failed to bring " + bank + " up to date", e);
          fed.broken = BrokenInvariant.of(e);
          lead.changed.fire();
        }
        lead.scheduler.sleep(LeaderTerm.RETRY);
      }
    }
    fed.link.close();
  }

  private void feedOnce(Session fed) {
    CompletableFuture<Void> change = lead.changed.next();
    HistoryPage page = lead.history.page(bank, fed.revision, PAGE_BYTES);
    List<Long> unpinned = isWhole(fed) ? unpinned() : List.of();
    Map<Long, PositionMark> ready = HeldSnapshots.pins(bank, fed.pinsChecked, lead);
    boolean asksAble = awaited && lead.scheduler.nanos() - fed.askAbleAt >= 0;
    boolean news =
        page.getRevision() != page.getAfter()
            || !unpinned.isEmpty()
            || !ready.isEmpty()
            || (!fed.synced && lead.history.status().getGapsCount() > 0);
    if (!fed.progress.isChecked() || !(news || asksAble)) {
      // It has heard how its last runs ended. Its next hello is told that it has left.
      if (!lead.ledger.members().names().contains(bank) && !isInARun()) {
        fed.link.close();
      } else {
        lead.scheduler.await(change, awaited ? ASK_ABLE_EVERY : LeaderTerm.IDLE);
      }
      return;
    }
    meter.follow(lead.history);
    var sync =
        SyncRequest.newBuilder()
            .setPage(
                page.toBuilder()
                    .setAuthor(lead.ledger.authorOf(page.getRevision()))
                    .setBehind(fed.progress.isBehind()))
            .addAllPin(unpinned)
            .putAllReady(ready)
            .setAsksAble(asksAble)
            .addAllDoubted(lead.history.readyInBackup(bank));
    SyncReply reply =
        answer(
                fed.call(ToBank.newBuilder().setSync(sync).setNow(lead.now())),
                FromBank.KindCase.SYNCED)
            .getSynced();
    // The bank reports before it answers. No snapshot may hold a load that the ledger hasn't heard
    // of.
    if (unpinned.isEmpty() || lead.changed.until(fed.progress.caughtUp(), PROGRESS_WAIT)) {
      notePins(unpinned, reply.getPinsList());
    }
    for (long version : reply.getRetiredList()) {
      if (sync.getDoubtedList().contains(version) && !lead.ledger.isInUse(version)) {
        lead.write(LeaderTerm.command().setRetire(version));
      }
    }
    HeldSnapshots.note(bank, ready.keySet(), reply, lead);
    fed.synced = true;
    if (!ready.isEmpty()) {
      fed.pinsChecked.removeIf(lead.history::isGone);
      fed.pinsChecked.addAll(ready.keySet());
    }
    if (asksAble) {
      fed.askAbleAt = lead.scheduler.nanos() + ASK_ABLE_EVERY.toNanos();
      if (!reply.getAble() || fed.ableSince == 0) {
        fed.ableSince = reply.getAble() ? lead.now() : 0;
      }
    }
    fed.revision = reply.getRevision();
    lead.changed.fire();
  }

  /**
   * Since when an awaited bank can answer, if it can. A link doesn't show that, since its gateways
   * may run while too many of its nodes are off.
   */
  OptionalLong ableSince(boolean isAwaited) {
    Session open = open();
    if (awaited != isAwaited) {
      awaited = isAwaited;
      if (open != null) {
        open.ableSince = 0;
      }
      lead.changed.fire();
    }
    long since = open != null && isAwaited ? open.ableSince : 0;
    return since == 0 ? OptionalLong.empty() : OptionalLong.of(since);
  }

  /** The bug that keeps the bank from hearing of runs or pinning their snapshots, if any. */
  Optional<BrokenInvariant> broken() {
    return Optional.ofNullable(open()).map(open -> open.broken);
  }

  /** In version order, which keeps a later snapshot from holding an earlier position. */
  private synchronized List<Long> unpinned() {
    List<Long> cutting =
        lead.history.kept(SnapshotRecord.State.CUTTING).stream()
            .filter(snapshot -> snapshot.getBanksList().contains(bank))
            .map(SnapshotRecord::getVersion)
            .toList();
    pins.keySet().retainAll(cutting);
    return cutting.stream().filter(version -> !pins.containsKey(version)).toList();
  }

  private synchronized void notePins(List<Long> versions, List<PositionMark> positions) {
    for (int i = 0; i < Math.min(versions.size(), positions.size()); i++) {
      pins.put(versions.get(i), positions.get(i));
    }
  }

  /** The position that the bank has pinned for a snapshot that is still being cut. */
  synchronized Optional<PositionMark> pin(long snapshot) {
    return Optional.ofNullable(pins.get(snapshot));
  }

  /** Where the bank has pinned a snapshot, cut or not. */
  private Optional<PositionMark> pinned(long version) {
    // In this order, since the pin is forgotten only after the ledger has it.
    Optional<PositionMark> cutting = pin(version);
    SnapshotRecord snapshot = lead.ledger.snapshot(version);
    return snapshot.getState() == SnapshotRecord.State.READY
        ? Optional.of(Records.pin(snapshot, bank))
        : cutting;
  }

  private boolean isWhole(Session checked) {
    return checked.progress.isChecked() && checked.progress.obstacle().isEmpty();
  }

  /**
   * Why the bank is behind, if its present link has shown that. It may have been restored since an
   * earlier one.
   */
  Optional<String> behind() {
    Session open = open();
    return open != null && open.progress.isChecked() ? open.progress.obstacle() : Optional.empty();
  }

  /** A bank that hears this releases its snapshots, so a deposed leader must not say it. */
  boolean hasLeft() {
    BooleanSupplier left = () -> lead.ledger.members().find(bank).orElseThrow().getLeft();
    if (left.getAsBoolean()) {
      lead.catchUp();
    }
    return left.getAsBoolean();
  }

  private boolean isInARun() {
    return lead.history.running().stream().anyMatch(run -> Records.covers(run, bank));
  }

  synchronized @Nullable Session open() {
    if (session != null && !session.isOpen()) {
      fence.noteUnlinked(session.hello);
      session = null;
    }
    return session;
  }

  boolean isLinked() {
    return open() != null;
  }

  /**
   * A copy that has waited refuses its staff until it has the history that it was welcomed with.
   */
  synchronized boolean isStillClosed() {
    Session open = open();
    return open != null && open.hello.getWaiting() && open.revision < open.welcomed;
  }

  /** Until its report, a restored ledger can't tell whether the bank is behind. */
  boolean isUnjudged() {
    Session open = open();
    return open != null
        && open.progress.welcome().getIncarnations().hasAwaited()
        && !open.progress.isChecked();
  }

  /** Whether the bank is linked and its copy of the history lacks this revision. */
  boolean lags(long revision) {
    Session open = open();
    return open != null && open.revision < revision;
  }

  /**
   * Whether a ready snapshot holds all that the bank has acknowledged. It acknowledges a change
   * only after its report. Only a link from before the cut shows that it was not put back since.
   */
  boolean isStill(SnapshotRecord snapshot) {
    Session open = open();
    if (open == null || open.welcomed >= snapshot.getRevision() || !isWhole(open)) {
      return false;
    }
    long pinned = Records.pin(snapshot, bank).getPosition();
    long reported = open.progress.heardPosition();
    // A keep rule's expiry comes with each pin, and no report names it.
    return reported == pinned
        || (reported < pinned && lead.now() - snapshot.getRequestedAt() < KEEP_RULE_LAG.toMillis());
  }

  /** Whether the bank is linked and whole, knows of the run and has pinned its snapshot. */
  boolean isReadyFor(RunRecord run) {
    long version = run.getQuestion().getSnapshot();
    Session open = open();
    return open != null
        && open.revision >= run.getRevision()
        && isWhole(open)
        && pinned(version).isPresent();
  }

  /** Blocks until the bank has answered, the link breaks or {@code over} completes. */
  BankReply solve(BankRequest request, CompletableFuture<?> over) {
    Session open = open();
    long snapshot = request.getQuestion().getSnapshot();
    PositionMark pin = pinned(snapshot).orElse(null);
    if (open == null || !isWhole(open) || pin == null) {
      throw new Unavailable(bank + " is unreachable.");
    }
    var message = ToBank.newBuilder().setSolve(request).setPin(pin).setNow(lead.now());
    long after = request.getQuestion().getWindow().getAfter();
    if (after != 0) {
      Optional.of(lead.ledger.snapshot(after))
          .filter(earlier -> Records.covers(earlier, bank))
          .ifPresent(earlier -> message.setAfterPin(Records.pin(earlier, bank)));
    }
    CompletableFuture<FromBank> call = open.call(message);
    lead.scheduler.join(CompletableFuture.anyOf(call, over));
    if (!call.isDone()) {
      throw new Unavailable("The run has stopped.");
    }
    BankFault fault = lead.scheduler.join(call).getFault();
    if (fault == BankFault.SNAPSHOT_GONE || fault == BankFault.AFTER_GONE) {
      open.pinsChecked.clear();
      throw new Refusal(
          "%s no longer has snapshot %d: it lost data, was restored from a backup, or released it when it was removed."
              .formatted(bank, fault == BankFault.AFTER_GONE ? after : snapshot));
    }
    return answer(call, FromBank.KindCase.SOLVED).getSolved();
  }

  /** Blocks until the bank has gathered its times of a run that has ended, or the link breaks. */
  Times times(RunRecord ended, Timeline asked) {
    // A bank takes the coordinators' time from the call, so it must have answered a moment ago.
    lead.changed.until(() -> !lags(ended.getRevision()), PROGRESS_WAIT);
    Session open = open();
    if (open == null || open.revision < ended.getRevision()) {
      throw new Unavailable(bank + " is unreachable.");
    }
    Times times =
        answer(
                open.call(ToBank.newBuilder().setTimeline(asked).setNow(lead.now())),
                FromBank.KindCase.TIMES)
            .getTimes();
    return times.getSerializedSize() <= MAX_TIMES_BYTES ? times : Times.getDefaultInstance();
  }

  private FromBank answer(CompletableFuture<FromBank> call, FromBank.KindCase expected) {
    FromBank answer = lead.scheduler.join(call);
    if (answer.getKindCase() == expected) {
      return answer;
    }
    if (!answer.hasFault()) {
      throw BrokenInvariant.at(
          bank, answer.hasBroken() ? answer.getBroken() : Invariant.ANSWER_MISMATCHED);
    }
    if (answer.getFault() == BankFault.MISFITS) {
      throw new Refusal(
          bank
              + " has records that don't fit the snapshot's schema. At that bank, aloof schema --bank says how many to load again.");
    }
    if (answer.getFault() == BankFault.SCHEMA_NOT_AGREED) {
      throw new Refusal(
          bank
              + " has not agreed to the snapshot's schema since it last joined, or has lost its agreement with its data. Its auditors agree to the one in force with aloof schema --agree.");
    }
    if (answer.getFault() == BankFault.BANK_REFUSED) {
      throw new Refusal(bank + REFUSED);
    }
    throw new Unavailable(bank + " can't answer now.");
  }

  /** Returns when the ledger has it. */
  LeaderReply record(BankSpending spent) {
    lead.write(LeaderTerm.command().setRequestedBy(bank).setSpent(spent));
    return LeaderReply.getDefaultInstance();
  }

  synchronized void noteAccounts(List<RunAccount> reported) {
    accounts.keySet().removeIf(run -> !lead.history.isRunning(run));
    for (RunAccount account : reported) {
      RunAccount before = account(account.getRun());
      accounts.merge(account.getRun(), account, BankSession::larger);
      if (PolicyStop.differ(before, account(account.getRun()))) {
        lead.policyChanges.incrementAndGet();
      }
    }
  }

  synchronized RunAccount account(long run) {
    return accounts.getOrDefault(run, RunAccount.getDefaultInstance());
  }

  /** Counts only rise, but replies overtake each other and a new gateway starts from nothing. */
  private static RunAccount larger(RunAccount a, RunAccount b) {
    return a.toBuilder()
        .mergeFrom(b)
        .setDisclosedRecords(Math.max(a.getDisclosedRecords(), b.getDisclosedRecords()))
        .setNewRecords(Math.max(a.getNewRecords(), b.getNewRecords()))
        .setSharedRecords(Math.max(a.getSharedRecords(), b.getSharedRecords()))
        .setBytesSent(Math.max(a.getBytesSent(), b.getBytesSent()))
        .setBytesReceived(Math.max(a.getBytesReceived(), b.getBytesReceived()))
        .build();
  }

  /** Fixes the run's share of the link for its last write. */
  void closeCount(long run) {
    meter.follow(lead.history);
    meter.close(run);
  }

  /**
   * Both ends count the same bytes, and each forgets some when it fails over. The larger count is
   * the truer one.
   *
   * @param earlier what former leaders had saved
   */
  synchronized BankTally tally(long run, BankTally earlier) {
    meter.follow(lead.history);
    LinkMeter.Bytes here = meter.during(run);
    RunAccount counted =
        RunAccount.newBuilder()
            .setDisclosedRecords(earlier.getDisclosedRecords())
            .setNewRecords(earlier.getNewRecords())
            .setSharedRecords(earlier.getSharedRecords())
            .setBytesSent(earlier.getBytesSent() + here.sent())
            .setBytesReceived(earlier.getBytesReceived() + here.received())
            .build();
    RunAccount best = larger(counted, accounts.getOrDefault(run, counted));
    BankTally.Builder tally = BankTally.newBuilder();
    if (best.hasFromAllowance() || earlier.hasFromAllowance()) {
      tally.setFromAllowance(Math.max(best.getFromAllowance(), earlier.getFromAllowance()));
    }
    return tally
        .setBank(bank)
        .setDisclosedRecords(best.getDisclosedRecords())
        .setNewRecords(best.getNewRecords())
        .setSharedRecords(best.getSharedRecords())
        .setBytesSent(best.getBytesSent())
        .setBytesReceived(best.getBytesReceived())
        .build();
  }
}
