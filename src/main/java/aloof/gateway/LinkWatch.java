package aloof.gateway;

import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Tells any member whether its bank is linked, by asking the others while someone wants to know.
 */
final class LinkWatch {
  static final Method<Empty, BoolValue> LINKED =
      new Method<>(
          "gateway.Linked",
          Empty.getDefaultInstance(),
          BoolValue.getDefaultInstance(),
          Set.of(Role.GATEWAY));
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final Duration WAIT = Duration.ofMillis(300);

  /** A yes is believed for this long, so that a failover does not show as an outage. */
  private static final Duration BELIEVED = Duration.ofSeconds(4);

  private final Supplier<List<String>> members;
  private final Network network;
  private final Scheduler scheduler;
  private final Signal confirmed;
  private final AtomicLong askedAt;
  private volatile long confirmedAt;

  LinkWatch(Supplier<List<String>> members, Network network, Scheduler scheduler) {
    this.members = members;
    this.network = network;
    this.scheduler = scheduler;
    confirmed = new Signal(scheduler);
    confirmedAt = scheduler.nanos() - BELIEVED.toNanos();
    askedAt = new AtomicLong(confirmedAt);
  }

  boolean anyLinked() {
    long now = scheduler.nanos();
    long last = askedAt.get();
    if (now - last > ASK_EVERY.toNanos() && askedAt.compareAndSet(last, now)) {
      for (String member : members.get()) {
        var _ =
            network
                .call(member, LINKED, Empty.getDefaultInstance(), BELIEVED)
                .thenAccept(this::note);
      }
    }
    return confirmed.until(
        () -> scheduler.nanos() - confirmedAt < BELIEVED.toNanos(),
        WAIT.minusNanos(now - askedAt.get()));
  }

  private void note(BoolValue linked) {
    if (linked.getValue()) {
      confirmedAt = scheduler.nanos();
      confirmed.fire();
    }
  }
}
