package aloof.storage.catalog;

import aloof.proto.LoadGrounds;
import aloof.proto.LoadReceipt;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;

/**
 * The changes for which a versioned load has passed over rows. Those rows are stored nowhere, so
 * none of these changes may be taken back, or put back, while the load stands.
 */
public final class Grounds {
  /** The catalog keeps tens of thousands of receipts in memory. */
  private static final int MOST_LISTED = 32;

  /** That of release 0.6.0, the first whose receipts have grounds. */
  private static final int FIRST_PIECE_FORMAT = 3;

  private Grounds() {}

  public static LoadGrounds of(Iterable<Long> positions) {
    return bounded(positions, 0);
  }

  public static LoadGrounds union(LoadGrounds a, LoadGrounds b) {
    return bounded(
        Iterables.concat(a.getPositionsList(), b.getPositionsList()),
        Math.max(a.getAllUpTo(), b.getAllUpTo()));
  }

  private static LoadGrounds bounded(Iterable<Long> positions, long allUpTo) {
    List<Long> falling = List.copyOf(Sets.newTreeSet(positions).tailSet(allUpTo, false).reversed());
    return LoadGrounds.newBuilder()
        .addAllPositions(Iterables.limit(falling, MOST_LISTED))
        .setAllUpTo(falling.size() > MOST_LISTED ? falling.get(MOST_LISTED) : allUpTo)
        .build();
  }

  /** Whether a release before 0.6.0 has made this load. */
  public static boolean isBeforeSixth(LoadReceipt load) {
    return load.getPieceFormat() < FIRST_PIECE_FORMAT;
  }

  /** Whether a release that noted no grounds has passed over rows of these files. */
  static boolean areUnknown(LoadReceipt load) {
    return isBeforeSixth(load)
        && load.getPassedOver() > 0
        && load.getQuery() == 0;
  }

  public static boolean includeAny(LoadGrounds grounds, Collection<Long> positions) {
    return positions.stream()
        .anyMatch(at -> at <= grounds.getAllUpTo() || grounds.getPositionsList().contains(at));
  }
}
