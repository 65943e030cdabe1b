package aloof.gateway;

import aloof.model.Unavailable;
import aloof.proto.NewRevocations;
import aloof.proto.TokenResumption;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Int64Value;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Keeps a bank from honoring tokens and given-out keys while it may lack a revocation. Folders that
 * were put back look like any others, so this is never stored. It opens with the link to a ledger
 * that has no doubt of the bank, or at the administrator's word, and running members pass that on
 * to one that restarts.
 *
 * <p>A restore brings older tokens in, so each opening holds only for the restore under which it
 * was given. That is 0 before any.
 */
public final class TokenGate {
  /** It revokes any token, also the last auditor's, so it takes the bank's authority. */
  public static final Method<TokenResumption, NewRevocations> VOUCH =
      new Method<>(
          "gateway.VouchForTokens",
          TokenResumption.getDefaultInstance(),
          NewRevocations.getDefaultInstance(),
          Set.of(Role.BACKUP),
          /* ownOnly= */ Set.of(Role.BACKUP));

  private static final Method<Int64Value, BoolValue> IS_OPEN =
      new Method<>(
          "gateway.HonorsTokens",
          Int64Value.getDefaultInstance(),
          BoolValue.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  private static final System.Logger LOG = System.getLogger("aloof.gateway");
  private static final Duration ASK_EVERY = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** So that a request just after a start gets its answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Gateway.Config config;
  private final ReplicatedLog log;
  private final RevokedTokens revoked;
  private final Runnable noteRestart;
  private final Network network;
  private final Scheduler scheduler;
  private final Set<Long> openUnder = ConcurrentHashMap.newKeySet();
  private final Signal opened;
  private volatile LongConsumer onOpening = _ -> {};

  TokenGate(
      Gateway.Config config,
      ReplicatedLog log,
      RevokedTokens revoked,
      Runnable noteRestart,
      Network network,
      Scheduler scheduler) {
    this.config = config;
    this.log = log;
    this.revoked = revoked;
    this.noteRestart = noteRestart;
    this.network = network;
    this.scheduler = scheduler;
    opened = new Signal(scheduler);
  }

  void serve(Endpoint endpoint) {
    endpoint.serve(IS_OPEN, (_, restore) -> BoolValue.of(openUnder.contains(restore.getValue())));
    endpoint.serve(
        VOUCH,
        (caller, word) -> {
          log.catchUp(TIMEOUT);
          long restore = log.lastRestore();
          List<Long> ids =
              word.getRevokeList().stream().flatMap(each -> revoked.find(each).stream()).toList();
          if (!ids.isEmpty()) {
            revoked.recover(ids);
          }
          LOG.log(Level.WARNING, caller.name() + " says that this bank's folders are current.");
          if (isShutEverywhere()) {
            // The word is for the revocations alone, so a restored ledger must still doubt the
            // loads.
            noteRestart.run();
          }
          open(restore);
          return NewRevocations.newBuilder().addAllTokens(ids).build();
        });
  }

  /** The first member to open ends all sessions, since nobody else knows which were ended. */
  void open(long restore) {
    if (!openUnder.contains(restore)) {
      if (!isOpenElsewhere(restore)) {
        revoked.endSessions();
      }
      markOpen(restore);
    }
  }

  private void markOpen(long restore) {
    onOpening.accept(restore);
    openUnder.add(restore);
    opened.fire();
  }

  public boolean isOpen() {
    return openUnder.contains(log.lastRestore());
  }

  /** If it isn't, this member has applied all that came before the opening. */
  boolean isShutEverywhere() {
    boolean shut = !isOpen() && !isOpenElsewhere(log.lastRestore());
    log.catchUp(TIMEOUT);
    return shut;
  }

  /** The action is given the restore. Call this before the gateway starts. */
  public void whenOpen(LongConsumer action) {
    onOpening = action;
  }

  void askOthersWhileShut() {
    while (true) {
      scheduler.sleep(ASK_EVERY);
      long restore = log.lastRestore();
      try {
        if (!openUnder.contains(restore) && isOpenElsewhere(restore)) {
          // That member may have got revocations back which this one has yet to apply.
          log.catchUp(TIMEOUT);
          markOpen(restore);
        }
      } catch (Unavailable _) {
        // Without a leader, no token could be checked anyway.
      }
    }
  }

  private boolean isOpenElsewhere(long restore) {
    var yes = new CompletableFuture<Boolean>();
    var answers =
        config.members().get().stream()
            .map(member -> network.call(member, IS_OPEN, Int64Value.of(restore), TIMEOUT))
            .map(answer -> answer.thenApply(open -> open.getValue() && yes.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    scheduler.await(
        CompletableFuture.anyOf(yes, CompletableFuture.allOf(answers)), PATIENCE.dividedBy(2));
    return yes.isDone();
  }

  public void requireOpen() {
    if (!opened.until(this::isOpen, PATIENCE)) {
      throw shut();
    }
  }

  /**
   * Doesn't wait, since the key was checked before, and what opens the gate may revoke it.
   *
   * @param exempt is asked once this member has caught up
   */
  public void admitKey(BooleanSupplier exempt) {
    if (!isOpen()) {
      log.catchUp(TIMEOUT);
      if (!exempt.getAsBoolean()) {
        throw shut();
      }
    }
  }

  private Unavailable shut() {
    return new Unavailable(
        ("All gateways of %s have restarted or were restored, so it honors no token or given-out key until it has"
                + " reached the coordinators and, if their ledger was restored, is no longer in"
                + " doubt. If no folder was put back from a copy, its administrator can"
                + " end this with aloof token resume.")
            .formatted(config.bank()));
  }
}
