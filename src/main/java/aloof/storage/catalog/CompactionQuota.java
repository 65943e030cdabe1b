package aloof.storage.catalog;

import aloof.proto.CatalogHead;
import java.time.Duration;

/**
 * Lets only a few of a bank's machines compact at a time. All get the same work at the same moment,
 * from a day's bundles or an expiry, and would all turn to the catalog and to each other's disks.
 */
public final class CompactionQuota {
  private static final int LEAST = 16;

  /** With a fixed number, the time that a bank takes to erase would grow with its size. */
  private static final int ONE_IN = 8;

  /** A job takes seconds. The machine of an older ticket has likely died, and hinders no other. */
  private static final Duration COUNTED_FOR = Duration.ofMinutes(1);

  private CompactionQuota() {}

  static int most(CatalogHead head) {
    return Math.max(LEAST, head.getLayout().getMachinesCount() / ONE_IN);
  }

  /** Whether one more may begin. A wrong clock can only change the pace. */
  public static boolean admits(CatalogHead head, long nowMillis) {
    return admits(head, most(head), nowMillis);
  }

  static boolean admits(CatalogHead head, int most, long nowMillis) {
    long lifeEnds = nowMillis + Catalog.COMPACTION_LIFE.toMillis();
    return most == 0
        || head.getOpenTicketsList().stream()
                .filter(ticket -> ticket.getKey().isEmpty())
                .filter(ticket -> lifeEnds - ticket.getExpiresMillis() < COUNTED_FOR.toMillis())
                .count()
            < most;
  }
}
