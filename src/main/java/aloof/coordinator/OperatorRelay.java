package aloof.coordinator;

import aloof.gateway.ConsortiumClient;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.raft.ReplicatedLog;
import aloof.rpc.Caller;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Failover;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes operators' requests, and passes them on for one who can't reach the leader. */
record OperatorRelay(
    Supplier<List<String>> members, ReplicatedLog log, Network network, Scheduler scheduler) {
  private static final Method<LeaderRequest, LeaderReply> PASSED_ON =
      new Method<>(
          "coordinator.PassedOn",
          LeaderRequest.getDefaultInstance(),
          LeaderReply.getDefaultInstance(),
          Set.of(Role.COORDINATOR));

  /** Shorter than the operator's call. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final Duration RETRY = Duration.ofMillis(200);

  /**
   * @param desk this coordinator's own answer
   */
  void serve(Endpoint endpoint, Function<LeaderRequest, LeaderReply> desk) {
    endpoint.serve(
        ConsortiumClient.LEADER, (caller, request) -> desk.apply(permitted(caller, request)));
    endpoint.serve(PASSED_ON, (_, request) -> desk.apply(request));
    endpoint.serve(
        ConsortiumClient.ANY,
        (caller, request) -> {
          LeaderReply own = desk.apply(permitted(caller, request));
          return own.getNotLeading() ? passOn(request).orElse(own) : own;
        });
  }

  /** Whoever gives a bank another authority can speak for it. */
  private static LeaderRequest permitted(Caller caller, LeaderRequest request) {
    if (caller.isGivenOut() && request.getSettings().getAdmit().getReplace()) {
      throw new Refusal("Only the consortium's own folder may replace a bank's authority.");
    }
    return request;
  }

  /** Ends as soon as this member no longer follows that leader, since it may be the next. */
  private Optional<LeaderReply> passOn(LeaderRequest request) {
    Optional<String> leader = log.leader();
    if (leader.isEmpty()) {
      return Optional.empty();
    }
    long start = scheduler.nanos();
    try {
      return Optional.of(
          new Failover<>(scheduler, members, Duration.ZERO, RETRY)
              .ask(
                  member ->
                      network
                          .call(member, PASSED_ON, request, PATIENCE)
                          .thenApply(OperatorRelay::ofLeader),
                  last -> {
                    if (!log.leader().equals(leader)
                        || scheduler.nanos() - start > PATIENCE.toNanos()) {
                      throw last;
                    }
                  }));
    } catch (Unavailable _) {
      return Optional.empty();
    }
  }

  private static LeaderReply ofLeader(LeaderReply reply) {
    if (reply.getNotLeading()) {
      throw new Unavailable("It doesn't lead.");
    }
    return reply;
  }
}
