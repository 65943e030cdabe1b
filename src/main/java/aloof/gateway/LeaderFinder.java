package aloof.gateway;

import aloof.model.Unavailable;
import aloof.proto.LeaderReply;
import aloof.proto.LeaderRequest;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Finds, among a few peers, the one that can answer a request for the leading coordinator. */
final class LeaderFinder {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NOTICE_AFTER = Duration.ofSeconds(30);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** How long the peer that answered last is asked alone. */
  private static final Duration HEAD_START = Duration.ofSeconds(2);

  private final Network network;
  private final Method<LeaderRequest, LeaderReply> method;
  private final List<String> addresses;
  private final Scheduler scheduler;
  private volatile String answeredLast = "";

  LeaderFinder(
      Network network,
      Method<LeaderRequest, LeaderReply> method,
      List<String> addresses,
      Scheduler scheduler) {
    this.network = network;
    this.method = method;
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
    boolean noticed = false;
    long began = scheduler.nanos();
    long heard = began;
    String favorite = answeredLast;
    Map<String, CompletableFuture<LeaderReply>> calls = new TreeMap<>();
    Map<String, Long> retryAt = new TreeMap<>();
    while (true) {
      long now = scheduler.nanos();
      for (String address : addresses) {
        CompletableFuture<LeaderReply> call = calls.get(address);
        if (call != null && call.isDone()) {
          calls.remove(address);
          Optional<LeaderReply> reply = outcome(call);
          if (reply.isPresent() && !reply.get().getNotLeading()) {
            answeredLast = address;
            return reply.get();
          }
          heard = reply.isPresent() ? now : heard;
          favorite = "";
          retryAt.put(address, now + RETRY.toNanos());
        }
      }
      boolean someAnswer = heard != began && now - heard < CALL_TIMEOUT.toNanos();
      if (now - heard > silence.toNanos() || now - began > limit.toNanos()) {
        throw new Unavailable(trouble(someAnswer));
      }
      if (!noticed && now - began > NOTICE_AFTER.toNanos()) {
        noticed = true;
        notices.accept(trouble(someAnswer) + " Waiting.");
      }
      boolean everyone = favorite.isEmpty() || now - began > HEAD_START.toNanos();
      for (String address : addresses) {
        if ((everyone || address.equals(favorite))
            && !calls.containsKey(address)
            && now - retryAt.getOrDefault(address, now) >= 0) {
          calls.put(address, network.call(address, method, request.get(), CALL_TIMEOUT));
        }
      }
      scheduler.await(
          CompletableFuture.anyOf(calls.values().toArray(CompletableFuture<?>[]::new)), RETRY);
    }
  }

  private String trouble(boolean someAnswer) {
    return someAnswer
        ? "The coordinators have no leader: most of them must be up and reach each other."
        : "No coordinator can be reached through " + String.join(", ", addresses) + ".";
  }

  private Optional<LeaderReply> outcome(CompletableFuture<LeaderReply> call) {
    try {
      return Optional.of(scheduler.join(call));
    } catch (Unavailable e) {
      return Optional.empty();
    }
  }
}
