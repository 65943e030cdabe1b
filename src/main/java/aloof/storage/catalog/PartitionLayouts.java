package aloof.storage.catalog;

import static aloof.model.Limits.COPIES;

import aloof.model.Refusal;
import aloof.proto.BankLayout;
import aloof.proto.BankLayoutOrBuilder;
import aloof.proto.BankMachine;
import aloof.proto.BankMachine.State;
import aloof.proto.CatalogCommand;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a bank's first layout, and the next one when its machines change. */
final class PartitionLayouts {
  static final int LEAST_A_MACHINE = 4;

  private PartitionLayouts() {}

  /**
   * Every machine is first, second and third choice equally often, and the partitions that share a
   * first choice have different second choices, as far as machines and racks allow.
   */
  static BankLayout found(List<BankMachine> machines, int partitionsAMachine) {
    return found(machines, List.of(), partitionsAMachine);
  }

  /** The same where some machines are spared. */
  static BankLayout found(
      List<BankMachine> machines, List<Integer> spared, int partitionsAMachine) {
    var layout = BankLayout.newBuilder().setEpoch(1).addAllMachines(machines).addAllSpared(spared);
    List<Integer> serving = serving(layout);
    int count = serving.size();
    int partitions = partitionsAMachine * count;
    int[] homes = new int[Math.min(COPIES, count) * partitions];
    for (int i = 0; i < homes.length; i++) {
      int copy = i / partitions;
      int turn = i % partitions / count;
      int offset = copy == 0 ? 0 : 1 + (turn + (copy - 1) * ((count - 1) / 2)) % (count - 1);
      homes[i] = serving.get((i + offset) % count);
    }
    return rebalance(layout.setPartitions(partitions).addAllHomes(Ints.asList(homes)));
  }

  /** No change if the layout is no longer the one that the command was chosen for. */
  static BankLayout spare(BankLayout layout, CatalogCommand.Spare spare) {
    BankLayout.Builder next = next(layout).clearSpared().addAllSpared(spare.getMachinesList());
    return spare.getEpoch() == layout.getEpoch() && serving(next).size() >= COPIES
        ? rebalance(next)
        : layout;
  }

  /** The same machines with another number of partitions. Only for a bank without records. */
  static BankLayout withPartitions(BankLayout layout, int partitions) {
    return partitions == layout.getPartitions()
        ? layout
        : rebalance(next(layout).setPartitions(partitions).clearHomes());
  }

  static BankLayout away(BankLayout layout, String name) {
    int index = require(layout, name);
    return layout.getMachines(index).getState() == State.ACTIVE
        ? withState(layout, index, State.AWAY).build()
        : layout;
  }

  static BankLayout retire(BankLayout layout, String name) {
    int index = require(layout, name);
    if (layout.getMachines(index).getState() == State.RETIRED) {
      return layout;
    }
    if (serving(layout).size() <= COPIES) {
      throw tooFewWithout(name);
    }
    return rebalance(withState(layout, index, State.RETIRED));
  }

  /** A machine that is away can't take over from one that runs. */
  static void requireActiveWithout(BankLayout layout, String name) {
    List<String> active =
        layout.getMachinesList().stream()
            .filter(machine -> machine.getState() == State.ACTIVE)
            .map(BankMachine::getName)
            .toList();
    if (active.contains(name) && active.size() <= COPIES) {
      throw tooFewWithout(name);
    }
  }

  private static Refusal tooFewWithout(String name) {
    return new Refusal("Retiring " + name + " would leave fewer than three machines.");
  }

  static BankLayout readmit(BankLayout layout, String name) {
    int index = require(layout, name);
    return layout.getMachines(index).getState() == State.RETIRED
        ? rebalance(withState(layout, index, State.ACTIVE))
        : layout;
  }

  /**
   * Keeps a partition's copies in different {@link Racks}, and evens out each choice over the
   * serving machines, moving few partitions.
   */
  static BankLayout rebalance(BankLayout.Builder layout) {
    List<Integer> serving = serving(layout);
    Racks racks = new Racks(layout);
    int partitions = layout.getPartitions();
    int[] old = layout.getHomesList().stream().mapToInt(Integer::intValue).toArray();
    int[] homes = new int[Math.min(COPIES, serving.size()) * partitions];
    Arrays.fill(homes, -1);
    for (int start = 0; start < homes.length; start += partitions) {
      int[] load = new int[layout.getMachinesCount()];
      for (int slot = start; slot < Math.min(start + partitions, old.length); slot++) {
        if (serving.contains(old[slot]) && fits(homes, partitions, slot, old[slot], racks)) {
          homes[slot] = old[slot];
          load[old[slot]]++;
        }
      }
      // Each turn fills an empty slot or narrows a gap, until neither is possible.
      for (boolean moved = true; moved; ) {
        moved = false;
        for (int slot : neediestFirst(homes, start, partitions, load)) {
          int from = homes[slot];
          int to = taker(homes, old, partitions, slot, serving, load, racks);
          if (to >= 0 && (from < 0 || load[from] > load[to] + 1)) {
            homes[slot] = to;
            load[to]++;
            if (from >= 0) {
              load[from]--;
            }
            moved = true;
            break;
          }
        }
      }
    }
    return layout.clearHomes().addAllHomes(Arrays.stream(homes).boxed().toList()).build();
  }

  /** One choice's slots: the empty ones, then those of the most loaded machines. */
  private static List<Integer> neediestFirst(int[] homes, int start, int partitions, int[] load) {
    return IntStream.range(start, start + partitions)
        .boxed()
        .sorted(
            Comparator.comparingInt(
                slot -> homes[slot] < 0 ? Integer.MIN_VALUE : -load[homes[slot]]))
        .toList();
  }

  /** The least loaded machine that could take the slot, or -1. Having the data breaks a tie. */
  private static int taker(
      int[] homes,
      int[] old,
      int partitions,
      int slot,
      List<Integer> serving,
      int[] load,
      Racks racks) {
    return serving.stream()
        .filter(machine -> fits(homes, partitions, slot, machine, racks))
        .min(
            Comparator.<Integer>comparingInt(machine -> load[machine])
                .thenComparing(machine -> !hasCopy(old, partitions, slot, machine)))
        .orElse(-1);
  }

  /** Whether none of the partition's other copies is in the machine's domain. */
  private static boolean fits(int[] homes, int partitions, int slot, int machine, Racks racks) {
    for (int i = slot % partitions; i < homes.length; i += partitions) {
      if (i != slot && homes[i] >= 0 && racks.domain(homes[i]) == racks.domain(machine)) {
        return false;
      }
    }
    return true;
  }

  /** Whether the machine has any of the places of the partition that this slot belongs to. */
  private static boolean hasCopy(int[] homes, int partitions, int slot, int machine) {
    for (int i = slot % partitions; i < homes.length; i += partitions) {
      if (homes[i] == machine) {
        return true;
      }
    }
    return false;
  }

  /** The machines that share the partitions. */
  static List<Integer> serving(BankLayoutOrBuilder layout) {
    return IntStream.range(0, layout.getMachinesCount())
        .filter(index -> layout.getMachines(index).getState() != State.RETIRED)
        .filter(index -> !layout.getSparedList().contains(index))
        .boxed()
        .toList();
  }

  private static BankLayout.Builder withState(BankLayout layout, int index, State state) {
    return next(layout).setMachines(index, layout.getMachines(index).toBuilder().setState(state));
  }

  static BankLayout.Builder next(BankLayout layout) {
    return layout.toBuilder().setEpoch(layout.getEpoch() + 1);
  }

  static int require(BankLayout layout, String name) {
    int index = indexOf(layout, name);
    if (index < 0) {
      throw new Refusal("This bank has no machine " + name + ". A new one joins by being started.");
    }
    return index;
  }

  static int indexOf(BankLayout layout, String name) {
    return layout.getMachinesList().stream().map(BankMachine::getName).toList().indexOf(name);
  }
}
