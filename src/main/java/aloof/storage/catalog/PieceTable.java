package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogHead;
import aloof.proto.Detour;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.storage.piece.Bundle;
import aloof.storage.piece.PieceName;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of the {@link Catalog} that lists each partition's pieces. A bundle is listed twice:
 * among the pieces of the partition that keeps it, so that it is repaired and moved like them, and
 * in the head, where every partition that it spans finds it.
 */
final class PieceTable {
  /** A detour matters only until the nodes' next reports. */
  private static final int KEPT_DETOURS = 8;

  /** What was written, by partition. */
  private record Parts(Map<Integer, List<PieceRef>> pieces, Map<Integer, List<Detour>> detours) {
    Parts(CatalogCommand.Written written) {
      this(
          PieceLists.byPartition(written.getPiecesList()),
          written.getDetoursList().stream().collect(Collectors.groupingBy(Detour::getPartition)));
    }
  }

  private final List<PartitionPieces> partitions = new ArrayList<>();

  List<PartitionPieces> all() {
    return Collections.unmodifiableList(partitions);
  }

  void restore(List<PartitionPieces> saved) {
    partitions.clear();
    partitions.addAll(saved);
  }

  void found(int count) {
    partitions.clear();
    for (int p = 0; p < count; p++) {
      partitions.add(PartitionPieces.newBuilder().setPartition(p).setRevision(1).build());
    }
  }

  /** Refuses pieces that can't be listed. */
  void check(CatalogCommand.Written written) {
    for (PieceRef piece : written.getPiecesList()) {
      if (piece.getTicket() != written.getTicket()
          || piece.getDigest().size() != PieceName.DIGEST_BYTES
          || !exists(piece.getPartition())) {
        throw new Refusal("The piece " + PieceName.of(piece) + " is not part of this load.");
      }
    }
  }

  private boolean exists(int partition) {
    return partition >= 0 && partition < partitions.size();
  }

  /** Lists a load's pieces at the next head's position. */
  void add(CatalogCommand.Written written, CatalogHead.Builder next) {
    var parts = new Parts(written);
    for (int partition : parts.pieces().keySet()) {
      list(partitions.get(partition).toBuilder(), parts, next.getPosition(), next);
    }
  }

  /** Makes all of the swaps, or refuses them all. */
  void swap(CatalogCommand.Swaps swaps, CatalogHead.Builder next) {
    Set<Integer> swapped = new HashSet<>();
    for (CatalogCommand.Swap swap : swaps.getSwapsList()) {
      if (!exists(swap.getPartition())
          || !swapped.add(swap.getPartition())
          || isOvertaken(swap, next)) {
        throw new Refusal("The partition changed during its compaction.");
      }
    }
    var parts = new Parts(swaps.getWritten());
    for (CatalogCommand.Swap swap : swaps.getSwapsList()) {
      var partition = without(swap.getPartition(), swap.getInputsList());
      erase(partition, swap.getErasuresList());
      partition
          .setCompactions(partition.getCompactions() + 1)
          .setSpreadThrough(Math.max(partition.getSpreadThrough(), swap.getSpreadThrough()))
          .setCompactedThrough(Math.max(partition.getCompactedThrough(), swap.getPosition()));
      list(partition, parts, swap.getPosition(), next);
    }
    dropSpreadBundles(next);
  }

  private static void erase(PartitionPieces.Builder partition, List<PieceRef> erasures) {
    Map<PieceName, PieceRef> byName = new HashMap<>();
    erasures.forEach(erasure -> byName.put(PieceName.of(erasure), erasure));
    for (int i = 0; i < partition.getPiecesCount(); i++) {
      PieceRef erasure = byName.get(PieceName.of(partition.getPieces(i)));
      if (erasure != null) {
        partition.setPieces(i, partition.getPieces(i).toBuilder().setErased(erasure.getErased()));
      }
    }
  }

  private boolean isOvertaken(CatalogCommand.Swap swap, CatalogHead.Builder next) {
    PartitionPieces partition = partitions.get(swap.getPartition());
    Stream<PieceRef> bundles =
        next.getBundlesList().stream()
            .filter(b -> awaits(partition, b) && b.getPosition() <= swap.getSpreadThrough());
    long first =
        Streams.concat(swap.getInputsList().stream(), swap.getErasuresList().stream(), bundles)
            .mapToLong(PieceRef::getPosition)
            .min()
            .orElse(0);
    // A pin from the first input on, but before the output, would lose rows that it sees.
    return partition.getCompactions() != swap.getCompactions()
        || next.getPinsList().stream()
            .anyMatch(pin -> pin.getPosition() >= first && pin.getPosition() < swap.getPosition());
  }

  /** Whether the bundle has rows of the partition that are in none of its own pieces yet. */
  static boolean awaits(PartitionPieces partition, PieceRef bundle) {
    return bundle.getPosition() > partition.getSpreadThrough()
        && Bundle.spans(bundle, partition.getPartition());
  }

  /** The bundles' positions rise, so one pass finds for each the partitions that are behind it. */
  private void dropSpreadBundles(CatalogHead.Builder next) {
    var ahead = new PriorityQueue<>(Comparator.comparingLong(PartitionPieces::getSpreadThrough));
    ahead.addAll(partitions);
    BitSet behind = new BitSet();
    List<PieceRef> bundles = next.getBundlesList();
    next.clearBundles();
    for (PieceRef bundle : bundles) {
      while (!ahead.isEmpty() && ahead.element().getSpreadThrough() < bundle.getPosition()) {
        behind.set(ahead.remove().getPartition());
      }
      if (behind.intersects(BitSet.valueOf(bundle.getSpans().asReadOnlyByteBuffer()))) {
        next.addBundles(bundle);
      } else {
        var home = without(bundle.getPartition(), List.of(bundle)).setRevision(next.getRevision());
        partitions.set(bundle.getPartition(), home.build());
      }
    }
  }

  private PartitionPieces.Builder without(int partition, List<PieceRef> gone) {
    Set<PieceName> names = gone.stream().map(PieceName::of).collect(Collectors.toSet());
    PartitionPieces old = partitions.get(partition);
    return old.toBuilder()
        .clearPieces()
        .addAllPieces(
            old.getPiecesList().stream()
                .filter(piece -> !names.contains(PieceName.of(piece)))
                .toList());
  }

  private void list(
      PartitionPieces.Builder partition, Parts written, long position, CatalogHead.Builder next) {
    partition.setRevision(next.getRevision());
    for (PieceRef piece : written.pieces().getOrDefault(partition.getPartition(), List.of())) {
      PieceRef listed = piece.toBuilder().setPosition(position).build();
      partition.addPieces(listed);
      if (listed.getBundle()) {
        next.addBundles(listed);
      }
    }
    for (Detour detour : written.detours().getOrDefault(partition.getPartition(), List.of())) {
      partition.addDetours(detour.toBuilder().setRevision(next.getRevision()));
      if (partition.getDetoursCount() > KEPT_DETOURS) {
        partition.removeDetours(0);
      }
    }
    partitions.set(partition.getPartition(), partition.build());
  }
}
