package aloof.raft.ratis;

import aloof.model.Unavailable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.IOUtils;

/**
 * Holds Ratis to the member's {@link VoteFloor}. Every request from a peer passes here, and so does
 * each of this member's own bids for votes. Until there is a floor, all of them fail.
 */
final class VoteGate {
  private final Replica replica;
  private final RaftServer server;
  private final SnapshotFiles snapshots;

  /** The appends that wait for the disk. It rises only under this gate's lock. */
  private final AtomicInteger writing = new AtomicInteger();

  /** The last term in which a peer got this member's vote. Guarded by this. */
  private long votedIn;

  VoteGate(Replica replica, RaftServer server, SnapshotFiles snapshots) {
    this.replica = replica;
    this.server = server;
    this.snapshots = snapshots;
  }

  /** Whether the floor lets this bid win, be it a peer's or this member's own. */
  private boolean allows(RequestVoteRequestProto bid) {
    VoteFloor floor = replica.floor();
    LogPosition last = LogPosition.of(bid.getCandidateLastEntry());
    // A pre-vote names the term before the one that it would contest.
    return floor.allowsElectionIn(bid.getCandidateTerm() + (bid.getPreVote() ? 1 : 0))
        && floor.allowsCandidateWith(last);
  }

  /**
   * Ratis raises a candidate's term outside its lock (RATIS-2761), so it may stand in a term in
   * which it is just voting for another.
   */
  synchronized boolean allowsOwn(RequestVoteRequestProto bid) {
    return allows(bid) && (bid.getPreVote() || bid.getCandidateTerm() > votedIn);
  }

  /** A "no" that names the floor's term, which moves a candidate behind it up to that term. */
  RequestVoteReplyProto reject(RequestVoteRequestProto bid) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(failure(bid.getServerRequest()))
        .setTerm(replica.floor().term())
        .build();
  }

  synchronized RequestVoteReplyProto vote(RequestVoteRequestProto bid) throws IOException {
    // Ratis's own comparison misses a snapshot that is ahead of the log.
    if (!allows(bid) || !LogPosition.of(bid.getCandidateLastEntry()).reaches(replica.last())) {
      return reject(bid);
    }
    // Ratis ignores votes from empty logs, its own partial guard against lost disks. The floor
    // replaces that guard, so an empty member reports the log that it vouches for.
    LogPosition vouched = replica.last().max(replica.floor().log());
    RequestVoteReplyProto reply = server.requestVote(bid);
    if (reply.getServerReply().getSuccess() && !bid.getPreVote()) {
      votedIn = bid.getCandidateTerm();
    }
    return reply.toBuilder()
        .setLastEntry(TermIndexProto.newBuilder().setTerm(vouched.term()).setIndex(vouched.index()))
        .build();
  }

  AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (!replica.floor().allowsLeader(request.getLeaderTerm())) {
      return AppendEntriesReplyProto.newBuilder()
          .setServerReply(failure(request.getServerRequest()))
          .setResult(AppendResult.NOT_LEADER)
          .setTerm(replica.floor().term())
          .build();
    }
    replica.noteAppend();
    CompletableFuture<AppendEntriesReplyProto> written;
    // Ratis checks the term and appends in two steps. No vote may come between them.
    synchronized (this) {
      written = server.appendEntriesAsync(request);
      if (request.getEntriesCount() > 0) {
        writing.incrementAndGet();
        written = written.whenComplete((_, _) -> writing.decrementAndGet());
      }
    }
    AppendEntriesReplyProto reply = IOUtils.getFromFuture(written, () -> "append");
    if (reply.getMatchIndex() > replica.flushed()) {
      // Ratis answers a repeated request at once, while the first may still be on its way to disk.
      throw new Unavailable("The entries are not on disk yet.");
    }
    return reply;
  }

  synchronized InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    if (!replica.floor().allowsLeader(request.getLeaderTerm())) {
      throw new Unavailable("The snapshot comes from a deposed leader.");
    }
    if (writing.get() > 0) {
      // Ratis would drop those writes, and never answer their appends (RATIS-2902).
      throw new Unavailable("Earlier entries are not on disk yet.");
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    if (request.getSnapshotChunk().getDone()) {
      snapshots.adoptReceived();
    }
    return reply;
  }

  private static RaftRpcReplyProto failure(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .build();
  }
}
