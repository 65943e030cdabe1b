package aloof.raft.membership;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.RaftCall;
import aloof.proto.RaftResult;
import aloof.proto.RaftStanding;
import aloof.proto.RatisReply;
import aloof.proto.Seating;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import com.google.common.hash.Hashing;
import com.google.protobuf.BoolValue;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Calls between the members of one group, who are known by their seats. Nobody else is served.
 *
 * <p>A call counts only if both ends knew the same seating from its start to its end. So once a
 * seat's new holder has heard from all other members, the old one can reach none of them, and what
 * it promised is in their answers. The new holder is then that member with an empty disk, and the
 * {@code VoteFloor} covers it.
 */
public final class MemberCalls {
  public record Call<R extends Message>(String name, R reply) {}

  public static final Call<RatisReply> VOTE =
      new Call<>("raft.vote", RatisReply.getDefaultInstance());
  public static final Call<RatisReply> APPEND =
      new Call<>("raft.append", RatisReply.getDefaultInstance());
  public static final Call<RatisReply> INSTALL =
      new Call<>("raft.install", RatisReply.getDefaultInstance());
  public static final Call<RaftStanding> STANDING =
      new Call<>("raft.standing", RaftStanding.getDefaultInstance());
  public static final Call<RaftStanding> READ =
      new Call<>("raft.read", RaftStanding.getDefaultInstance());
  public static final Call<RaftResult> SUBMIT =
      new Call<>("raft.submit", RaftResult.getDefaultInstance());

  public static final Call<BytesValue> FETCH =
      new Call<>("raft.fetch", BytesValue.getDefaultInstance());
  public static final Call<BoolValue> PREPARE =
      new Call<>("raft.prepare", BoolValue.getDefaultInstance());

  private final RaftConfig config;
  private final Network network;

  private final List<Integer> others;

  /** What each of the others last said that it supports. */
  private final Map<Integer, Integer> supportedLevels = new ConcurrentHashMap<>();

  private final LongSupplier founding;
  private final long process;

  /**
   * @param founding that of this member's log. What members have only heard keeps none apart, since
   *     an emptied group may have heard of the founding that it is about to replace
   */
  public MemberCalls(RaftConfig config, Network network, LongSupplier founding, long process) {
    this.config = config;
    this.network = network;
    this.founding = founding;
    this.process = process;

    int self = config.seat();
    others = IntStream.range(0, config.size()).filter(s -> s != self).boxed().toList();
  }

  public List<Integer> others() {
    return others;
  }

  public long founding() {
    return founding.getAsLong();
  }

  /** See {@link aloof.raft.ReplicatedLog#process}. */
  public long process() {
    return process;
  }

  public String name(int seat) {
    return config.seats().current().getHolders(seat).getName();
  }

  /** Every failure is {@link Unavailable}: to a log's user, a refusal comes from its machine. */
  public <R extends Message> CompletableFuture<R> call(
      int seat, Call<R> call, RaftCall.Builder request, Duration timeout) {
    Seating seating = config.seats().current();
    if (!seated(seating)) {
      return CompletableFuture.failedFuture(new Unavailable(config.self() + " has lost its seat."));
    }
    return network
        .call(
            seating.getHolders(seat).getAddress(),
            method(call),
            request.setGroup(hash(seating)).setFounding(founding()).build(),
            timeout)
        .thenApply(reply -> unlessChanged(seating, reply))
        .exceptionally(
            e -> {
              throw new Unavailable(name(seat) + ": " + e.getMessage(), e);
            });
  }

  public CompletableFuture<RaftStanding> standing(int seat, Duration timeout) {
    return call(seat, STANDING, RaftCall.newBuilder(), timeout)
        .thenApply(
            standing -> {
              supportedLevels.put(seat, standing.getSupportedLevel());
              return standing;
            });
  }

  /** See {@link Network#refuses}. */
  public boolean refuses(int seat) {
    return network.refuses(config.seats().current().getHolders(seat).getAddress());
  }

  /** The highest feature level that this member has heard the other one support, or 0. */
  public int supportedLevel(int seat) {
    return supportedLevels.getOrDefault(seat, 0);
  }

  public <R extends Message> void serve(
      Endpoint endpoint, Call<R> call, Function<RaftCall, R> handler) {
    endpoint.serve(
        method(call),
        (caller, request) -> {
          Seating seating = config.seats().current();
          if (others.stream()
              .noneMatch(seat -> seating.getHolders(seat).getName().equals(caller.name()))) {
            throw new Refusal(caller.name() + " is not a member of this Raft group.");
          }
          if (request.getGroup() != hash(seating)
              || Seats.areApart(request.getFounding(), founding())
              || !seated(seating)) {
            throw new Refusal(config.self() + " has another list of Raft members.");
          }
          return unlessChanged(seating, handler.apply(request));
        });
  }

  private boolean seated(Seating seating) {
    return !Seats.areApart(founding(), seating.getFounding()) && config.isSeatedIn(seating);
  }

  private <R> R unlessChanged(Seating seating, R reply) {
    if (config.seats().current().getVersion() != seating.getVersion()) {
      throw new Unavailable("The group's members have just changed.");
    }
    return reply;
  }

  private static long hash(Seating seating) {
    return Hashing.sha256()
        .hashBytes(seating.toBuilder().clearFounding().build().toByteArray())
        .asLong();
  }

  private <R extends Message> Method<RaftCall, R> method(Call<R> call) {
    Method<RaftCall, R> method =
        new Method<>(
            call.name(), RaftCall.getDefaultInstance(), call.reply(), Set.of(config.role()));
    // Bulk files would fill the socket that heartbeats need.
    return call.equals(FETCH) ? method : method.forRaft();
  }
}
