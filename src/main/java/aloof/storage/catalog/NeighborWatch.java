package aloof.storage.catalog;

import aloof.proto.BankMachine;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Has silence noticed as soon in a large bank as in a small one. Its {@link Heartbeats} are too
 * rare for that, so each node pings the next, and tells the members only when that fails. They then
 * ask the machine themselves: see {@link Roster#doubt}.
 */
public record NeighborWatch(String self, BankConfig config, Network network, Scheduler scheduler) {
  private static final Duration PING_TIME = Duration.ofSeconds(1);
  private static final Duration REPORT_TIME = Duration.ofSeconds(5);

  /** To be called every second. */
  public void step(Placement placement, List<String> down) {
    if (Heartbeats.areRare(placement.machines().size())) {
      next(placement.machines(), down).ifPresent(this::ping);
    }
  }

  private Optional<BankMachine> next(List<BankMachine> machines, List<String> down) {
    int own = machines.stream().map(BankMachine::getName).toList().indexOf(self);
    return IntStream.range(1, machines.size())
        .mapToObj(step -> machines.get((own + step) % machines.size()))
        .filter(machine -> !down.contains(machine.getName()))
        .findFirst();
  }

  private void ping(BankMachine neighbor) {
    CompletableFuture<?> ping =
        network.call(neighbor.getAddress(), BankCalls.PING, BankCalls.VOID, PING_TIME);
    if (!scheduler.await(ping, PING_TIME) || ping.isCompletedExceptionally()) {
      for (String member : config.members()) {
        var _ = network.call(member, BankCalls.DOUBT, neighbor, REPORT_TIME);
      }
    }
  }
}
