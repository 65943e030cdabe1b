package aloof.storage.replica;

import aloof.proto.PieceRef;
import aloof.storage.catalog.CatalogView;
import aloof.storage.piece.IdJoin;
import aloof.storage.piece.Piece;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides what to rewrite in one partition. The pins cut its history into stripes, and every
 * snapshot sees all of a stripe or none of it. So a row that is replaced, deleted or expired within
 * its own stripe is waste, which no snapshot can see, and pieces of one stripe can be merged
 * without changing any snapshot. Retiring a snapshot joins two stripes.
 */
final class CompactionPlan {
  /**
   * Pieces from this size on are never merged, since a rewrite makes the solver index them anew.
   */
  private static final int LARGE_BYTES = 1 << 20;

  /** Small pieces are merged when this many are within the same power of this number in size. */
  private static final int FAN_IN = 8;

  /**
   * The last tier, from 128 KiB, waits for more. Many loaders at once leave a hundred such pieces
   * in a partition, which cost a run less than indexing their rows again would.
   */
  private static final int LAST_TIER = 3;

  private static final int LAST_TIER_FAN_IN = 200;

  private static final long MAX_JOB_BYTES = 64 << 20;

  /**
   * A piece and the fate of its rows.
   *
   * @param stripe the position at which its stripe ends
   * @param superseded rows whose id comes again later in the stripe
   * @param expired rows that have expired by the stripe's end
   * @param hiding rows whose id an older piece has too
   */
  record Input(
      PieceRef ref, Piece piece, long stripe, BitSet superseded, BitSet expired, BitSet hiding) {
    BitSet liveRows() {
      BitSet rows = new BitSet();
      rows.set(0, piece.tombstones() ? 0 : piece.count());
      rows.andNot(superseded);
      rows.andNot(expired);
      return rows;
    }

    /** The ids that have no live row here, but must go on hiding an older one. */
    BitSet tombstones() {
      BitSet rows = (BitSet) hiding.clone();
      rows.andNot(superseded);
      rows.andNot(liveRows());
      return rows;
    }

    int waste() {
      return piece.count() - (piece.tombstones() ? tombstones() : liveRows()).cardinality();
    }

    boolean large() {
      return ref.getBytes() >= LARGE_BYTES;
    }

    /** Pieces up to 2 KiB are in tier 0, up to 16 KiB in tier 1, and so on. */
    int tier() {
      return (32 - Integer.numberOfLeadingZeros(ref.getBytes() >> 8) - 1) / 3;
    }
  }

  private final List<Input> inputs = new ArrayList<>();

  /** The pieces come newest first. */
  CompactionPlan(CatalogView view, List<PieceRef> refs, List<Piece> pieces) {
    for (int i = 0; i < refs.size(); i++) {
      long stripe = view.nextReadable(refs.get(i).getPosition());
      BitSet expired = pieces.get(i).olderThan(view.expiredBefore(refs.get(i), stripe));
      inputs.add(
          new Input(refs.get(i), pieces.get(i), stripe, new BitSet(), expired, new BitSet()));
    }
    IdJoin.run(
        pieces,
        pieces.size(),
        (newer, newerRow, older, row) -> {
          inputs.get(newer).hiding().set(newerRow);
          if (inputs.get(newer).stripe() == inputs.get(older).stripe()) {
            inputs.get(older).superseded().set(row);
          }
        });
  }

  boolean hasWaste() {
    return inputs.stream().anyMatch(input -> input.waste() > 0);
  }

  /**
   * Pieces of one stripe that are worth rewriting together.
   *
   * @param thorough whether to erase even a little waste in a large piece
   */
  Optional<List<Input>> nextJob(boolean thorough) {
    return inputs.stream()
        .collect(Collectors.groupingBy(Input::stripe, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(stripe -> choose(stripe, thorough))
        .filter(job -> !job.isEmpty())
        .findFirst();
  }

  private static List<Input> choose(List<Input> stripe, boolean thorough) {
    Map<Integer, Long> tiers =
        stripe.stream()
            .filter(input -> !input.large())
            .collect(Collectors.groupingBy(Input::tier, Collectors.counting()));
    int mergeUpTo =
        tiers.entrySet().stream()
            .filter(
                tier -> tier.getValue() >= (tier.getKey() < LAST_TIER ? FAN_IN : LAST_TIER_FAN_IN))
            .mapToInt(Map.Entry::getKey)
            .max()
            .orElse(-1);
    List<Input> job = new ArrayList<>();
    long bytes = 0;
    for (Input input : stripe.reversed()) {
      int waste = input.waste();
      boolean wanted =
          input.large()
              ? waste > (thorough ? 0 : input.piece().count() / 4)
              : waste > 0 || input.tier() <= mergeUpTo;
      if (wanted && bytes < MAX_JOB_BYTES) {
        job.add(input);
        bytes += input.ref().getBytes();
      }
    }
    return job;
  }
}
