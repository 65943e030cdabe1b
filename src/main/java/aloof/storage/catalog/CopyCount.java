package aloof.storage.catalog;

import aloof.proto.Detour;
import aloof.proto.MachineHealth;
import aloof.proto.NodeReport;
import aloof.proto.PartitionPieces;
import aloof.proto.PartitionReport;
import aloof.proto.PieceRef;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the running machines that hold each listed piece. A machine's report covers the pieces
 * listed up to its revision. A later piece reached all its holders before it was listed, unless a
 * {@link Detour} says where it went instead. So a load never lowers a count below the truth while
 * the reports catch up, and a piece counts wherever it is, also if no one machine has them all.
 */
public final class CopyCount {
  /**
   * Of a partition's worst-off piece: its copies anywhere, those on its holders, and the racks that
   * have one.
   */
  record Copies(int running, int atHolders, int domains) {}

  private record Witness(
      int index,
      String name,
      long revision,
      Map<Integer, Set<Integer>> lacking,
      Set<Integer> unread) {
    boolean has(int partition, int piece, @Nullable Detour detour) {
      if (detour != null && (detour.getRevision() > revision || unread.contains(partition))) {
        return detour.getMachinesList().contains(index);
      }
      Set<Integer> lacks = lacking.get(partition);
      return lacks != null && !lacks.contains(piece);
    }

    /** Whether it has each piece, as far as that is clear without a look at them. */
    boolean hasAll(int partition, Collection<Detour> detours) {
      return Set.of().equals(lacking.get(partition))
          && !unread.contains(partition)
          && detours.stream().allMatch(detour -> detour.getRevision() <= revision);
    }
  }

  private final Placement placement;

  /** By the machine's place in the layout. */
  private final Map<Integer, Witness> running = new HashMap<>();

  /** By partition, those that have compared it with their disks. */
  private final ListMultimap<Integer, Witness> reporting = ArrayListMultimap.create();

  /** The machines come in the layout's order. */
  CopyCount(Placement placement, List<MachineHealth> machines, Predicate<MachineHealth> runs) {
    this.placement = placement;
    for (int i = 0; i < machines.size(); i++) {
      MachineHealth machine = machines.get(i);
      if (runs.test(machine)) {
        Map<Integer, Set<Integer>> lacking = new HashMap<>();
        Set<Integer> unread = new HashSet<>();
        for (PartitionReport partition : machine.getReport().getPartitionsList()) {
          if (partition.getUnread()) {
            unread.add(partition.getPartition());
          } else {
            lacking.put(partition.getPartition(), Set.copyOf(partition.getLackingList()));
          }
        }
        var witness =
            new Witness(i, machine.getName(), machine.getReport().getRevision(), lacking, unread);
        running.put(i, witness);
        lacking.keySet().forEach(partition -> reporting.put(partition, witness));
      }
    }
  }

  /** The pieces that every machine lacks. None while one that is down may have them. */
  static Stream<PieceRef> lost(
      Placement placement, List<MachineHealth> machines, List<PartitionPieces> partitions) {
    if (!machines.stream().allMatch(machine -> machine.getUp() || machine.getRetired())) {
      return Stream.empty();
    }
    var count = new CopyCount(placement, machines, MachineHealth::getUp);
    return partitions.stream()
        .filter(list -> count.of(list).running() == 0)
        .flatMap(list -> list.getPiecesList().stream().filter(piece -> count.isLost(list, piece)));
  }

  private boolean isLost(PartitionPieces list, PieceRef ref) {
    int partition = list.getPartition();
    long holdersWithout =
        reporting.get(partition).stream()
            .filter(m -> placement.holds(m.name, partition))
            .filter(
                m ->
                    m.lacking
                        .getOrDefault(partition, Set.of())
                        .contains(PieceLists.fingerprint(ref)))
            .count();
    return holdersWithout == placement.copies()
        && of(list.toBuilder().clearPieces().addPieces(ref).build()).running() == 0;
  }

  /** Whether the node has compared its disk with the catalog since it started. */
  public static boolean isInformed(NodeReport report) {
    return report.getPartitionsList().stream().anyMatch(partition -> !partition.getUnread());
  }

  Copies of(PartitionPieces list) {
    int partition = list.getPartition();
    Map<Integer, Detour> detours = new HashMap<>();
    list.getDetoursList().forEach(detour -> detours.put(detour.getPiece(), detour));
    List<Witness> involved = new ArrayList<>(reporting.get(partition));
    detours.values().stream()
        .flatMap(detour -> detour.getMachinesList().stream())
        .distinct()
        .flatMap(index -> Stream.ofNullable(running.get(index)))
        .filter(machine -> !machine.lacking.containsKey(partition))
        .forEach(involved::add);
    List<Witness> holders =
        involved.stream().filter(m -> placement.holds(m.name, partition)).toList();
    return new Copies(
        fewest(involved, list, detours, Witness::index),
        fewest(holders, list, detours, Witness::index),
        fewest(involved, list, detours, machine -> placement.racks().domain(machine.index)));
  }

  /** The fewest places that have any one piece. */
  private static int fewest(
      List<Witness> machines,
      PartitionPieces list,
      Map<Integer, Detour> detours,
      ToIntFunction<Witness> place) {
    BitSet places = new BitSet();
    machines.forEach(machine -> places.set(place.applyAsInt(machine)));
    int fewest = places.cardinality();
    if (machines.stream().allMatch(m -> m.hasAll(list.getPartition(), detours.values()))) {
      return fewest;
    }
    for (PieceRef ref : list.getPiecesList()) {
      int piece = PieceLists.fingerprint(ref);
      Detour detour = detours.get(piece);
      places.clear();
      for (Witness machine : machines) {
        if (machine.has(list.getPartition(), piece, detour)) {
          places.set(place.applyAsInt(machine));
        }
      }
      fewest = Math.min(fewest, places.cardinality());
    }
    return fewest;
  }
}
