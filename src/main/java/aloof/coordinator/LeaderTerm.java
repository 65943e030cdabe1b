package aloof.coordinator;

import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.link.ByteShares;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LedgerCommand;
import aloof.proto.Seating;
import aloof.raft.FeatureLevel;
import aloof.raft.GroupClock;
import aloof.raft.ReplicatedLog;
import aloof.task.Scheduler;
import aloof.task.Signal;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** One term in which this coordinator leads: its right to write to the ledger, and its clock. */
public final class LeaderTerm {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(8);

  /** How long banks get to find a new leader before it calls any of them unreachable. */
  private static final Duration SETTLING = Duration.ofSeconds(8);

  static final Duration RETRY = Duration.ofMillis(200);

  /** The longest wait for a change. It bounds the harm of a wall clock that jumps. */
  static final Duration IDLE = Duration.ofSeconds(10);

  final Ledger ledger;
  final History history;
  final Scheduler scheduler;

  /** Fires when the ledger, a link or what a bank has confirmed changes, and when the lead ends. */
  final Signal changed;

  /** Rises after any bank's account of a run has changed in what {@link PolicyStop} judges by. */
  final AtomicLong policyChanges = new AtomicLong();

  private final ReplicatedLog log;
  private final ByteShares replication;
  private final GroupClock clock;
  private final long term;
  private final long lastRestore;
  private final long beganNanos;
  private volatile boolean ended;

  LeaderTerm(
      long term,
      ReplicatedLog log,
      Ledger ledger,
      Signal changed,
      GroupClock clock,
      Scheduler scheduler) {
    this.term = term;
    this.log = log;
    this.replication = new ByteShares(log::replicationBytes, ByteShares.Rest.SPLIT);
    this.lastRestore = log.lastRestore();
    this.ledger = ledger;
    this.history = ledger.history();
    this.changed = changed;
    this.scheduler = scheduler;
    this.clock = clock;
    this.beganNanos = scheduler.nanos();
  }

  Seating seating() {
    return log.seating();
  }

  boolean holds() {
    return !ended
        && log.leaderTerm() == term
        && log.lastRestore() == lastRestore
        && ledger.shutOut().isEmpty();
  }

  void end() {
    ended = true;
    changed.fire();
  }

  long now() {
    return clock.now();
  }

  /** From when a missing bank is to blame for being missing. */
  long settledAt() {
    return now() + SETTLING.minusNanos(scheduler.nanos() - beganNanos).toMillis();
  }

  /** The wait from now until a time, but at most {@link #IDLE}. */
  Duration until(long time) {
    return Duration.ofMillis(Math.clamp(time - now(), 0, IDLE.toMillis()));
  }

  /** The run's share of the bytes between the coordinators, since the first call for it. */
  long replicationBytes(long run) {
    replication.follow(history);
    return replication.of(run);
  }

  /** Fixes that share for the run's last write. */
  void closeReplication(long run) {
    replication.follow(history);
    replication.close(run);
  }

  /** Keeps a run's last write out of other runs' shares, and returns the bytes of its copies. */
  long replicateLast(long commandBytes) {
    long bytes = commandBytes * Math.max(0, seating().getHoldersCount() - 1);
    replication.queued(ByteShares.ENDED, bytes);
    return bytes;
  }

  public static LedgerCommand.Builder command() {
    return LedgerCommand.newBuilder();
  }

  /** Commits a command, and returns the number of the run or snapshot that it made. */
  long write(LedgerCommand.Builder command) {
    if (ended) {
      throw new Unavailable(Ledger.DEPOSED);
    }
    command.setFormat(Ledger.FORMAT).setTerm(term).setNow(now());
    try {
      return log.submit(ledger, FeatureLevel.SIXTH, command.build().toByteString(), WRITE_TIMEOUT)
          .asReadOnlyByteBuffer()
          .getLong();
    } catch (Refusal e) {
      if (Ledger.DEPOSED.equals(e.getMessage())) {
        end();
        throw new Unavailable(Ledger.DEPOSED, e);
      }
      throw e;
    }
  }

  /** Makes sure that a read sees all that was committed, also if this leader is stale. */
  void catchUp() {
    log.catchUp(WRITE_TIMEOUT);
  }

  /** Repeats a step in the background while the lead holds. It returns how long it can rest. */
  void repeat(String name, Supplier<Duration> step) {
    scheduler.start(
        name,
        () -> {
          while (!ended) {
            CompletableFuture<Void> change = changed.next();
            try {
              scheduler.await(change, step.get());
            } catch (Unavailable | Refusal e) {
              System.getLogger("aloof.coordinator").log(Level.INFO, name + ": " + e.getMessage());
              scheduler.sleep(RETRY);
            }
          }
        });
  }
}
