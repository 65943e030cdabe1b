package aloof.raft.ratis;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.RaftStanding;
import aloof.proto.RatisReply;
import aloof.raft.membership.Member;
import aloof.raft.membership.MemberCalls;
import aloof.raft.membership.RaftConfig;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.ThreadScheduler;
import aloof.testing.Eventually;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single requests to a wiped member, from scripted peers, in orders that elections seldom make. */
final class VoteGateTest implements Network, Endpoint {
  private static final LogPosition BEST = new LogPosition(3, 7);
  private static final List<Member> MEMBERS =
      List.of(new Member("x", "x"), new Member("y", "y"), new Member("z", "z"));

  private final Map<String, BiFunction<Caller, RaftCall, ?>> handlers = new ConcurrentHashMap<>();
  private final Set<String> answering = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Long> group = new CompletableFuture<>();

  @Test
  void aWipedMemberKeepsThePromisesThatItMayHaveMade(@TempDir Path root) throws IOException {
    RaftConfig config = new RaftConfig(Role.GATEWAY, "z", MEMBERS, root);
    try (ThreadScheduler scheduler = new ThreadScheduler();
        RatisLog log = new RatisLog(config, this, this, scheduler, () -> 0, _ -> {})) {
      answering.add("x");
      log.start();
      assertThrows(Unavailable.class, () -> votes(6, BEST));
      assertThrows(Unavailable.class, () -> heartbeat(5));

      answering.add("y");
      Eventually.holds(
          "a comparison",
          () -> ((RaftStanding) send("x", MemberCalls.STANDING, ByteString.EMPTY)).getCompared());
      assertFalse(log.voting());
      assertEquals(AppendResult.NOT_LEADER, heartbeat(4));
      assertFalse(votes(5, BEST), "it may have voted in term 5");
      assertFalse(votes(6, new LogPosition(3, 6)), "it may have acknowledged entry 7");
      assertTrue(votes(6, BEST));
      assertFalse(log.replica().gate().allowsOwn(bid(6, BEST)), "it has voted for x in term 6");
      assertTrue(log.replica().gate().allowsOwn(bid(7, BEST)));
      assertEquals(AppendResult.SUCCESS, heartbeat(6));

      assertThrows(Refusal.class, () -> send("stranger", MemberCalls.STANDING, ByteString.EMPTY));
    }
  }

  private static RequestVoteRequestProto bid(long term, LogPosition last) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(fromX())
        .setCandidateTerm(term)
        .setCandidateLastEntry(last.toRatis().toProto())
        .build();
  }

  private boolean votes(long term, LogPosition last) throws IOException {
    return RequestVoteReplyProto.parseFrom(ratis(MemberCalls.VOTE, bid(term, last).toByteArray()))
        .getServerReply()
        .getSuccess();
  }

  private AppendResult heartbeat(long term) throws IOException {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromX())
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    return AppendEntriesReplyProto.parseFrom(
            ratis(MemberCalls.APPEND, request.build().toByteArray()))
        .getResult();
  }

  private static RaftRpcRequestProto.Builder fromX() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RatisSettings.id(0).toByteString())
        .setReplyId(RatisSettings.id(2).toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisSettings.GROUP));
  }

  private byte[] ratis(MemberCalls.Call<RatisReply> call, byte[] request) {
    return ((RatisReply) send("x", call, ByteString.copyFrom(request))).getRatis().toByteArray();
  }

  private Object send(String from, MemberCalls.Call<?> call, ByteString body) {
    RaftCall request = RaftCall.newBuilder().setGroup(group.join()).setRatis(body).build();
    return handlers.get(call.name()).apply(new Caller(Role.GATEWAY, "bank", from), request);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q extends Message, R extends Message> void serve(
      Method<Q, R> method, BiFunction<Caller, Q, R> handler) {
    handlers.put(method.name(), (caller, request) -> handler.apply(caller, (Q) request));
  }

  /** Peer x has the best log, and y has stood for election in term 5. */
  @Override
  @SuppressWarnings("unchecked")
  public <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    group.complete(((RaftCall) request).getGroup());
    if (!answering.contains(address) || !method.name().equals(MemberCalls.STANDING.name())) {
      return CompletableFuture.failedFuture(new Unavailable("down"));
    }
    boolean x = address.equals("x");
    return CompletableFuture.completedFuture(
        (R)
            RaftStanding.newBuilder()
                .setTerm(x ? 4 : 5)
                .setLast((x ? BEST : new LogPosition(3, 2)).toProto())
                .build());
  }
}
