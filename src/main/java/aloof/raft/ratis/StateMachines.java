package aloof.raft.ratis;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftCommand;
import aloof.proto.RaftResult;
import aloof.proto.RaftSnapshot;
import aloof.raft.FeatureLevel;
import aloof.raft.StateMachine;
import aloof.raft.bulk.BulkStore;
import com.google.common.base.Preconditions;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * The state machines of one log and how far they have come. They outlive a reopening of the log,
 * and never go back: what they have already seen is skipped. At an entry or a snapshot that they
 * can't take they stop for good, since going on would leave this member with another state than its
 * peers.
 */
final class StateMachines {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private final Map<String, StateMachine> byName = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> waiting = new ConcurrentSkipListMap<>();
  private final BulkStore files;
  private final Restorer restorer;
  private final Consumer<String> stop;
  private volatile LogPosition applied = LogPosition.NONE;
  private volatile boolean stopped;

  StateMachines(BulkStore files, Consumer<String> stop) {
    this.files = files;
    this.stop = stop;
    restorer = new Restorer(this);
    byName.put(restorer.name(), restorer);
  }

  Restorer restorer() {
    return restorer;
  }

  synchronized Map<String, StateMachine> all() {
    return new TreeMap<>(byName);
  }

  BulkStore files() {
    return files;
  }

  boolean stopped() {
    return stopped;
  }

  synchronized void register(StateMachine machine) {
    Preconditions.checkArgument(
        byName.putIfAbsent(machine.name(), machine) == null,
        "two machines are called %s",
        machine.name());
  }

  LogPosition applied() {
    return applied;
  }

  /** Completes once the entry at this index is applied. */
  CompletableFuture<Void> reaching(long index) {
    CompletableFuture<Void> reached =
        waiting.computeIfAbsent(index, _ -> new CompletableFuture<>());
    release();
    return reached;
  }

  synchronized RaftResult apply(LogPosition place, RaftCommand command) {
    RaftResult.Builder result = RaftResult.newBuilder().setIndex(place.index());
    if (applied.reaches(place)) {
      return result.build();
    }
    requireRunning();
    try {
      StateMachine machine = machine(command.getMachine());
      result.setValue(machine.apply(place.index(), command.getCommand()));
      announceLevel(machine);
    } catch (Refusal e) {
      result.setRefusal(String.valueOf(e.getMessage()));
    } catch (RuntimeException | StackOverflowError e) {
      String entry = "entry " + place.index() + ", a command for the " + command.getMachine();
      if (command.getLevel() > 0 || e instanceof Unavailable) {
        throw stop("apply " + entry, e);
      }
      // Release 0.1.0 passed over such entries on every member, and later ones build on that.
      LOG.log(System.Logger.Level.ERROR, "Passing over " + entry + ", as release 0.1.0 did.", e);
      result.setRefusal("The " + command.getMachine() + " could not apply a command; see its log.");
    }
    pass(place);
    return result.build();
  }

  private void announceLevel(StateMachine changed) {
    if (changed instanceof FeatureLevel level) {
      byName.values().forEach(machine -> machine.atLevel(level.current()));
    }
  }

  private StateMachine machine(String name) {
    StateMachine machine = byName.get(name);
    if (machine == null) {
      throw new IllegalStateException("This release has no state machine " + name + ".");
    }
    return machine;
  }

  private Unavailable stop(String task, Throwable cause) {
    stopped = true;
    LOG.log(System.Logger.Level.ERROR, "Failed to " + task, cause);
    stop.accept(
        "This Raft member stops, because it can't %s. %s"
            .formatted(task, Objects.requireNonNullElse(cause.getMessage(), cause.toString())));
    return new Unavailable("This Raft member has stopped.", cause);
  }

  /** The state may hold half of a command, so it must be neither changed nor saved. */
  private void requireRunning() {
    if (stopped) {
      throw new Unavailable("This Raft member has stopped.");
    }
  }

  /** Notes an entry that holds no command. */
  synchronized void pass(LogPosition place) {
    requireRunning();
    applied = applied.max(place);
    release();
  }

  synchronized RaftSnapshot save() {
    requireRunning();
    RaftSnapshot.Builder snapshot = RaftSnapshot.newBuilder().setPlace(applied.toProto());
    byName.forEach((name, machine) -> snapshot.putMachines(name, machine.save()));
    files.save(snapshot);
    return snapshot.build();
  }

  synchronized void restore(RaftSnapshot snapshot) {
    LogPosition place = LogPosition.of(snapshot.getPlace());
    if (applied.reaches(place)) {
      return;
    }
    requireRunning();
    files.restore(snapshot.getFiles());
    try {
      snapshot.getMachinesMap().forEach((name, saved) -> machine(name).restore(saved));
      byName.values().forEach(this::announceLevel);
    } catch (RuntimeException e) {
      throw stop("read the snapshot at entry " + place.index(), e);
    }
    pass(place);
  }

  private void release() {
    waiting
        .headMap(applied.index(), true)
        .forEach(
            (index, reached) -> {
              waiting.remove(index, reached);
              reached.complete(null);
            });
  }
}
