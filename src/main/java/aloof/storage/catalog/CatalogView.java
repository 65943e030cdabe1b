package aloof.storage.catalog;

import aloof.model.Unavailable;
import aloof.proto.BankLayout;
import aloof.proto.CatalogHead;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.proto.RowExpiry;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The catalog at one revision, with some of its partitions. Never changed. */
public record CatalogView(
    CatalogHead head, Placement placement, SortedMap<Integer, PartitionPieces> partitions) {
  /** An id's first row in this order is its newest. */
  public static final Comparator<PieceRef> READING_ORDER =
      Comparator.comparing(PieceRef::getHistory)
          .thenComparing(Comparator.comparingLong(PieceRef::getPosition).reversed());

  public static CatalogView empty() {
    return new CatalogView(
        CatalogHead.getDefaultInstance(),
        new Placement(BankLayout.getDefaultInstance()),
        new TreeMap<>());
  }

  public PartitionPieces partition(int partition) {
    if (partition >= placement.partitions()) {
      // Its caller has the number from before a restore.
      throw new Unavailable("The bank has no partition " + partition + " any more.");
    }
    return Objects.requireNonNull(partitions.get(partition));
  }

  /** The partition's own pieces up to a position, newest first, and then those of its history. */
  public List<PieceRef> pieces(int partition, long position) {
    return partition(partition).getPiecesList().stream()
        .filter(piece -> !piece.getBundle() && piece.getPosition() <= position)
        .sorted(READING_ORDER)
        .toList();
  }

  /** The bundles up to a position that hold more rows of the partition, oldest first. */
  public List<PieceRef> bundles(int partition, long position) {
    PartitionPieces list = partition(partition);
    return head.getBundlesList().stream()
        .filter(bundle -> bundle.getPosition() <= position && PieceTable.awaits(list, bundle))
        .toList();
  }

  /** See {@link Catalog#undoableFrom}. */
  public long undoableFrom() {
    return Catalog.undoableFrom(head);
  }

  /** The position of the newest expiry, or 0. */
  public static long lastExpiry(CatalogHead head) {
    return head.getExpiriesCount() == 0 ? 0 : head.getExpiriesList().getLast().getPosition();
  }

  public boolean isPinned(long position) {
    return head.getPinsList().stream().anyMatch(pin -> pin.getPosition() == position);
  }

  /** The first position at or after this one that can be read: a pinned one, or the newest. */
  public long nextReadable(long position) {
    return head.getPinsList().stream()
        .mapToLong(pin -> pin.getPosition())
        .filter(pinned -> pinned >= position)
        .findFirst()
        .orElse(head.getPosition());
  }

  /** The same, but an expiry that can be undone keeps the position before it as a pin would. */
  public long nextKept(long position) {
    return head.getExpiriesList().stream()
        .filter(expiry -> Catalog.isUndoable(expiry, head) && expiry.getPosition() > position)
        .mapToLong(expiry -> expiry.getPosition() - 1)
        .reduce(nextReadable(position), Math::min);
  }

  /** At this position, the piece's rows with an earlier event time than the result are gone. */
  public long expiredBefore(PieceRef piece, long position) {
    return expiredBefore(piece, position, Set.of());
  }

  /** The same without the expiries at some positions. */
  public long expiredBefore(PieceRef piece, long position, Set<Long> except) {
    long before = Long.MIN_VALUE;
    for (RowExpiry expiry : head.getExpiriesList()) {
      if (expiry.getPosition() > piece.getPosition()
          && expiry.getPosition() <= position
          && !except.contains(expiry.getPosition())) {
        before = Math.max(before, expiry.getBeforeMillis());
      }
    }
    return before;
  }

  /** Whether pieces written under this ticket can no longer be added to the catalog. */
  public boolean ended(long ticket) {
    return ticket <= head.getLastTicket()
        && head.getOpenTicketsList().stream().noneMatch(open -> open.getNumber() == ticket);
  }
}
