package aloof.storage.replica;

import aloof.proto.BankMachine;
import aloof.storage.catalog.Placement;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A large bank's n first holders, in ⌈√n⌉ even groups. A machine hands a group's slices to one
 * relay in it, which passes them on. So it calls at most ⌈√n⌉ relays, and as a relay as many
 * holders. Machines need not agree on the grid, since a relay passes on whatever it is given.
 */
final class RelayGrid {
  /** A smaller bank's calls cost less than another crossing of their bytes: journal/relays.md. */
  private static final int LEAST_MACHINES = 64;

  /** A load of a few rows reaches few machines of each group, and calls them itself. */
  private static final int LEAST_FOR_A_RELAY = 4;

  private final Placement placement;
  private final List<List<BankMachine>> groups = new ArrayList<>();
  private final Map<String, Integer> groupOf = new HashMap<>();
  private final int place;

  RelayGrid(Placement placement, String self) {
    this.placement = placement;
    // In the order of a loader's bundles, so that each concerns few groups.
    List<BankMachine> holders =
        IntStream.range(0, placement.partitions())
            .mapToObj(partition -> placement.holders(partition).getFirst())
            .distinct()
            .sorted(Comparator.comparing(BankMachine::getName))
            .toList();
    int count = IntMath.sqrt(holders.size(), RoundingMode.CEILING);
    for (int group = 0; group < count; group++) {
      groups.add(
          holders.subList(group * holders.size() / count, (group + 1) * holders.size() / count));
      for (BankMachine holder : groups.getLast()) {
        groupOf.put(holder.getName(), group);
      }
    }
    place = (int) holders.stream().filter(it -> it.getName().compareTo(self) < 0).count();
  }

  private String firstHolder(int partition) {
    return placement.holders(partition).getFirst().getName();
  }

  boolean isWorthIt(List<Integer> partitions) {
    long machines = partitions.stream().map(this::firstHolder).distinct().count();
    long relays = partitions.stream().map(this::group).distinct().count();
    return groupOf.size() >= LEAST_MACHINES && machines >= LEAST_FOR_A_RELAY * relays;
  }

  int group(int partition) {
    return groupOf.getOrDefault(firstHolder(partition), 0);
  }

  /** Neighbors use different relays, so each gets an even share of the bank's loads. */
  Optional<BankMachine> relay(int group, Predicate<BankMachine> fit) {
    List<BankMachine> machines = groups.get(group);
    return IntStream.range(place, place + machines.size())
        .mapToObj(at -> machines.get(at % machines.size()))
        .filter(fit)
        .findFirst();
  }

  /** Those to which this machine sends slices while all are well. */
  Stream<BankMachine> peers(String self) {
    if (groupOf.size() < LEAST_MACHINES) {
      return groups.stream().flatMap(List::stream);
    }
    return Stream.concat(
        IntStream.range(0, groups.size()).boxed().flatMap(it -> relay(it, _ -> true).stream()),
        groupOf.containsKey(self) ? groups.get(groupOf.get(self)).stream() : Stream.empty());
  }
}
