package aloof.node;

import aloof.proto.BankMachine;
import aloof.rpc.Network;
import aloof.storage.catalog.BankCalls;
import aloof.task.Scheduler;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the machines that a node can't call, which heartbeats to the members don't show. Each turn
 * pings only the next one, and those that failed, so that a large bank's nodes do no more work.
 */
final class PeerWatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int FAILURES = 3;

  private final Network network;
  private final Scheduler scheduler;

  /** By machine, the pings that have failed since the last answer. */
  private final SortedMap<String, Integer> failures = new TreeMap<>();

  private int turn;
  private volatile List<String> unreachable = List.of();

  PeerWatch(String self, Network network, Scheduler scheduler) {
    this.network = network;
    this.scheduler = scheduler;
    // So that the nodes don't all call the same machine at once.
    turn = self.hashCode();
  }

  /** For one thread. A machine that is known to be down gets no ping out of turn. */
  void step(List<BankMachine> machines, List<String> down) {
    turn++;
    Map<String, CompletableFuture<?>> pings = new TreeMap<>();
    for (int i = 0; i < machines.size(); i++) {
      String name = machines.get(i).getName();
      if (i == Math.floorMod(turn, machines.size())
          || (failures.containsKey(name) && !down.contains(name))) {
        pings.put(
            name,
            network.call(machines.get(i).getAddress(), BankCalls.PING, BankCalls.VOID, TIMEOUT));
      }
    }
    pings.forEach(
        (name, ping) -> {
          if (scheduler.await(ping, TIMEOUT) && !ping.isCompletedExceptionally()) {
            failures.remove(name);
          } else {
            failures.merge(name, 1, Integer::sum);
          }
        });
    unreachable = List.copyOf(Maps.filterValues(failures, count -> count >= FAILURES).keySet());
  }

  /** By name. Never blocks. */
  List<String> unreachable() {
    return unreachable;
  }
}
