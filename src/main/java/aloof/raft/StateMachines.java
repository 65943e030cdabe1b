package aloof.raft;

import aloof.model.Refusal;
import aloof.proto.RaftCommand;
import aloof.proto.RaftResult;
import aloof.proto.RaftSnapshot;
import com.google.common.base.Preconditions;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The state machines of one log and how far they have come. They outlive a reopening of the log,
 * and never go back: what they have already seen is skipped.
 */
final class StateMachines {
  private static final System.Logger LOG = System.getLogger("aloof.raft");

  private final Map<String, StateMachine> byName = new TreeMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> waiting = new ConcurrentSkipListMap<>();
  private volatile LogPosition applied = LogPosition.NONE;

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
    StateMachine machine = byName.get(command.getMachine());
    // Skipping it would leave this member with another state than a newer peer.
    Preconditions.checkState(machine != null, "unknown state machine %s", command.getMachine());
    try {
      result.setValue(machine.apply(place.index(), command.getCommand()));
    } catch (Refusal e) {
      result.setRefusal(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // Every member fails alike, so stopping would stop the whole group, at every start.
      LOG.log(System.Logger.Level.ERROR, machine.name() + " failed at entry " + place.index(), e);
      result.setRefusal("The " + machine.name() + " could not apply a command; see its log.");
    }
    pass(place);
    return result.build();
  }

  /** Notes an entry that holds no command. */
  synchronized void pass(LogPosition place) {
    applied = applied.max(place);
    release();
  }

  synchronized RaftSnapshot save() {
    RaftSnapshot.Builder snapshot = RaftSnapshot.newBuilder().setPlace(applied.toProto());
    byName.forEach((name, machine) -> snapshot.putMachines(name, machine.save()));
    return snapshot.build();
  }

  synchronized void restore(RaftSnapshot snapshot) {
    LogPosition place = LogPosition.of(snapshot.getPlace());
    if (applied.reaches(place)) {
      return;
    }
    snapshot
        .getMachinesMap()
        .forEach(
            (name, saved) -> {
              StateMachine machine = byName.get(name);
              Preconditions.checkState(machine != null, "unknown state machine %s", name);
              machine.restore(saved);
            });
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
