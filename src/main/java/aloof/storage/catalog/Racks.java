package aloof.storage.catalog;

import static aloof.model.Limits.COPIES;

import aloof.proto.BankLayoutOrBuilder;
import aloof.proto.BankMachine;
import aloof.proto.MachineHealth;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which of a bank's machines may fail together. Copies go to different domains. A domain is a rack
 * if the racks can carry that, and otherwise a single machine. Immutable.
 */
public final class Racks {
  private final int[] domains;
  private final Optional<String> obstacle;

  Racks(BankLayoutOrBuilder layout) {
    List<BankMachine> machines = layout.getMachinesList();
    List<String> racks = Lists.transform(machines, BankMachine::getRack);
    int[] byRack = new int[machines.size()];
    Arrays.setAll(byRack, m -> racks.get(m).isEmpty() ? m : racks.indexOf(racks.get(m)));
    Multiset<Integer> sizes = HashMultiset.create();
    PartitionLayouts.serving(layout).forEach(machine -> sizes.add(byRack[machine]));
    int outsideTheTwoLargest =
        Multisets.copyHighestCountFirst(sizes).entrySet().stream()
            .skip(2)
            .mapToInt(Multiset.Entry::getCount)
            .sum();
    if (sizes.elementSet().stream().filter(m -> !racks.get(m).isEmpty()).count() < COPIES) {
      obstacle = Optional.of("its machines name fewer than three racks");
    } else if (2 * COPIES * outsideTheTwoLargest < sizes.size()) {
      // Those would hold a copy of everything, which is over twice their share.
      obstacle = Optional.of("over five sixths of its machines are in two racks");
    } else {
      obstacle = Optional.empty();
    }
    domains = obstacle.isEmpty() ? byRack : IntStream.range(0, byRack.length).toArray();
  }

  /** Of the machine at this place in the layout. */
  int domain(int machine) {
    return domains[machine];
  }

  /** Why copies are placed without regard to racks, if they are. */
  Optional<String> obstacle() {
    return obstacle;
  }

  /** How many of the catalog's members are in a machine's rack. */
  public static long seatsBeside(MachineHealth machine, List<MachineHealth> all) {
    return all.stream()
        .filter(MachineHealth::getMember)
        .filter(other -> !other.getRack().isEmpty() && other.getRack().equals(machine.getRack()))
        .count();
  }

  /**
   * Why a bank that works now might not after losing a rack.
   *
   * @param fewestDomains the fewest in which any piece has a running copy
   */
  Optional<String> risk(List<MachineHealth> machines, int majority, int fewestDomains) {
    if (obstacle.isPresent()) {
      return obstacle;
    }
    List<MachineHealth> serving = machines.stream().filter(m -> !m.getRetired()).toList();
    Multiset<String> votes = TreeMultiset.create();
    Set<String> withRoom = new HashSet<>();
    for (MachineHealth machine : serving) {
      if (machine.getRack().isEmpty()) {
        return Optional.of(machine.getName() + " names no rack");
      }
      // A vote needs room too, for a new file.
      if (machine.getUp() && !Roster.isFull(machine.getReport())) {
        votes.add(machine.getRack(), machine.getVoting() ? 1 : 0);
        withRoom.add(machine.getRack());
      }
    }
    if (withRoom.size() < COPIES) {
      return Optional.of("loads need two racks, and no third is up and has room");
    }
    if (fewestDomains < 2) {
      return Optional.of("some records are in only one rack");
    }
    return votes.elementSet().stream()
        .filter(rack -> votes.size() - votes.count(rack) < majority)
        .findFirst()
        .map(rack -> "the catalog has no majority without rack " + rack);
  }
}
