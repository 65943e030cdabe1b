package aloof.storage.load;

import aloof.proto.CatalogHead;
import aloof.proto.LoadGrounds;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.RowExpiry;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.Grounds;
import java.util.ArrayList;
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

  /** The {@link #root} of this position, and the undos that took it back or put it back. */
  List<Long> chain(long position) {
    List<Long> links = new ArrayList<>(List.of(root(position)));
    for (LoadReceipt undo : undos) {
      if (links.contains(undo.getUndoes())) {
        links.add(undo.getPosition());
      }
    }
    return links;
  }

  /** The newest undo that leaves one of these changes other than it stood at this position. */
  Optional<LoadReceipt> shaking(LoadGrounds grounds, long position) {
    return undos.reversed().stream()
        .takeWhile(undo -> undo.getPosition() > position)
        .filter(
            undo -> {
              List<Long> links = chain(undo.getPosition());
              return Grounds.includeAny(grounds, links)
                  && links.stream().filter(link -> link > position).count() % 2 == 1;
            })
        .findFirst();
  }

  /** Whether any undo after this position concerns one of these changes. */
  boolean touch(LoadGrounds grounds, long position) {
    return undos.stream()
        .filter(undo -> undo.getPosition() > position)
        .anyMatch(undo -> Grounds.includeAny(grounds, chain(undo.getPosition())));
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
