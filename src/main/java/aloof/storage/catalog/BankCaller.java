package aloof.storage.catalog;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.Failover;
import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Blocking calls to a bank's machines. A busy machine gets all the time it needs, as long as it
 * answers pings; a silent one is given up within seconds, and tried last for a while.
 */
public final class BankCaller {
  private static final Duration PING_AFTER = Duration.ofMillis(500);
  private static final Duration LEAST_SILENCE = Duration.ofSeconds(4);
  private static final Duration MOST_SILENCE = Duration.ofSeconds(30);
  private static final Duration SUSPECT_FOR = Duration.ofSeconds(15);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
  private static final Duration MEMBER_TIMEOUT = Duration.ofSeconds(20);

  /** How long the catalog, or enough machines for a load, may be missing before a call fails. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private final List<String> members;
  private final Network network;
  private final Scheduler scheduler;
  private final Map<String, Long> failedAt = new ConcurrentHashMap<>();
  private long slowPingNanos;

  public BankCaller(List<String> members, Network network, Scheduler scheduler) {
    this.members = List.copyOf(members);
    this.network = network;
    this.scheduler = scheduler;
  }

  public <Q extends Message, R extends Message> R call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = network.call(address, method, request, timeout);
    try {
      while (!scheduler.await(reply, PING_AFTER)) {
        ping(address, reply);
      }
      R result = scheduler.join(reply);
      failedAt.remove(address);
      return result;
    } catch (Unavailable e) {
      failedAt.put(address, scheduler.nanos());
      throw e;
    }
  }

  private void ping(String address, CompletableFuture<?> reply) {
    long start = scheduler.nanos();
    Duration silence = allowedSilence();
    var ping = network.call(address, BankCalls.PING, BankCalls.VOID, silence);
    scheduler.await(CompletableFuture.anyOf(reply, ping), silence);
    if (!reply.isDone() && (!ping.isDone() || ping.isCompletedExceptionally())) {
      throw new Unavailable("The machine at " + address + " is silent.");
    }
    notePing(scheduler.nanos() - start);
  }

  /** When the whole bank, or this process, is overloaded, silence means less. */
  private synchronized Duration allowedSilence() {
    return Duration.ofNanos(
        Math.clamp(4 * slowPingNanos, LEAST_SILENCE.toNanos(), MOST_SILENCE.toNanos()));
  }

  private synchronized void notePing(long nanos) {
    slowPingNanos = Math.max(nanos, slowPingNanos - slowPingNanos / 16);
  }

  public boolean suspected(String address) {
    Long failed = failedAt.get(address);
    return failed != null && scheduler.nanos() - failed < SUSPECT_FOR.toNanos();
  }

  /** The same order, but with the machines that are down or failed lately at the end. */
  public List<BankMachine> bestFirst(List<BankMachine> machines, List<String> down) {
    return doubtfulLast(machines, m -> down.contains(m.getName()) || suspected(m.getAddress()));
  }

  private static <T> List<T> doubtfulLast(List<T> all, Function<T, Boolean> doubtful) {
    // Judged once each, since other threads may change the verdict during the sort.
    return all.stream()
        .map(one -> Map.entry(one, doubtful.apply(one)))
        .sorted(Comparator.comparing(Map.Entry::getValue))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Asks the catalog's members in turn until one answers. The request must be safe to repeat. */
  public <Q extends Message, R extends Message> R askCatalog(Method<Q, R> method, Q request) {
    long start = scheduler.nanos();
    return new Failover<>(
            scheduler, () -> doubtfulLast(members, this::suspected), Duration.ZERO, RETRY_PAUSE)
        .ask(
            member ->
                CompletableFuture.completedFuture(call(member, method, request, MEMBER_TIMEOUT)),
            failure -> {
              if (scheduler.nanos() - start > PATIENCE.toNanos()) {
                throw new Unavailable(
                    "The bank's catalog can't be reached: " + failure.getMessage(), failure);
              }
            });
  }
}
