package aloof.server.succession;

import aloof.model.Refusal;
import aloof.proto.PeerAddress;
import aloof.proto.SeatHolder;
import aloof.raft.membership.Member;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.server.monitoring.StatusService;
import aloof.server.process.Configs;
import aloof.server.setup.AddressBook;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan.Machine;
import com.google.protobuf.Empty;
import java.util.Optional;
import java.util.Set;

/** Gives a coordinator's seat to a process of the same name at another address. */
public final class CoordinatorMove {
  private static final Method<PeerAddress, Empty> MOVE =
      new Method<>(
          "server.move",
          PeerAddress.getDefaultInstance(),
          Empty.getDefaultInstance(),
          Set.of(Role.OPERATOR));

  private CoordinatorMove() {}

  /** Commits the move, and then writes it into the folder. It may be repeated. */
  public static void run(ClusterFolder folder, String name, Machine to) {
    AddressBook book = new AddressBook(folder.dir());
    book.checkMove(name, to);
    folder.askMembers(
        "",
        folder.operator(),
        MOVE,
        PeerAddress.newBuilder().setName(name).setAddress(to.address()).build());
    MovedSeat.await(folder, folder.operator(), name, to);
    book.move(name, to);
  }

  public static void serve(HeldSeat seat) {
    seat.serve(
        MOVE,
        (_, to) -> {
          Member moved = new Member(to.getName(), Configs.address(to.getAddress()).toString());
          seat.log.catchUp(StatusService.PATIENCE);
          Optional<String> there =
              seat.config.seats().current().getHoldersList().stream()
                  .filter(holder -> holder.getAddress().equals(moved.address()))
                  .map(SeatHolder::getName)
                  .findFirst();
          if (there.isEmpty()) {
            seat.log.handOver(moved.name(), moved);
          } else if (!there.get().equals(moved.name())) {
            throw new Refusal(there.get() + " is at " + moved.address() + ".");
          }
          return Empty.getDefaultInstance();
        });
  }
}
