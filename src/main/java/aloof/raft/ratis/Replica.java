package aloof.raft.ratis;

import aloof.model.Unavailable;
import aloof.proto.RaftResult;
import aloof.proto.RaftStanding;
import aloof.proto.RaftSubmission;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One life of a member's Ratis server, from opening its folder to closing it. */
final class Replica implements AutoCloseable {
  /** Time for several elections. If the others fail in all of them, this member is still needed. */
  private static final Duration ABSTENTION = Duration.ofSeconds(15);

  private final LogFolder folder;
  private final RatisMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final VoteGate gate;
  private final AtomicLong appends = new AtomicLong();
  private final AtomicLong bids = new AtomicLong();
  private volatile @Nullable VoteFloor floor;
  private volatile long abstainsUntil = System.nanoTime();

  Replica(RaftConfig config, LogFolder folder, StateMachines machines, MemberCalls peers)
      throws IOException {
    this.folder = folder;
    folder.mend();
    machine =
        new RatisMachine(
            machines,
            folder.snapshots(),
            folder.mark(),
            () -> RatisRepairs.stopEviction(raftLog()));
    server =
        RaftServer.newBuilder()
            .setServerId(RatisSettings.id(config.seat()))
            .setGroup(RatisSettings.group(config.size()))
            .setProperties(RatisSettings.properties(folder.ratisRoot()))
            .setParameters(new Transport(peers, this, machine).parameters())
            .setStateMachine(machine)
            // Also formats an empty folder. The floor keeps that from founding a second group.
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    gate = new VoteGate(this, server, folder.snapshots());
    try {
      division = server.getDivision(RatisSettings.GROUP);
      server.start();
    } catch (IOException | CompletionException e) {
      server.close();
      throw new IOException("Raft can't open " + config.folder() + ": " + e.getMessage(), e);
    }
  }

  /** Has Ratis apply what was known to be committed, and returns the index it will reach. */
  long replay() {
    RaftLog log = division.getRaftLog();
    LogPosition mark = folder.mark().place();
    if (LogPosition.of(log.getTermIndex(mark.index())).equals(mark)) {
      log.updateCommitIndex(mark.index(), mark.term(), false);
    }
    return log.getLastCommittedIndex();
  }

  VoteGate gate() {
    return gate;
  }

  VoteFloor floor() {
    VoteFloor known = floor;
    if (known == null) {
      throw new Unavailable("This member has not yet compared logs with all the others.");
    }
    return known;
  }

  /** Takes in a comparison of all members' logs. */
  void compared(VoteFloor latest) {
    VoteFloor known = floor;
    floor = known == null ? latest : known.renew(latest);
  }

  void noteAppend() {
    appends.incrementAndGet();
  }

  /** Rises whenever a leader is heard, also by a heartbeat. */
  long appends() {
    return appends.get();
  }

  boolean isAlive() {
    return division.getInfo().isAlive() && division.getRaftLog().isOpened() && !machine.logFailed();
  }

  LogPosition last() {
    return LogPosition.of(division.getRaftLog().getLastEntryTermIndex())
        .max(folder.snapshots().place());
  }

  RaftLog raftLog() {
    return division.getRaftLog();
  }

  long flushed() {
    return division.getRaftLog().getFlushIndex();
  }

  RaftStanding standing() {
    VoteFloor known = floor;
    DivisionInfo info = division.getInfo();
    // Read first: if the term is still the leader's afterwards, so is the mark.
    long leaderTerm = leaderTerm();
    LogPosition committed = folder.mark().place().max(folder.snapshots().place());
    LogPosition last = last();
    long term = Math.max(info.getCurrentTerm(), known == null ? 0 : known.term());
    return RaftStanding.newBuilder()
        .setTerm(term)
        .setLast(last.toProto())
        .setCommitted(committed.toProto())
        .setCompared(known != null)
        .setVoting(known != null && known.allowsCandidateWith(last))
        .setLeads(leaderTerm != 0 && leaderTerm == term)
        .setKnowsLeader(info.getLeaderId() != null)
        .build();
  }

  /**
   * The standing of a member that votes. It then covers every vote and acknowledgement that this
   * seat has given, also before this life.
   */
  Optional<RaftStanding> promised() {
    return Optional.of(standing()).filter(RaftStanding::getVoting);
  }

  long leaderTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    boolean leads = info.isLeaderReady() && info.getCurrentTerm() == term;
    return leads && machine.getLastAppliedTermIndex().getTerm() == term ? term : 0;
  }

  long committedIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  OptionalInt leaderSeat() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return leader == null ? OptionalInt.empty() : OptionalInt.of(RatisSettings.seat(leader));
  }

  /** Stands for election now, and not after a timeout. */
  void stand() throws IOException {
    LogPosition last = last();
    // Ratis takes this request only in the name of the leader that it knows, if it knows one.
    RaftPeerId sender =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), server.getId());
    try {
      server.startLeaderElection(
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(from(sender))
              .setLeaderLastEntry(
                  TermIndexProto.newBuilder()
                      .setTerm(last.term())
                      .setIndex(Math.max(0, last.index())))
              .build());
    } catch (IllegalStateException e) {
      throw new IOException("The next term can't be written.", e);
    }
  }

  void noteBid() {
    bids.incrementAndGet();
  }

  /** Rises whenever this member asks for a vote. */
  long bids() {
    return bids.get();
  }

  boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  /**
   * Makes a candidate a follower, which stands again after its timeout. Ratis does that at a bid of
   * the one that it has voted for, so this is a bid to itself in the term that it has.
   */
  void withdraw() throws IOException {
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from(server.getId()))
            .setCandidateTerm(division.getInfo().getCurrentTerm())
            .build());
  }

  private static RaftRpcRequestProto.Builder from(RaftPeerId sender) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(sender.toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
  }

  /** Steps down, and doesn't stand for a while. */
  void resign() {
    abstainsUntil = System.nanoTime() + ABSTENTION.toNanos();
    try {
      // Without a successor, this is Ratis's request to step down.
      var _ =
          server.transferLeadershipAsync(
              new TransferLeadershipRequest(
                  ClientId.randomId(),
                  server.getId(),
                  RatisSettings.GROUP,
                  0,
                  null,
                  ABSTENTION.toMillis()));
    } catch (IOException _) {
      // A server that has stopped leads nothing.
    }
  }

  boolean abstains() {
    return System.nanoTime() - abstainsUntil < 0;
  }

  /** Appends a command here. It fails with {@link Unavailable} unless this member leads. */
  CompletableFuture<RaftResult> submit(RaftSubmission submission) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(
                ClientId.valueOf(ByteString.copyFrom(submission.getClient().toByteArray())))
            .setCallId(submission.getCall())
            .setServerId(server.getId())
            .setGroupId(RatisSettings.GROUP)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(RatisMachine.message(submission.getCommand()))
            .build();
    try {
      return server.submitClientRequestAsync(request).handle(Replica::result);
    } catch (IOException e) {
      throw new Unavailable("Raft is not running.", e);
    }
  }

  private static RaftResult result(@Nullable RaftClientReply reply, @Nullable Throwable failure) {
    if (failure != null || reply == null || !reply.isSuccess()) {
      throw new Unavailable("The leader changed or is busy.");
    }
    try {
      RaftResult result =
          RaftResult.parseFrom(reply.getMessage().getContent().asReadOnlyByteBuffer());
      if (!result.hasValue() && !result.hasRefusal()) {
        // A retry of an entry that the machines skipped, having applied it before a reopening.
        throw new Unavailable("The command's result is no longer known.");
      }
      return result;
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws IOException {
    // The server alone would close the log in the background, and its files must be free.
    try (server) {
      RatisRepairs.stopApplying(division);
      division.close();
    }
  }
}
