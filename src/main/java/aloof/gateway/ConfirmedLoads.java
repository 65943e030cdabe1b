package aloof.gateway;

import aloof.proto.LoadReceipt;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells which stored loads are acknowledged. Only a gateway that has had the link knows, so a load
 * may be called unconfirmed for too long, but never confirmed too early.
 *
 * @param members the addresses of the bank's gateways
 */
public record ConfirmedLoads(Network network, Supplier<List<String>> members, Scheduler scheduler) {
  /** The last position that the coordinators have confirmed to this gateway. */
  static final Method<Empty, Int64Value> POSITION =
      new Method<>(
          "gateway.ConfirmedPosition",
          Empty.getDefaultInstance(),
          Int64Value.getDefaultInstance(),
          LoadConfirmer.CONFIRM.callers());

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  public Predicate<LoadReceipt> among(List<LoadReceipt> loads) {
    long newest = loads.stream().mapToLong(LoadReceipt::getPosition).max().orElse(0);
    var confirmed = new AtomicLong();
    var allConfirmed = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] answers =
        members.get().stream()
            .map(member -> network.call(member, POSITION, Empty.getDefaultInstance(), PATIENCE))
            .map(
                call ->
                    call.thenAccept(
                        position -> {
                          if (confirmed.accumulateAndGet(position.getValue(), Math::max)
                              >= newest) {
                            allConfirmed.complete(true);
                          }
                        }))
            .toArray(CompletableFuture<?>[]::new);
    scheduler.await(
        CompletableFuture.anyOf(allConfirmed, CompletableFuture.allOf(answers)), PATIENCE);
    long last = confirmed.get();
    return load -> load.getPosition() <= last;
  }
}
