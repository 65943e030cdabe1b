package aloof.storage.catalog;

import aloof.proto.CatalogHead;
import aloof.proto.PieceRef;
import java.util.List;

/**
 * The bundles that have yet to be spread.
 *
 * @param loads how many loads brought them
 * @param bytesPerMachine about what their slices take of each node's heap
 */
public record BundleBacklog(long loads, long bytesPerMachine) {
  // With more than this in the catalog, the partitions have fallen behind with taking bundles over.
  private static final int MOST_LOADS = 1024;
  private static final long MOST_BYTES_PER_MACHINE = 256 << 20;

  public static BundleBacklog of(CatalogHead head) {
    List<PieceRef> bundles = head.getBundlesList();
    long machines =
        head.getLayout().getHomesList().stream()
            .limit(head.getLayout().getPartitions())
            .distinct()
            .count();
    return new BundleBacklog(
        bundles.stream().mapToLong(PieceRef::getPosition).distinct().count(),
        PieceLists.bytes(bundles) / Math.max(1, machines));
  }

  boolean hasRoom() {
    return loads < MOST_LOADS && bytesPerMachine < MOST_BYTES_PER_MACHINE;
  }
}
