package aloof.storage.replica;

import aloof.proto.CatalogHead;
import aloof.proto.PieceRef;
import aloof.storage.catalog.BundleBacklog;
import aloof.storage.catalog.PieceLists;
import java.time.Duration;
import java.util.List;

/**
 * Says when partitions should take over their slices of the bank's bundles. Each time costs every
 * partition a few files, so it waits until that is shared by many loads or many rows.
 */
final class SpreadTimer {
  /**
   * From here on it is due once the loads pause. A node that restarts must fetch from each bundle.
   */
  static final int ENOUGH_BUNDLES = 16;

  private static final long ENOUGH_BYTES_PER_PARTITION = 64 << 10;

  /** From here on it waits neither for loads nor for runs, since every call pays for the list. */
  private static final int MOST_LOADS = 256;

  // Nor once the slices take one in so many parts of the heap, within these bounds. With 4 GiB,
  // that
  // leaves room for a peak day.
  private static final int HEAP_PARTS = 16;
  private static final long LEAST_ROOM_BYTES = 32 << 20;
  private static final long MOST_ROOM_BYTES = 192 << 20;

  /** No row in a bundle is erased before it is spread. */
  private static final Duration LONGEST_WAIT = Duration.ofHours(1);

  /**
   * Spreading many rows would take the cores from a night's other loads, and from the start of its
   * run.
   */
  private static final Duration PAUSE_AFTER_MANY_ROWS = Duration.ofSeconds(20);

  enum Need {
    NONE,
    DUE,
    URGENT
  }

  private final long roomBytes;
  private long newest;
  private long newestSince;
  private long oldest;
  private long oldestSince;

  SpreadTimer(long heapBytes) {
    roomBytes = Math.clamp(heapBytes / HEAP_PARTS, LEAST_ROOM_BYTES, MOST_ROOM_BYTES);
  }

  /** Called every few seconds. */
  Need need(CatalogHead head, long nanos) {
    List<PieceRef> bundles = head.getBundlesList();
    if (bundles.isEmpty()) {
      return Need.NONE;
    }
    boolean paused = newest == bundles.getLast().getPosition();
    if (!paused) {
      newest = bundles.getLast().getPosition();
      newestSince = nanos;
    }
    if (oldest != bundles.getFirst().getPosition()) {
      oldest = bundles.getFirst().getPosition();
      oldestSince = nanos;
    }
    var waiting = BundleBacklog.of(head);
    // A night brings a few from each machine.
    if (waiting.loads() >= Math.max(MOST_LOADS, head.getLayout().getPartitions())
        || waiting.bytesPerMachine() >= roomBytes) {
      return Need.URGENT;
    }
    long share = PieceLists.bytes(bundles) / head.getLayout().getPartitions();
    boolean due =
        share >= ENOUGH_BYTES_PER_PARTITION
            ? nanos - newestSince >= PAUSE_AFTER_MANY_ROWS.toNanos()
            : paused && bundles.size() >= ENOUGH_BUNDLES;
    return due || mayHaveExpiredRows(head) || nanos - oldestSince > LONGEST_WAIT.toNanos()
        ? Need.DUE
        : Need.NONE;
  }

  /**
   * Only the keep rule makes waste sooner than {@link #LONGEST_WAIT}, since all else can be undone
   * for a day. It goes by the head, because a bundle stays until every partition has spread it.
   */
  private boolean mayHaveExpiredRows(CatalogHead head) {
    return head.getExpiriesList().stream()
        .anyMatch(expiry -> !expiry.hasRecords() && expiry.getPosition() > oldest);
  }
}
