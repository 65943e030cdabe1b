package aloof.coordinator;

import aloof.raft.ReplicatedLog;
import aloof.rpc.Endpoint;
import aloof.rpc.Link;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A bank without a link dials every coordinator, and the followers hold its links open. So a leader
 * can learn that a bank reaches a follower but not itself, and gives way.
 */
final class DialWatch {
  private static final Method<StringValue, BoolValue> HOLDS =
      new Method<>(
          "coordinator.HoldsLink",
          StringValue.getDefaultInstance(),
          BoolValue.getDefaultInstance(),
          Set.of(Role.COORDINATOR));

  private static final Duration PAUSE = Duration.ofSeconds(3);

  /** Leaves a bank the time to try its other gateways first, which disturbs no other bank. */
  private static final int SIGHTINGS = 10;

  private final Supplier<List<String>> members;
  private final ReplicatedLog log;
  private final Network network;
  private final Scheduler scheduler;
  private final Multiset<String> open = ConcurrentHashMultiset.create();

  /** How often each bank was found at another coordinator since it last dialed this one. */
  private final Map<String, Integer> sightings = new ConcurrentHashMap<>();

  DialWatch(
      Supplier<List<String>> members,
      ReplicatedLog log,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler) {
    this.members = members;
    this.log = log;
    this.network = network;
    this.scheduler = scheduler;
    endpoint.serve(HOLDS, (_, bank) -> BoolValue.of(open.contains(bank.getValue())));
  }

  void dialed(Link<?> link) {
    String bank = link.peer().bank();
    open.add(bank);
    sightings.remove(bank);
    var _ = link.closed().thenRun(() -> open.remove(bank));
  }

  /**
   * Never returns.
   *
   * @param unreachable the banks without a link, or none unless this coordinator leads
   */
  void watchForever(Supplier<List<String>> unreachable) {
    while (true) {
      scheduler.sleep(PAUSE);
      List<String> away = unreachable.get().stream().filter(bank -> !open.contains(bank)).toList();
      sightings.keySet().retainAll(away);
      var asked = away.stream().flatMap(this::ask).toList();
      for (String bank :
          asked.stream().flatMap(answer -> scheduler.join(answer).stream()).distinct().toList()) {
        if (sightings.merge(bank, 1, Integer::sum) >= SIGHTINGS) {
          log.resign(bank + " reaches another coordinator, but not this one");
        }
      }
    }
  }

  /** Each member's answer: the bank, if it has a link open there. */
  private Stream<CompletableFuture<Optional<String>>> ask(String bank) {
    return members.get().stream()
        .map(member -> network.call(member, HOLDS, StringValue.of(bank), PAUSE))
        .map(
            call ->
                call.handle(
                    (holds, _) ->
                        Optional.of(bank).filter(_ -> holds != null && holds.getValue())));
  }
}
