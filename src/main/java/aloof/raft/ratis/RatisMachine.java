package aloof.raft.ratis;

import aloof.proto.RaftCommand;
import aloof.proto.RaftFiles;
import aloof.proto.RaftResult;
import aloof.proto.RaftSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Presents the {@link StateMachines} to one Ratis server as its state machine. */
final class RatisMachine extends BaseStateMachine {
  private final StateMachines machines;
  private final SnapshotFiles snapshots;
  private final CommitMark mark;
  private final Runnable closing;
  private volatile boolean paused;
  private volatile boolean logFailed;

  /** {@code closing} runs before the log is closed, also if Ratis stops by itself. */
  RatisMachine(StateMachines machines, SnapshotFiles snapshots, CommitMark mark, Runnable closing) {
    this.closing = closing;
    this.machines = machines;
    this.snapshots = snapshots;
    this.mark = mark;
  }

  static Message message(com.google.protobuf.Message content) {
    return Message.valueOf(UnsafeByteOperations.unsafeWrap(content.toByteArray()));
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    reinitialize();
  }

  @Override
  public void pause() {
    paused = true;
  }

  @Override
  public void reinitialize() throws IOException {
    paused = false;
    RaftSnapshot snapshot = snapshots.readLatest();
    if (snapshot != null) {
      machines.restore(snapshot);
      setLastAppliedTermIndex(LogPosition.of(snapshot.getPlace()).toRatis());
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    LogPosition place = new LogPosition(entry.getTerm(), entry.getIndex());
    try {
      RaftCommand command =
          RaftCommand.parseFrom(
              entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
      mark.raise(place);
      RaftResult result = machines.apply(place, command);
      updateLastAppliedTermIndex(place.toRatis());
      return CompletableFuture.completedFuture(message(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    mark.raise(new LogPosition(term, index));
    machines.pass(new LogPosition(term, index));
  }

  @Override
  public long takeSnapshot() throws IOException {
    // After a reopening the machines are ahead of Ratis for a while, and it can't use their state.
    if (machines.stopped()
        || !LogPosition.of(getLastAppliedTermIndex()).reaches(machines.applied())) {
      return -1;
    }
    return snapshots.write(machines).getIndex();
  }

  /** The latest snapshot, written again from memory if its file is damaged. */
  SnapshotInfo soundSnapshot() throws IOException {
    return snapshots.isSound() && getLatestSnapshot() != null
        ? Objects.requireNonNull(getLatestSnapshot())
        : snapshots.write(machines);
  }

  boolean isLatest(SnapshotInfo snapshot) {
    return snapshots.place().equals(LogPosition.of(snapshot.getTermIndex()));
  }

  /** The bulk files of the latest snapshot. */
  RaftFiles latestFiles() throws IOException {
    return Objects.requireNonNull(snapshots.readLatest()).getFiles();
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
  }

  boolean logFailed() {
    return logFailed;
  }

  @Override
  public void close() throws IOException {
    closing.run();
    super.close();
  }
}
