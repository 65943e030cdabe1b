package aloof.raft;

import aloof.proto.Seating;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A log of one member, in memory, that leads unless told otherwise. For unit tests. */
public class MemoryLog implements ReplicatedLog {
  public volatile boolean leads = true;

  private final Map<String, MemoryFiles> files = new HashMap<>();
  private long index;

  public long lastRestore;

  /** What has yet to happen when someone catches up. */
  public Runnable unapplied = () -> {};

  public Supplier<Map<Integer, Instant>> peerClocks = Map::of;
  public Duration roundTrip = Duration.ZERO;

  @Override
  public Map<Integer, Instant> peerClocks(Duration timeout) {
    return timeout.compareTo(roundTrip) < 0 ? Map.of() : peerClocks.get();
  }

  public long replicationBytes;
  public Seating seating = Seating.getDefaultInstance();

  @Override
  public long replicationBytes() {
    return replicationBytes;
  }

  @Override
  public Seating seating() {
    return seating;
  }

  @Override
  public void register(StateMachine machine) {}

  @Override
  public synchronized MemoryFiles files(String machine) {
    return files.computeIfAbsent(machine, _ -> new MemoryFiles());
  }

  @Override
  public synchronized ByteString submit(
      StateMachine machine, int level, ByteString command, Duration timeout) {
    return machine.apply(++index, command);
  }

  @Override
  public void catchUp(Duration timeout) {
    unapplied.run();
  }

  @Override
  public long lastRestore() {
    return lastRestore;
  }

  @Override
  public long leaderTerm() {
    return leads ? 1 : 0;
  }

  @Override
  public Optional<String> leader() {
    return leads ? Optional.of("memory") : Optional.empty();
  }
}
