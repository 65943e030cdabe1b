package aloof.storage.catalog;

import aloof.proto.BankLayout;
import aloof.proto.BankMachine;
import aloof.proto.BankMachine.State;
import aloof.storage.piece.IdKeys;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Which machines hold each partition, and which stand in for them. Safe for many threads. */
public final class Placement {
  /** The order in which machines are turned to. Only the first two take anything new. */
  private enum Standing {
    ACTIVE,
    AWAY,
    SPARED,
    RETIRED
  }

  private final BankLayout layout;
  private final int copies;
  private final Racks racks;
  private final List<Standing> standings;

  /** Each is sorted when it is first needed, since all together cost the square of a bank. */
  private final List<Supplier<List<BankMachine>>> ranked;

  private final List<List<BankMachine>> holders;
  private final Map<String, List<Integer>> shares = new HashMap<>();
  private final Map<String, Integer> indexes = new HashMap<>();
  private final int serving;

  public Placement(BankLayout layout) {
    this.layout = layout;
    this.racks = new Racks(layout);
    this.copies = layout.getPartitions() == 0 ? 0 : layout.getHomesCount() / layout.getPartitions();
    this.standings = IntStream.range(0, machines().size()).mapToObj(this::standing).toList();
    this.ranked =
        IntStream.range(0, partitions())
            .<Supplier<List<BankMachine>>>mapToObj(p -> Suppliers.memoize(() -> rank(p)))
            .toList();
    this.holders = IntStream.range(0, partitions()).mapToObj(this::findHolders).toList();
    this.serving = PartitionLayouts.serving(layout).size();
    machines().forEach(machine -> indexes.put(machine.getName(), indexes.size()));
    for (int p = 0; p < partitions(); p++) {
      for (BankMachine holder : holders(p)) {
        shares.computeIfAbsent(holder.getName(), _ -> new ArrayList<>()).add(p);
      }
    }
  }

  /** This object again, unless the layout has changed. */
  public Placement update(BankLayout latest) {
    return latest.getEpoch() == epoch() ? this : new Placement(latest);
  }

  private Standing standing(int machine) {
    State state = layout.getMachines(machine).getState();
    if (state == State.RETIRED) {
      return Standing.RETIRED;
    }
    if (layout.getSparedList().contains(machine)) {
      return Standing.SPARED;
    }
    return state == State.ACTIVE ? Standing.ACTIVE : Standing.AWAY;
  }

  private List<Integer> homes(int partition) {
    List<Integer> homes = new ArrayList<>();
    for (int copy = 0; copy < copies; copy++) {
      homes.add(layout.getHomes(copy * partitions() + partition));
    }
    return homes;
  }

  /** Homes that are active and in different domains come first in the ranking. */
  private List<BankMachine> findHolders(int partition) {
    List<BankMachine> found = new ArrayList<>();
    Set<Integer> domains = new HashSet<>();
    for (int home : homes(partition)) {
      if (standings.get(home) != Standing.ACTIVE || !domains.add(racks.domain(home))) {
        return ranked(partition).subList(0, copies);
      }
      found.add(layout.getMachines(home));
    }
    return List.copyOf(found);
  }

  private List<BankMachine> rank(int partition) {
    List<Integer> order = homes(partition);
    // Each partition has its own order of stand-ins, so one machine's share spreads over many.
    order.addAll(
        IntStream.range(0, layout.getMachinesCount())
            .boxed()
            .filter(machine -> !order.contains(machine))
            .sorted(
                Comparator.comparingLong(machine -> IdKeys.mix((partition + 1L) << 32 | machine)))
            .toList());
    order.sort(Comparator.comparing(standings::get));
    // The copies of a machine that is away go to a rack without one, as long as there is such a
    // rack.
    Set<Integer> domains = new HashSet<>();
    for (int at = 0; at < order.size() && domains.size() < copies; at++) {
      int machine = order.get(at);
      if (standings.get(machine) == Standing.ACTIVE && domains.add(racks.domain(machine))) {
        order.add(domains.size() - 1, order.remove(/* index */ at));
      }
    }
    return order.stream().map(layout::getMachines).toList();
  }

  /** What {@link #domains} counts, for messages. */
  public String domainsName() {
    return racks.obstacle().isEmpty() ? "racks" : "machines";
  }

  Racks racks() {
    return racks;
  }

  /** In how many racks these machines are, or how many they are if racks don't count here. */
  public int domains(Collection<String> names) {
    return (int)
        names.stream()
            .mapToInt(this::indexOf)
            .filter(machine -> machine >= 0)
            .map(racks::domain)
            .distinct()
            .count();
  }

  public long epoch() {
    return layout.getEpoch();
  }

  public int partitions() {
    return layout.getPartitions();
  }

  /** Three, or all machines of a smaller bank. */
  public int copies() {
    return copies;
  }

  List<BankMachine> machines() {
    return layout.getMachinesList();
  }

  /** A machine's place in the layout, which never changes. */
  public int indexOf(String name) {
    return indexes.getOrDefault(name, -1);
  }

  public Optional<BankMachine> machine(String name) {
    return Optional.ofNullable(indexes.get(name)).map(layout::getMachines);
  }

  /** Every machine: the holders, then stand-ins, those away, the spared and the retired. */
  public List<BankMachine> ranked(int partition) {
    return ranked.get(partition).get();
  }

  /** The same without the spared and the retired, which take nothing new. */
  public List<BankMachine> candidates(int partition) {
    return ranked(partition).subList(0, serving);
  }

  /** The machines that should hold the partition now. */
  public List<BankMachine> holders(int partition) {
    return holders.get(partition);
  }

  public boolean holds(String node, int partition) {
    return holders(partition).stream().anyMatch(machine -> machine.getName().equals(node));
  }

  public List<Integer> partitionsOf(String node) {
    return List.copyOf(shares.getOrDefault(node, List.of()));
  }

  /** See {@link SparedMembers}. */
  boolean isSpared(String node) {
    return layout.getSparedList().contains(indexOf(node));
  }

  /** The partition's best machine that is not down. */
  public Optional<BankMachine> firstUp(int partition, Collection<String> down) {
    return holders(partition).stream().filter(m -> !down.contains(m.getName())).findFirst();
  }
}
