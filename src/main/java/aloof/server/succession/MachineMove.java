package aloof.server.succession;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.MachineHealth;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.membership.Seats;
import aloof.server.setup.AddressBook;
import aloof.server.setup.ClusterFolder;
import aloof.server.setup.ConsortiumPlan.Machine;
import aloof.storage.load.BankClient;
import java.util.List;

/** Registers another address for a machine of a running bank. */
public final class MachineMove {
  private MachineMove() {}

  /** Commits the move, and then writes it into the folder. It may be repeated. */
  public static void run(ClusterFolder folder, String name, Machine to) {
    AddressBook book = new AddressBook(folder.dir());
    BankClient client = folder.client(to.bank());
    book.requireOwn(to.bank());
    book.checkMove(name, to);
    requireOthersVote(name, client.health().getMachinesList(), folder.seating(to.bank()));
    client.moveMachine(
        BankMachine.newBuilder()
            .setName(name)
            .setAddress(to.address())
            .setCopy(folder.copy(to.bank()).value())
            .build());
    if (Seats.named(name, folder.seating(to.bank())).isPresent()) {
      // The leader's Succession moves a seat to its holder's registered address.
      MovedSeat.await(folder, folder.bank(to.bank()), name, to);
    }
    book.move(name, to);
  }

  private static void requireOthersVote(
      String name, List<MachineHealth> machines, Seating seating) {
    if (Seats.named(name, seating).isEmpty()) {
      return;
    }
    if (seating.getHoldersCount() == 1) {
      throw new Refusal(name + " is the only gateway. Stop the bank, and use aloof relocate.");
    }
    for (SeatHolder other : seating.getHoldersList()) {
      if (!other.getName().equals(name)
          && machines.stream().noneMatch(m -> m.getName().equals(other.getName()) && votes(m))) {
        throw new Unavailable(
            "%s can move only while %s votes. Start that one, or stop the bank and use aloof relocate."
                .formatted(name, other.getName()));
      }
    }
  }

  private static boolean votes(MachineHealth machine) {
    return machine.getUp() && machine.getVoting();
  }
}
