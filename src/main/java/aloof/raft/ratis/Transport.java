package aloof.raft.ratis;

import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.RaftFiles;
import aloof.proto.RatisReply;
import aloof.raft.membership.MemberCalls;
import aloof.rpc.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.function.CheckedBiFunction;

/**
 * Carries Ratis's messages over the process's own connections, so that they share its port, its
 * certificates and its byte counts, and so that all of them pass the {@link VoteGate}.
 */
final class Transport implements RaftServerRpc, ServerFactory {
  /** Ratis loads this class by name to find the transport. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), Transport.class);
    }
  }

  /** A late answer still counts. A dead peer's connection ends sooner by itself. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final long SLOWEST_BYTES_PER_MILLI = 500;

  private final MemberCalls peers;
  private final Replica replica;
  private final RatisMachine machine;

  Transport(MemberCalls peers, Replica replica, RatisMachine machine) {
    this.peers = peers;
    this.replica = replica;
    this.machine = machine;
  }

  /**
   * Passes peers' requests to whichever gate is open at the time.
   *
   * @param followed is told the process of each leader that this member accepts
   */
  static void serve(
      MemberCalls peers, Endpoint endpoint, Supplier<VoteGate> gate, LongConsumer followed) {
    serve(
        peers,
        endpoint,
        MemberCalls.VOTE,
        RequestVoteRequestProto.parser(),
        (r, _) -> gate.get().vote(r));
    serve(
        peers,
        endpoint,
        MemberCalls.APPEND,
        AppendEntriesRequestProto.parser(),
        (r, process) -> {
          AppendEntriesReplyProto reply = gate.get().append(r);
          if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            followed.accept(process);
          }
          return reply;
        });
    serve(
        peers,
        endpoint,
        MemberCalls.INSTALL,
        InstallSnapshotRequestProto.parser(),
        (r, _) -> gate.get().install(r));
  }

  private static <Q> void serve(
      MemberCalls peers,
      Endpoint endpoint,
      MemberCalls.Call<RatisReply> call,
      Parser<Q> parser,
      CheckedBiFunction<Q, Long, Message, IOException> handler) {
    peers.serve(
        endpoint,
        call,
        request -> {
          try {
            Message reply = handler.apply(parse(parser, request.getRatis()), request.getProcess());
            return RatisReply.newBuilder().setRatis(bytes(reply)).build();
          } catch (IOException e) {
            throw new Unavailable("Raft can't take the request: " + e.getClass().getName(), e);
          }
        });
  }

  Parameters parameters() {
    Parameters parameters = new Parameters();
    parameters.put(Type.class.getName(), this, Transport.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto bid) throws IOException {
    VoteGate gate = replica.gate();
    replica.noteBid();
    if (replica.abstains() || !gate.allowsOwn(bid)) {
      return gate.reject(bid);
    }
    return IOUtils.getFromFuture(
        send(MemberCalls.VOTE, bid.getServerRequest(), bid, RequestVoteReplyProto.parser()),
        () -> "vote");
  }

  CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) {
    return send(
        MemberCalls.APPEND, request.getServerRequest(), request, AppendEntriesReplyProto.parser());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return IOUtils.getFromFuture(append(request), () -> "append");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return IOUtils.getFromFuture(
        send(
            MemberCalls.INSTALL,
            request.getServerRequest(),
            request,
            InstallSnapshotReplyProto.parser()),
        () -> "install");
  }

  /** Has a follower fetch a snapshot's bulk files, and says whether it holds them all by now. */
  boolean prepare(RaftPeerId follower, RaftFiles files) throws IOException {
    var request = RaftCall.newBuilder().setFiles(files.toBuilder().clearNames());
    var ready =
        peers.call(
            RatisSettings.seat(follower),
            MemberCalls.PREPARE,
            request,
            timeout(files.getSerializedSize()));
    try {
      return IOUtils.getFromFuture(ready, () -> "prepare").getValue();
    } catch (Unavailable e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Duration timeout(int bytes) {
    return TIMEOUT.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI);
  }

  private <R> CompletableFuture<R> send(
      MemberCalls.Call<RatisReply> call,
      RaftRpcRequestProto header,
      Message request,
      Parser<R> reply) {
    return peers
        .call(
            RatisSettings.seat(RaftPeerId.valueOf(header.getReplyId())),
            call,
            RaftCall.newBuilder().setRatis(bytes(request)).setProcess(peers.process()),
            timeout(request.getSerializedSize()))
        .thenApply(answer -> parse(reply, answer.getRatis()));
  }

  private static ByteString bytes(Message message) {
    return UnsafeByteOperations.unsafeWrap(message.toByteArray());
  }

  private static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes.asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership is never handed over.");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    return new Appender(server, leader, follower, this, machine);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  /** Ratis wants an address to print. Nothing listens there. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // Connections belong to the process, so there is nothing to open, mend or close.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void close() {}
}
