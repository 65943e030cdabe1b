package aloof.storage.load;

import aloof.proto.CatalogHead;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which of a bank's changes stand. An undo takes one back, unless it is undone itself.
 *
 * @param undos oldest first
 */
record UndoChains(List<LoadReceipt> undos) {
  static UndoChains read(BankCaller peers) {
    var query = LoadsQuery.newBuilder().setUndosAfter(0).build();
    return new UndoChains(peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList());
  }

  UndoChains upTo(long position) {
    return new UndoChains(undos.stream().filter(undo -> undo.getPosition() <= position).toList());
  }

  /** As if the change at this position had not been made. */
  UndoChains without(long position) {
    return new UndoChains(undos.stream().filter(undo -> undo.getPosition() != position).toList());
  }

  /** The changes after this position that are taken back, and their undos. */
  Set<Long> cancelledAfter(long position) {
    Set<Long> cancelled = new TreeSet<>();
    for (LoadReceipt undo : undos.reversed()) {
      if (undo.getUndoes() > position && !cancelled.contains(undo.getPosition())) {
        cancelled.add(undo.getPosition());
        cancelled.add(undo.getUndoes());
      }
    }
    return cancelled;
  }

  Optional<LoadReceipt> standingUndo(long load) {
    Set<Long> cancelled = cancelledAfter(load);
    return undos.stream()
        .filter(undo -> undo.getUndoes() == load && !cancelled.contains(undo.getPosition()))
        .findFirst();
  }

  /** A load that was put back is undone anew, so it may have several undos. */
  String nextKey(long load) {
    long earlier = undos.stream().filter(undo -> undo.getUndoes() == load).count();
    return "undo " + (earlier == 0 ? "" : earlier + 1 + " ") + "of position " + load;
  }

  /** What the change at this position took back, or 0 if it is no undo. */
  long undoneBy(long position) {
    return undos.stream()
        .filter(undo -> undo.getPosition() == position)
        .mapToLong(LoadReceipt::getUndoes)
        .sum();
  }

  /** The load or expiry at the start of the chain of undos that ends at this position. */
  long root(long position) {
    long undone = undoneBy(position);
    return undone == 0 ? position : root(undone);
  }

  /** The expiries that came before this position and were undone after it. */
  NavigableSet<Long> expiriesUndoneSince(long position, CatalogHead head) {
    NavigableSet<Long> found = new TreeSet<>();
    for (RowExpiry expiry : head.getExpiriesList()) {
      if (expiry.hasRecords()
          && expiry.getPosition() < position
          && standingUndo(expiry.getPosition())
              .filter(undo -> undo.getPosition() > position)
              .isPresent()) {
        found.add(expiry.getPosition());
      }
    }
    return found;
  }
}
