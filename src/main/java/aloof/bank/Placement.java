package aloof.bank;

import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.BankMachine.State;
import aloof.store.Keys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Which machines hold each partition, and which stand in for them. Immutable. */
final class Placement {
  private final BankLayout layout;
  private final int copies;
  private final List<List<BankMachine>> ranked;

  Placement(BankLayout layout) {
    this.layout = layout;
    this.copies = layout.getPartitions() == 0 ? 0 : layout.getHomesCount() / layout.getPartitions();
    this.ranked = IntStream.range(0, layout.getPartitions()).mapToObj(this::rank).toList();
  }

  /** This object again, unless the layout has changed. */
  Placement update(BankLayout latest) {
    return latest.getEpoch() == epoch() ? this : new Placement(latest);
  }

  private List<BankMachine> rank(int partition) {
    List<Integer> order = new ArrayList<>();
    for (int copy = 0; copy < copies; copy++) {
      order.add(layout.getHomes(copy * partitions() + partition));
    }
    // Each partition has its own order of stand-ins, so one machine's share spreads over many.
    order.addAll(
        IntStream.range(0, layout.getMachinesCount())
            .boxed()
            .filter(machine -> !order.contains(machine))
            .sorted(Comparator.comparingLong(machine -> Keys.mix((partition + 1L) << 32 | machine)))
            .toList());
    return order.stream()
        .map(layout::getMachines)
        .sorted(Comparator.comparingInt(BankMachine::getStateValue))
        .toList();
  }

  long epoch() {
    return layout.getEpoch();
  }

  int partitions() {
    return layout.getPartitions();
  }

  /** Three, or all machines of a smaller bank. */
  int copies() {
    return copies;
  }

  List<BankMachine> machines() {
    return layout.getMachinesList();
  }

  Optional<BankMachine> machine(String name) {
    return machines().stream().filter(machine -> machine.getName().equals(name)).findFirst();
  }

  /** Every machine: the holders, then stand-ins, then those away, then the retired. */
  List<BankMachine> ranked(int partition) {
    return ranked.get(partition);
  }

  /** The same without the retired, which take nothing new. */
  List<BankMachine> candidates(int partition) {
    return ranked(partition).stream().filter(m -> m.getState() != State.RETIRED).toList();
  }

  /** The machines that should hold the partition now. */
  List<BankMachine> holders(int partition) {
    return ranked(partition).subList(0, copies);
  }

  boolean holds(String node, int partition) {
    return holders(partition).stream().anyMatch(machine -> machine.getName().equals(node));
  }

  List<Integer> partitionsOf(String node) {
    return IntStream.range(0, partitions()).filter(p -> holds(node, p)).boxed().toList();
  }

  /** The partition's best machine that is not down. */
  Optional<BankMachine> firstUp(int partition, Collection<String> down) {
    return holders(partition).stream().filter(m -> !down.contains(m.getName())).findFirst();
  }
}
