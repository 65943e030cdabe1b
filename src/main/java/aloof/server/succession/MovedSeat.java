package aloof.server.succession;

import aloof.model.Unavailable;
import aloof.proto.PeerAddress;
import aloof.raft.membership.Seats;
import aloof.rpc.Method;
import aloof.rpc.Network;
import aloof.rpc.Role;
import aloof.server.monitoring.StatusService;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.protobuf.Empty;
import java.time.Duration;
import java.util.Set;

/**
 * Says when a moved member's old host may be switched off. It may hold one of only two copies of a
 * commit, and its successor doesn't run yet, so those who stay must have the whole log first.
 */
public final class MovedSeat {
  private static final Method<PeerAddress, Empty> SETTLE =
      new Method<>(
          "server.settleMove",
          PeerAddress.getDefaultInstance(),
          Empty.getDefaultInstance(),
          Set.of(Role.OPERATOR, Role.CLIENT));

  private static final Duration WAIT = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private MovedSeat() {}

  /** Waits until a member's seat is at its new address, and nothing depends on its old disk. */
  static void await(ClusterFolder folder, Network network, String name, Machine to) {
    var moved = PeerAddress.newBuilder().setName(name).setAddress(to.address()).build();
    long deadline = folder.scheduler().nanos() + WAIT.toNanos();
    while (true) {
      try {
        folder.askMembers(to.bank(), network, SETTLE, moved);
        return;
      } catch (Unavailable e) {
        if (folder.scheduler().nanos() > deadline) {
          throw new Unavailable(
              "The seat of %s has not moved yet. Keep its old host and the other members running, and repeat the command."
                  .formatted(name),
              e);
        }
      }
      folder.scheduler().sleep(PAUSE);
    }
  }

  public static void serve(HeldSeat seat) {
    seat.serve(
        SETTLE,
        (_, to) -> {
          if (Seats.named(to.getName(), seat.log.seating())
              .filter(holder -> !holder.getAddress().equals(to.getAddress()))
              .isPresent()) {
            throw new Unavailable(to.getName() + " has its seat at the old address.");
          }
          // Of two members, both have every commit, and the one that stays can make no more.
          if (seat.config.size() > 2) {
            seat.log.replicate(StatusService.PATIENCE);
          }
          return Empty.getDefaultInstance();
        });
  }
}
