package aloof.raft;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;

/** A log of one member, in memory, that always leads. For unit tests. */
public final class MemoryLog implements ReplicatedLog {
  private long index;

  @Override
  public void register(StateMachine machine) {}

  @Override
  public synchronized ByteString submit(
      StateMachine machine, ByteString command, Duration timeout) {
    return machine.apply(++index, command);
  }

  @Override
  public void catchUp(Duration timeout) {}

  @Override
  public long leaderTerm() {
    return 1;
  }

  @Override
  public Optional<String> leader() {
    return Optional.of("memory");
  }
}
