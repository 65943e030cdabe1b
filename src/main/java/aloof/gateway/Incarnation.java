package aloof.gateway;

import aloof.ledger.Stored;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankReport;
import aloof.proto.CatalogHead;
import aloof.proto.IncarnationState;
import aloof.proto.LinkHello;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import aloof.raft.ratis.BackupService;
import aloof.rpc.Caller;
import aloof.rpc.CopyId;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.storage.catalog.Bank;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Catalog;
import aloof.task.Scheduler;
import com.google.protobuf.ByteString;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Which copy of its bank this Raft group is, and whether that copy may answer the bank's staff. It
 * may not after a restore, until the ledger has given back what the backup lacks, nor while another
 * copy is the live one. That is replicated, so it holds after a restart without a link.
 */
public final class Incarnation implements StateMachine {
  /**
   * How long a linked gateway has to confirm its lead when a twin dials in. It outlasts the silence
   * that ends a link, so a slow gateway is never taken for a stalled one.
   */
  public static final Duration CONFIRM_WAIT = Duration.ofSeconds(6);

  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  /** The only command that a backup key may send begins a restore. */
  private static final List<Method<?, ?>> OF_BACKUPS =
      List.of(BackupService.SAVE, BackupService.READ, BackupService.DONE, BankCalls.COMMAND);

  private final String bank;
  private final CopyId copy;
  private final boolean founder;
  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private volatile IncarnationState state = IncarnationState.getDefaultInstance();

  /**
   * Registers itself with the log.
   *
   * @param founder whether this member's data folder is one that setup made
   */
  public Incarnation(
      String bank, CopyId copy, boolean founder, ReplicatedLog log, Scheduler scheduler) {
    this.bank = bank;
    this.copy = copy;
    this.founder = founder;
    this.log = log;
    this.scheduler = scheduler;
    log.register(this);
  }

  /** What was said before the last restore was said of another copy. */
  IncarnationState current() {
    IncarnationState told = state;
    long restore = log.lastRestore();
    return told.getRestore() == restore
        ? told
        : IncarnationState.newBuilder().setVersion(told.getVersion()).setRestore(restore).build();
  }

  /** Whether a hello from the one state says who the other is. */
  static boolean isSame(IncarnationState one, IncarnationState other) {
    return one.getRestore() == other.getRestore()
        && one.getRenamed() == other.getRenamed()
        && one.getShutOut() == other.getShutOut();
  }

  /** The part of a hello that says which copy this is. */
  LinkHello.Builder introduce(IncarnationState self, Bank bank) {
    long made = self.getRestore() != 0 ? self.getRestore() : bank.found().getOrigin() | 1;
    LinkHello.Builder hello =
        LinkHello.newBuilder()
            .setIncarnation(self.getRenamed() != 0 ? self.getRenamed() : made)
            .setCopy(copy.value())
            .setWasLinked(
                self.hasLinkedCopy() ? self.getLinkedCopy() == copy.value() : self.getAdmitted())
            .setRestored(self.getRestore() != 0)
            .setWaiting(self.getWaiting())
            .setShutOut(self.getShutOut());
    // The ledger may have the live copy look for this mark, and this copy's rule may be the older.
    return lacksSafeguards(self) ? hello : hello.setMark(bank.lastMark().toBuilder().clearRule());
  }

  /** The part of a report that says who sends it. */
  BankReport.Builder sign(BankReport.Builder report) {
    return report.setCopy(copy.value()).setBlank(!founder);
  }

  /** The id under which these machines waited until their last restore, or 0. */
  long waitedAs() {
    IncarnationState told = state;
    return told.getRestore() == log.lastRestore() ? 0 : told.getRenamed();
  }

  static boolean lacksSafeguards(IncarnationState self) {
    return self.getRestore() != 0 && !self.getAdmitted();
  }

  // Each of these takes the state at the hello that was answered, and does nothing after a later
  // one.

  /**
   * @param whole whether the ledger has found that this catalog lacks nothing
   */
  void admit(IncarnationState self, CatalogHead catalog, boolean whole) {
    IncarnationState now = current();
    if (isSame(self, now)) {
      var next = now.toBuilder().setAdmitted(true).setWaiting(false).setLinkedCopy(copy.value());
      if (whole) {
        next.setWholeHistory(catalog.getHistory()).setWholeLife(Catalog.life(catalog));
      }
      change(now, next);
    }
  }

  void awaitTheOperator(IncarnationState self) {
    if (!self.getWaiting()) {
      change(self, self.toBuilder().setWaiting(true).setRenamed(scheduler.randomLong() | 1));
    }
  }

  void shutOut(IncarnationState self) {
    change(self, self.toBuilder().setShutOut(true));
  }

  private void change(IncarnationState self, IncarnationState.Builder next) {
    if (!next.build().equals(self) && self.equals(current())) {
      next.setVersion(self.getVersion() + 1);
      log.submit(this, FeatureLevel.THIRD, next.build().toByteString(), WRITE_TIMEOUT);
      closed().ifPresent(why -> LOG.log(Level.ERROR, why));
    }
  }

  /** Why this copy answers nobody, if it doesn't. */
  public Optional<String> closed() {
    IncarnationState self = current();
    if (self.getShutOut()) {
      return Optional.of(
          "This copy of %s is shut out for good, since another has taken its place. Stop these machines, and use the live ones."
              .formatted(bank));
    }
    if (self.getWaiting()) {
      return Optional.of(
          "Another copy of %s is the live one, so this one answers nobody. To replace it, the operator runs aloof banks --take-over %s --copy %s."
              .formatted(bank, bank, copy));
    }
    return lacksSafeguards(self)
        ? Optional.of(
            "%s was restored, and answers nobody until it has its revocations and its policy back from the coordinators."
                .formatted(bank))
        : Optional.empty();
  }

  /** Whether the coordinators have said that another copy is the live one. */
  public boolean isTurnedAway() {
    IncarnationState self = current();
    return self.getWaiting() || self.getShutOut();
  }

  /** Whether the coordinators have answered this copy, and so given it the bank's revocations. */
  public boolean wasAnswered() {
    return current().getAdmitted() || isTurnedAway();
  }

  /**
   * Whether the catalog is empty, and may be about to take a backup's place. That is plain from
   * folders that setup didn't make, or else from the jump of the position, which a link brings
   * before it opens the {@link TokenGate}.
   *
   * @param behind the ledger's own word, which comes only with the history's last page
   */
  boolean mayAwaitRestore(CatalogHead head, boolean behind) {
    if (head.getRestoring() || head.getLastTicket() > 0) {
      return head.getRestoring();
    }
    boolean jumped = head.getPosition() >= Bank.SKIPPED_POSITIONS;
    // The ledger finds it whole again once the operator has accepted the loss.
    return behind || (jumped ? current().getWholeHistory() != head.getHistory() : !founder);
  }

  /** Throws while this copy is closed. It may then lack revocations. */
  public void requireOpen() {
    check(() -> false);
  }

  /**
   * An endpoint whose methods answer commands only while this copy may.
   *
   * @param restoring whether a restore has begun to store its pieces
   */
  public Endpoint guard(Endpoint open, BooleanSupplier restoring) {
    BiConsumer<Caller, Method<?, ?>> check =
        (caller, method) -> check(() -> isExempt(caller, method, restoring));
    // By its reply, a member that lagged has applied all that the answer rests on.
    return open.checking(check, check);
  }

  private void check(BooleanSupplier exempt) {
    if (closed().isEmpty() || exempt.getAsBoolean()) {
      return;
    }
    // A refusal is final, and a member that lags may not have applied the end of the wait.
    if (!current().getShutOut()) {
      log.catchUp(WRITE_TIMEOUT);
    }
    Optional<String> why = closed();
    if (why.isPresent() && !exempt.getAsBoolean()) {
      throw isTurnedAway() ? new Refusal(why.get()) : new Unavailable(why.get());
    }
  }

  /** A copy that was turned away can still be backed up, or restored if it is empty. */
  private boolean isExempt(Caller caller, Method<?, ?> method, BooleanSupplier restoring) {
    return caller.role().serves()
        || method.equals(BackupService.RESTORE)
        || method.equals(BackupService.RESTORED)
        || (caller.role() == Role.BACKUP
            && !lacksSafeguards(current())
            && (OF_BACKUPS.contains(method) || restoring.getAsBoolean()));
  }

  @Override
  public String name() {
    return "incarnation";
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    IncarnationState next = Stored.parse(IncarnationState.parser(), command);
    if (next.getVersion() == state.getVersion() + 1) {
      state = next;
    }
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return state.toByteString();
  }

  @Override
  public ByteString merge(ByteString backup) {
    return save();
  }

  @Override
  public void restore(ByteString saved) {
    state = Stored.parse(IncarnationState.parser(), saved);
  }
}
