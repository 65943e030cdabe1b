package aloof.storage.catalog;

import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PartitionPieces;
import aloof.proto.PieceRef;
import aloof.proto.WriteTicket;
import aloof.storage.piece.IdKeys;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Leaves out of a member's answer what its caller has. Every node asks after every commit, and a
 * partition has a piece from every loader, so whole lists would cost the cube of a bank's machines.
 */
public final class CatalogDeltas {
  private CatalogDeltas() {}

  /** Has a query say which head its caller knows. */
  public static CatalogQuery knowing(CatalogHead head, CatalogQuery.Builder query) {
    return query
        .setKnownLife(Catalog.life(head))
        .setKnownEpoch(head.getLayout().getEpoch())
        .setKnownRevision(head.getRevision())
        .setKnownPosition(head.getPosition())
        .setKnownBundles(checksum(head.getBundlesList()))
        .setKnownTicket(head.getLastTicket())
        .build();
  }

  /** What a query says of a list that its caller has. */
  public static PartitionPieces known(int partition, PartitionPieces list) {
    int skipped = Math.max(0, list.getPiecesCount() - 1);
    return PartitionPieces.newBuilder()
        .setPartition(partition)
        .setRevision(list.getRevision())
        .setCompactions(list.getCompactions())
        .setSkipped(skipped)
        .addAllPieces(Iterables.skip(list.getPiecesList(), skipped))
        .build();
  }

  static CatalogUpdate shorten(CatalogUpdate.Builder update, CatalogQuery query) {
    if (!query.getWithWrites()) {
      update.setTakesBundles(BundleBacklog.of(update.getHead()).hasRoom());
      update.getHeadBuilder().clearBundles().clearOpenTickets().clearAges();
    }
    if (query.getKnownLife() != Catalog.life(update.getHead())) {
      return update.build();
    }
    if (query.getKnownEpoch() == update.getHead().getLayout().getEpoch()) {
      update.getHeadBuilder().clearLayout();
    }
    if (query.getKnownRevision() > 0
        && query.getKnownRevision() <= update.getHead().getRevision()) {
      shortenBundles(update, query);
      shortenTickets(update, query);
    }
    Map<Integer, PartitionPieces> known =
        Maps.uniqueIndex(query.getKnownList(), PartitionPieces::getPartition);
    for (int i = 0; i < update.getPartitionsCount(); i++) {
      PartitionPieces list = update.getPartitions(i);
      update.setPartitions(i, after(Objects.requireNonNull(known.get(list.getPartition())), list));
    }
    return update.build();
  }

  /** Bundles come at the newest position, and go only once all partitions have spread them. */
  private static void shortenBundles(CatalogUpdate.Builder update, CatalogQuery query) {
    List<PieceRef> all = update.getHead().getBundlesList();
    int known = (int) all.stream().filter(b -> b.getPosition() <= query.getKnownPosition()).count();
    if (checksum(all.subList(0, known)) == query.getKnownBundles()) {
      update.setAddsBundles(true);
      update.getHeadBuilder().clearBundles().addAllBundles(all.subList(known, all.size()));
    }
  }

  private static long checksum(List<PieceRef> bundles) {
    long sum = 0;
    for (PieceRef bundle : bundles) {
      sum += IdKeys.mix(bundle.getPosition() << 32 ^ bundle.getDigest().hashCode());
    }
    return sum;
  }

  /** A ticket never reopens, so the caller has each open one up to its last. */
  private static void shortenTickets(CatalogUpdate.Builder update, CatalogQuery query) {
    List<WriteTicket> open = update.getHead().getOpenTicketsList();
    CatalogHead.Builder head = update.getHeadBuilder().clearOpenTickets().clearAges();
    for (WriteTicket ticket : open) {
      if (ticket.getNumber() <= query.getKnownTicket()) {
        update.addKeptTickets(ticket.getNumber());
      } else {
        head.addOpenTickets(ticket);
      }
    }
  }

  /**
   * Between compactions, pieces are only appended or removed. So if the caller's last is still in
   * its place, so are all before it.
   */
  private static PartitionPieces after(PartitionPieces known, PartitionPieces list) {
    int count = known.getSkipped() + 1;
    if (known.getPiecesCount() != 1
        || known.getCompactions() != list.getCompactions()
        || count < 1
        || count > list.getPiecesCount()
        || !known.getPieces(0).equals(list.getPieces(count - 1))) {
      return list;
    }
    return list.toBuilder()
        .setSkipped(count)
        .clearPieces()
        .addAllPieces(Iterables.skip(list.getPiecesList(), count))
        .build();
  }

  /**
   * The whole head, given the one that the query was {@link #knowing}. It may lack the ages of
   * writes and the renewals of tickets, which only members use.
   */
  public static CatalogHead whole(CatalogHead known, CatalogUpdate update) {
    CatalogHead answer = update.getHead();
    CatalogHead.Builder head = answer.toBuilder();
    if (!answer.hasLayout()) {
      head.setLayout(known.getLayout());
    }
    if (update.getAddsBundles()) {
      head.clearBundles()
          .addAllBundles(known.getBundlesList())
          .addAllBundles(answer.getBundlesList());
    }
    Map<Long, WriteTicket> tickets =
        Maps.uniqueIndex(known.getOpenTicketsList(), WriteTicket::getNumber);
    head.clearOpenTickets();
    for (long number : update.getKeptTicketsList()) {
      // A node deletes the pieces of a ticket that it takes for ended, so none may go missing.
      head.addOpenTickets(
          tickets.getOrDefault(number, WriteTicket.newBuilder().setNumber(number).build()));
    }
    return head.addAllOpenTickets(answer.getOpenTicketsList()).build();
  }

  /** The whole list, given the one that was {@link #known}. */
  public static PartitionPieces whole(PartitionPieces known, PartitionPieces answer) {
    return answer.toBuilder()
        .clearSkipped()
        .clearPieces()
        .addAllPieces(known.getPiecesList().subList(0, answer.getSkipped()))
        .addAllPieces(answer.getPiecesList())
        .build();
  }
}
