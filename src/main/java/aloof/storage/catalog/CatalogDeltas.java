package aloof.storage.catalog;

import aloof.proto.CatalogHead;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PartitionPieces;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Objects;

/**
 * Leaves out of a member's answer what its caller has. Every node asks after every commit, and a
 * partition has a piece from every loader, so whole lists would cost the cube of a bank's machines.
 */
public final class CatalogDeltas {
  private CatalogDeltas() {}

  /** Has a query say which layout its caller knows. */
  public static CatalogQuery knowing(CatalogHead head, CatalogQuery.Builder query) {
    return query
        .setKnownLife(Catalog.life(head))
        .setKnownEpoch(head.getLayout().getEpoch())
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
    if (query.getKnownLife() != Catalog.life(update.getHead())) {
      return update.build();
    }
    if (query.getKnownEpoch() == update.getHead().getLayout().getEpoch()) {
      update.getHeadBuilder().clearLayout();
    }
    Map<Integer, PartitionPieces> known =
        Maps.uniqueIndex(query.getKnownList(), PartitionPieces::getPartition);
    for (int i = 0; i < update.getPartitionsCount(); i++) {
      PartitionPieces list = update.getPartitions(i);
      update.setPartitions(i, after(Objects.requireNonNull(known.get(list.getPartition())), list));
    }
    return update.build();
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

  /** The whole head, given the one that the query was {@link #knowing}. */
  public static CatalogHead whole(CatalogHead known, CatalogHead answer) {
    return answer.hasLayout() ? answer : answer.toBuilder().setLayout(known.getLayout()).build();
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
