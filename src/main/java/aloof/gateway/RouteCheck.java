package aloof.gateway;

import aloof.raft.ReplicatedLog;
import aloof.rpc.Dialer;
import aloof.rpc.Endpoint;
import aloof.rpc.Link;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.task.Scheduler;
import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Only a bank's leader dials, so its own broken route would cut off the whole bank. A leader
 * without a link gives way if another member reaches more coordinators. An outage of the whole
 * site, or of the coordinators, costs no election.
 */
final class RouteCheck {
  private static final Method<Empty, Int32Value> REACHED =
      new Method<>(
          "gateway.CoordinatorsReached",
          Empty.getDefaultInstance(),
          Int32Value.getDefaultInstance(),
          Set.of(Role.GATEWAY));

  /** Longer than the coordinators' own failover. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** A refused handshake has closed the link by then, also through a proxy. */
  private static final Duration HANDSHAKE = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Supplier<List<String>> members;
  private final Supplier<List<String>> coordinators;
  private final ReplicatedLog log;
  private final Dialer dialer;
  private final Network network;
  private final Scheduler scheduler;

  RouteCheck(
      Supplier<List<String>> members,
      Supplier<List<String>> coordinators,
      ReplicatedLog log,
      Dialer dialer,
      Network network,
      Endpoint endpoint,
      Scheduler scheduler) {
    this.members = members;
    this.coordinators = coordinators;
    this.log = log;
    this.dialer = dialer;
    this.network = network;
    this.scheduler = scheduler;
    endpoint.serve(REACHED, (_, _) -> Int32Value.of(reached()));
  }

  /**
   * Never returns.
   *
   * @param answered whether this member has a link, or the coordinators' reason for having none
   */
  void checkForever(BooleanSupplier answered) {
    BooleanSupplier stranded = () -> log.leaderTerm() != 0 && !answered.getAsBoolean();
    long since = scheduler.nanos();
    while (true) {
      scheduler.sleep(PAUSE);
      if (!stranded.getAsBoolean()) {
        since = scheduler.nanos();
      } else if (scheduler.nanos() - since >= PATIENCE.toNanos()) {
        if (anotherReachesMore() && stranded.getAsBoolean()) {
          log.resign("another gateway reaches more coordinators");
        }
        since = scheduler.nanos();
      }
    }
  }

  /** It tries before and after the others, in case a coordinator starts or stops meanwhile. */
  private boolean anotherReachesMore() {
    int before = reached();
    var asked =
        members.get().stream()
            .map(
                member ->
                    network
                        .call(
                            member, REACHED, Empty.getDefaultInstance(), HANDSHAKE.multipliedBy(2))
                        .handle((answer, _) -> answer == null ? 0 : answer.getValue()))
            .toList();
    int most = asked.stream().map(scheduler::join).reduce(0, Math::max);
    return most > before && most > reached();
  }

  /** Opens a link to each coordinator and says nothing, so only handshakes leave the site. */
  private int reached() {
    var links = coordinators.get().stream().map(address -> dialer.dial(address, _ -> {})).toList();
    try {
      scheduler.sleep(HANDSHAKE);
      return (int) links.stream().filter(Link::isAnswered).count();
    } finally {
      links.forEach(Link::close);
    }
  }
}
