package aloof.gateway;

import aloof.model.Unavailable;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Protocol;
import aloof.task.Failover;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds, among a few peers, the one that can answer a request for the leading coordinator. */
final class LeaderFinder {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NOTICE_AFTER = Duration.ofSeconds(30);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** How long the peer that answered last is asked alone. */
  private static final Duration HEAD_START = Duration.ofSeconds(2);

  /** After this long, the leader may be out of this machine's reach, and not of its followers'. */
  private static final Duration RELAY_AFTER = Duration.ofSeconds(2);

  private final Network network;
  private final Method<LeaderRequest, LeaderReply> method;
  private final Method<LeaderRequest, LeaderReply> relayed;
  private final Supplier<List<String>> addresses;
  private final Scheduler scheduler;
  private volatile Route answeredLast;

  /** For peers that pass nothing on. */
  LeaderFinder(
      Network network,
      Method<LeaderRequest, LeaderReply> method,
      Supplier<List<String>> addresses,
      Scheduler scheduler) {
    this(network, method, method, addresses, scheduler);
  }

  LeaderFinder(
      Network network,
      Method<LeaderRequest, LeaderReply> method,
      Method<LeaderRequest, LeaderReply> relayed,
      Supplier<List<String>> addresses,
      Scheduler scheduler) {
    this.network = network;
    this.method = method;
    this.relayed = relayed;
    this.answeredLast = new Route("", method);
    this.addresses = addresses;
    this.scheduler = scheduler;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  /**
   * @param silence how long to go on while no coordinator answers at all
   * @param limit how long to go on while some answer but none leads
   * @param notices told once why the wait is long
   */
  LeaderReply ask(
      Supplier<LeaderRequest> request, Duration silence, Duration limit, Consumer<String> notices) {
    Route last = answeredLast;
    String favorite = last.address();
    Supplier<List<String>> order =
        () ->
            addresses.get().stream()
                .sorted(Comparator.comparing(a -> !a.equals(favorite)))
                .toList();
    Wait wait = new Wait(silence, limit, notices);
    Answer answer =
        new Failover<>(scheduler, order, favorite.isEmpty() ? Duration.ZERO : HEAD_START, RETRY)
            .ask(
                address -> {
                  Route route = route(address, last, wait);
                  return network
                      .call(address, route.method(), request.get(), CALL_TIMEOUT)
                      .thenApply(reply -> new Answer(route, wait.hear(reply)));
                },
                wait::check);
    answeredLast = answer.route();
    return answer.reply();
  }

  private Route route(String address, Route last, Wait wait) {
    if (scheduler.nanos() - wait.began > RELAY_AFTER.toNanos()) {
      return new Route(address, relayed);
    }
    return address.equals(last.address()) ? last : new Route(address, method);
  }

  private record Route(String address, Method<LeaderRequest, LeaderReply> method) {}

  private record Answer(Route route, LeaderReply reply) {}

  /** How long one request has waited, and what the peers that can't answer it have said. */
  private final class Wait {
    private final Duration silence;
    private final Duration limit;
    private final Consumer<String> notices;
    private final long began = scheduler.nanos();
    private volatile long coordinatorHeardAt = began;
    private volatile long troubleHeardAt = began;
    private volatile String trouble = "";
    private boolean noticed;

    Wait(Duration silence, Duration limit, Consumer<String> notices) {
      this.silence = silence;
      this.limit = limit;
      this.notices = notices;
    }

    LeaderReply hear(LeaderReply reply) {
      if (!reply.getNotLeading()) {
        return reply;
      }
      if (!reply.hasLinkTrouble()) {
        coordinatorHeardAt = scheduler.nanos();
      }
      String said = reply.hasLinkTrouble() ? reply.getLinkTrouble() : LinkTrouble.NO_LEADER;
      if (!said.isEmpty()) {
        trouble = said;
        troubleHeardAt = scheduler.nanos();
      }
      throw new Unavailable(said);
    }

    void check(Unavailable failure) {
      long now = scheduler.nanos();
      String said = String.valueOf(failure.getMessage());
      if (Protocol.isMismatch(said)) {
        trouble = said;
        troubleHeardAt = now;
      }
      if (now - coordinatorHeardAt > silence.toNanos() || now - began > limit.toNanos()) {
        throw new Unavailable(reason());
      }
      if (!noticed && now - began > NOTICE_AFTER.toNanos()) {
        noticed = true;
        notices.accept(reason() + " Waiting.");
      }
    }

    private String reason() {
      return !trouble.isEmpty() && scheduler.nanos() - troubleHeardAt < CALL_TIMEOUT.toNanos()
          ? trouble
          : "No coordinator can be reached through " + String.join(", ", addresses.get()) + ".";
    }
  }
}
