package aloof.raft.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The leader's thread for one follower. Unlike Ratis's own, it goes back to wherever the follower's
 * log ends, even before entries that the follower once acknowledged, and it can't miss a wake-up.
 *
 * <p>One batch is under way at a time. Heartbeats wait neither for it nor for each other, so a slow
 * round trip opens no gap between them, in which a follower would stand or the leader step down.
 */
final class Appender extends LogAppenderBase {
  private static final System.Logger LOG = System.getLogger("aloof.raft");
  private static final long HEARTBEAT_MILLIS = 300;
  private static final long RETRY_MILLIS = 100;
  private static final int BATCH_BYTES = 1 << 20;

  /** A request whose entries, if any, start at {@code next}. */
  private record Sent(long next, int count, CompletableFuture<AppendEntriesReplyProto> reply) {}

  private final Transport transport;
  private final RatisMachine machine;
  private final Semaphore wake = new Semaphore(0);
  private @Nullable Sent batch;
  private final List<Sent> heartbeats = new ArrayList<>();
  private long toldCommitted = -1;

  Appender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      Transport transport,
      RatisMachine machine) {
    super(server, leader, follower);
    this.transport = transport;
    this.machine = machine;
  }

  @Override
  public void notifyLogAppender() {
    wake.release();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      if (batch != null && batch.reply().isDone()) {
        if (!settle(batch)) {
          Thread.sleep(RETRY_MILLIS);
        }
        batch = null;
      }
      for (Sent heartbeat : List.copyOf(heartbeats)) {
        if (heartbeat.reply().isDone()) {
          settle(heartbeat);
          heartbeats.remove(heartbeat);
        }
      }
      if (batch == null && hasAppendEntries()) {
        sendMissing();
      }
      if (untilHeartbeatMillis() <= 0 || (heartbeats.isEmpty() && hasCommitNews())) {
        heartbeats.add(send(List.of()));
      }
      if (wake.tryAcquire(untilHeartbeatMillis(), TimeUnit.MILLISECONDS)) {
        wake.drainPermits();
      }
    }
  }

  private long untilHeartbeatMillis() {
    return HEARTBEAT_MILLIS - getFollower().getLastHeartbeatSendTime().elapsedTimeMs();
  }

  private boolean hasCommitNews() {
    return toldCommitted
        < Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getNextIndex() - 1);
  }

  private void sendMissing() throws InterruptedException, IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long next = getFollower().getNextIndex();
    if (next == 0 || getPrevious(next) != null) {
      for (int bytes = 0; bytes < BATCH_BYTES; ) {
        LogEntryProto entry = read(next + entries.size());
        if (entry == null) {
          break;
        }
        entries.add(entry);
        bytes += entry.getSerializedSize();
      }
    }
    if (!entries.isEmpty()) {
      batch = send(entries);
    } else if (getFollower().getLastRpcResponseTime().elapsedTimeMs() < 2 * HEARTBEAT_MILLIS) {
      // What it lacks has been purged. A silent follower gets only heartbeats until it is back.
      sendSnapshot();
    }
  }

  /** Null if the log lacks it. Ratis reads a file outside its lock, so a purge may come between. */
  private @Nullable LogEntryProto read(long index) throws RaftLogIOException {
    try {
      return getRaftLog().get(index);
    } catch (RaftLogIOException e) {
      if (getRaftLog().getTermIndex(index) == null) {
        return null;
      }
      throw e;
    }
  }

  private Sent send(List<LogEntryProto> entries) {
    long next = getFollower().getNextIndex();
    TermIndex previous = getPrevious(next);
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(), entries, previous, CallId.getAndIncrement());
    // The follower may commit only what this request shows it to share with the leader.
    long shared = LogPosition.of(previous).index() + entries.size();
    long committed = getRaftLog().getLastCommittedIndex();
    toldCommitted = Math.min(committed, next - 1 + entries.size());
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    var reply =
        transport.append(request.toBuilder().setLeaderCommit(Math.min(committed, shared)).build());
    var _ = reply.whenComplete((_, _) -> notifyLogAppender());
    return new Sent(next, entries.size(), reply);
  }

  /** Says whether the follower heard this leader out. */
  private boolean settle(Sent sent) {
    if (sent.reply().isCompletedExceptionally()) {
      return false;
    }
    AppendEntriesReplyProto reply = sent.reply().join();
    FollowerInfo follower = getFollower();
    follower.updateLastRpcResponseTime();
    switch (reply.getResult()) {
      case SUCCESS -> {
        if (sent.count() > 0) {
          follower.setNextIndex(sent.next() + sent.count());
          follower.updateMatchIndex(sent.next() + sent.count() - 1);
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
      }
      case INCONSISTENCY -> {
        if (sent.next() == follower.getNextIndex()) {
          follower.setNextIndex(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
        }
      }
      case NOT_LEADER, UNRECOGNIZED -> {
        onFollowerTerm(reply.getTerm());
        return false;
      }
    }
    return true;
  }

  private void sendSnapshot() throws InterruptedException, InterruptedIOException {
    try {
      SnapshotInfo snapshot = machine.soundSnapshot();
      // A newer snapshot may have erased some of the files meanwhile.
      if (!transport.prepare(getFollowerId(), machine.latestFiles())
          || !machine.isLatest(snapshot)) {
        return;
      }
      for (InstallSnapshotRequestProto chunk :
          newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        InstallSnapshotReplyProto reply = transport.installSnapshot(chunk);
        getFollower().updateLastRpcResponseTime();
        if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
          break;
        }
        if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
          onFollowerTerm(reply.getTerm());
          throw new IOException("it answered " + reply.getResult());
        }
      }
      getFollower().setSnapshotIndex(snapshot.getIndex());
      notifyLogAppender();
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException | IllegalStateException e) {
      LOG.log(System.Logger.Level.WARNING, "A snapshot did not reach a follower: " + e);
      Thread.sleep(RETRY_MILLIS);
    }
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
