package aloof.storage.catalog;

import aloof.model.Refusal;
import aloof.proto.CatalogHead;
import aloof.proto.PartitionPieces;
import aloof.proto.SavedCatalog;

/**
 * How an empty catalog becomes a backup's. First it takes the backup's number of partitions and
 * stops taking loads. No ticket has ended in it, so the nodes keep the pieces that are then sent to
 * them. Last, it takes the backup's lists, on the machines that it has now.
 */
final class CatalogRestore {
  private static final int MAX_PARTITIONS = 1 << 16;

  private CatalogRestore() {}

  static void requireEmpty(CatalogHead head) {
    if (head.getLastTicket() > 0) {
      throw new Refusal(
          "This bank holds data, or has begun a load. Only a bank whose machines were emptied can be restored.");
    }
  }

  static void begin(CatalogHead head, int partitions, CatalogHead.Builder next) {
    requireEmpty(head);
    if (partitions < 1 || partitions > MAX_PARTITIONS) {
      throw new Refusal("A bank can't have " + partitions + " partitions.");
    }
    next.setRestoring(true)
        .setHistory(head.getHistory() + 1)
        .setLayout(PartitionLayouts.withPartitions(head.getLayout(), partitions));
  }

  static SavedCatalog finish(CatalogHead head, SavedCatalog backup) {
    if (!head.getRestoring() || head.getLayout().getPartitions() != backup.getPartitionsCount()) {
      throw new Refusal("The bank was emptied during its restore. Restore it again.");
    }
    CatalogHead old = backup.getHead();
    SavedCatalog.Builder restored = backup.toBuilder();
    restored
        .getHeadBuilder()
        .setRestoring(false)
        .setRevision(Math.max(head.getRevision(), old.getRevision()) + 1)
        .setHistory(head.getHistory() + 1)
        .setLayout(head.getLayout())
        .setRetiredEpoch(head.getRetiredEpoch())
        .setSettingsVersion(Math.max(head.getSettingsVersion(), old.getSettingsVersion()) + 1)
        // Loads after the backup may have been acknowledged and never reported. And the position
        // must rise, or a node that still knows the bank as empty would answer for it with no rows.
        .setPosition(Math.max(head.getPosition() + 1, old.getPosition() + Bank.SKIPPED_POSITIONS))
        .setLastSnapshot(Math.max(head.getLastSnapshot(), old.getLastSnapshot()))
        .clearOpenTickets();
    restored.getPartitionsBuilderList().forEach(PartitionPieces.Builder::clearDetours);
    return restored.build();
  }
}
