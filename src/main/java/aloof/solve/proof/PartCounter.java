package aloof.solve.proof;

import aloof.proto.Vouchers;
import aloof.solve.proof.Part.Role;
import aloof.solve.proof.WitnessCounts.Need;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts one partition's live parts, proof by proof. */
final class PartCounter {
  private record Center(long series, int piece, int row) {}

  private final LiveParts parts;
  private final ProofTable table;

  /** Equal candidates' centers may have moved to one row, which is then present only once. */
  private final Set<Center> centers = new HashSet<>();

  private final int end;
  private int part;

  /** That of the next part, or the largest long after the last. */
  private long handle;

  private PartCounter(LiveParts parts, long after) {
    this.parts = parts;
    table = parts.table;
    end = after < 0 ? table.after(0) : table.size();
    part = table.after(after > 0 ? Handles.series(after) - 1 : after);
    // The series' centers on earlier pages have taken their rows.
    for (int first = table.after(after); part < first; part++) {
      if (table.role(part) == Role.CENTER && parts.isLive(part)) {
        centers.add(center());
      }
    }
    handle = nextHandle();
  }

  /**
   * One page of a shard's live witnesses. See {@code Vouch}. The partitions go side by side, since
   * each has so few parts of a proof that a message of its own would cost more than counting them.
   */
  static Vouchers count(List<LiveParts> partitions, long after, int k) {
    PartCounter[] counters =
        partitions.stream().map(parts -> new PartCounter(parts, after)).toArray(PartCounter[]::new);
    WitnessCounts counts = new WitnessCounts(k);
    while (true) {
      long least = Long.MAX_VALUE;
      for (PartCounter counter : counters) {
        least = Math.min(least, counter.handle);
      }
      if (least == Long.MAX_VALUE) {
        return counts.toMessage();
      }
      for (PartCounter counter : counters) {
        if (counter.handle == least && !counter.countProof(counts)) {
          return counts.toMessage();
        }
      }
    }
  }

  /** Adds its parts of the next proof, unless the page is full. */
  private boolean countProof(WitnessCounts counts) {
    for (; part < end && table.handle(part) == handle; part++) {
      Role role = table.role(part);
      if (role != Role.HINT && parts.isLive(part)) {
        if (!counts.turnTo(handle, need(role))) {
          return false;
        }
        if (role.isWitness()) {
          counts.add(Double.longBitsToDouble(table.value(part)), 1);
        } else if (role == Role.RING) {
          counts.addRadius(Double.longBitsToDouble(table.value(part)));
        }
      }
    }
    handle = nextHandle();
    return true;
  }

  private Need need(Role role) {
    if (role == Role.CENTER && (handle < 0 || centers.add(center()))) {
      return Need.CENTER;
    }
    return role == Role.WITNESS || role == Role.RING ? Need.NOBODY : Need.MEMBERS;
  }

  private Center center() {
    return new Center(Handles.series(table.handle(part)), table.piece(part), table.row(part));
  }

  private long nextHandle() {
    return part < end ? table.handle(part) : Long.MAX_VALUE;
  }
}
