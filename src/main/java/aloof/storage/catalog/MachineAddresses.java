package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.BankMachine.State;
import java.util.List;
import java.util.Optional;

/**
 * Where the catalog has a bank's machines. A machine's first heartbeat in a copy of the bank
 * registers its address, and after that only a command changes it.
 */
public final class MachineAddresses {
  /** In a domain that never resolves. */
  private static final String NOWHERE = "gone.invalid:1";

  private MachineAddresses() {}

  public static boolean isRegistered(BankMachine known, long copy) {
    return known.hasCopy() && known.getCopy() == copy;
  }

  /** Why a process that describes itself so may not serve, if it may not. */
  public static Optional<String> objection(Placement placement, BankMachine node) {
    // No two are registered at one address, so the usual caller costs no search.
    return placement
            .machine(node.getName())
            .filter(known -> isRegistered(known, node.getCopy()))
            .filter(known -> known.getAddress().equals(node.getAddress()))
            .isPresent()
        ? Optional.empty()
        : objection(placement.machines(), node);
  }

  private static Optional<String> objection(List<BankMachine> machines, BankMachine node) {
    for (BankMachine known : machines) {
      if (isRegistered(known, node.getCopy())
          && known.getName().equals(node.getName())
              != known.getAddress().equals(node.getAddress())) {
        return Optional.of(
            "%s is registered at %s, so %s doesn't serve at %s. Stop it, or use aloof machines --move."
                .formatted(known.getName(), known.getAddress(), node.getName(), node.getAddress()));
      }
    }
    return Optional.empty();
  }

  /**
   * Takes in a node that sent a heartbeat: new, back, in another rack or in a new copy of its bank.
   */
  static BankLayout present(BankLayout layout, BankMachine node) {
    int index = PartitionLayouts.indexOf(layout, node.getName());
    if (index < 0) {
      return PartitionLayouts.rebalance(vacate(layout, node).addMachines(node));
    }
    BankMachine known = layout.getMachines(index);
    BankMachine now =
        node.toBuilder()
            .setState(known.getState() == State.AWAY ? State.ACTIVE : known.getState())
            .setOldRank(Math.max(known.getOldRank(), node.getOldRank()))
            .build();
    boolean refused =
        node.hasCopy()
            ? objection(layout.getMachinesList(), node).isPresent()
            : node.getOldRank() < known.getOldRank()
                && !node.getAddress().equals(known.getAddress());
    if (refused || now.equals(known)) {
      return layout;
    }
    BankLayout.Builder next = vacate(layout, node).setMachines(index, now);
    return now.getRack().equals(known.getRack()) ? next.build() : PartitionLayouts.rebalance(next);
  }

  static BankLayout move(BankLayout layout, BankMachine to) {
    int index = PartitionLayouts.require(layout, to.getName());
    for (BankMachine other : layout.getMachinesList()) {
      if (isRegistered(other, to.getCopy())
          && other.getAddress().equals(to.getAddress())
          && !other.getName().equals(to.getName())) {
        throw new Refusal(other.getName() + " is at " + to.getAddress() + ".");
      }
    }
    BankMachine known = layout.getMachines(index);
    BankMachine now = known.toBuilder().setAddress(to.getAddress()).setCopy(to.getCopy()).build();
    return now.equals(known) ? layout : vacate(layout, to).setMachines(index, now).build();
  }

  /** A host that answered for two names would count as two copies of a piece. */
  private static BankLayout.Builder vacate(BankLayout layout, BankMachine arriving) {
    BankLayout.Builder next = PartitionLayouts.next(layout);
    next.getMachinesBuilderList().stream()
        .filter(other -> arriving.hasCopy() && other.getAddress().equals(arriving.getAddress()))
        .forEach(other -> other.setAddress(NOWHERE).clearCopy());
    return next;
  }
}
