package aloof.storage.catalog;

import aloof.proto.LoadGrounds;
import aloof.proto.LoadReceipt;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The changes for which a versioned load has passed over rows. Those rows are stored nowhere, so
 * none of these changes may be taken back, or put back, while the load stands.
 */
public final class Grounds {
  /** The catalog keeps tens of thousands of receipts in memory. */
  private static final int MOST_RANGES = 32;

  /** That of release 0.6.0, the first whose receipts have grounds. */
  private static final int FIRST_PIECE_FORMAT = 3;

  private Grounds() {}

  public static LoadGrounds of(Collection<Long> positions) {
    RangeSet<Long> all = TreeRangeSet.create();
    positions.forEach(at -> all.add(Range.closedOpen(at, at + 1)));
    return bounded(all);
  }

  public static LoadGrounds union(LoadGrounds a, LoadGrounds b) {
    RangeSet<Long> all = ranges(a);
    all.addAll(ranges(b));
    return bounded(all);
  }

  private static RangeSet<Long> ranges(LoadGrounds grounds) {
    RangeSet<Long> all = TreeRangeSet.create();
    for (List<Long> ends : Lists.partition(grounds.getEndsList(), 2)) {
      all.add(Range.closedOpen(ends.getFirst(), ends.getLast() + 1));
    }
    return all;
  }

  /** Closing the narrowest gaps hinders the fewest other undos. */
  private static LoadGrounds bounded(RangeSet<Long> all) {
    if (all.asRanges().size() > MOST_RANGES) {
      all.addAll(
          all.complement().subRangeSet(all.span()).asRanges().stream()
              .sorted(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
              .limit(all.asRanges().size() - MOST_RANGES)
              .toList());
    }
    var grounds = LoadGrounds.newBuilder();
    all.asRanges()
        .forEach(each -> grounds.addEnds(each.lowerEndpoint()).addEnds(each.upperEndpoint() - 1));
    return grounds.build();
  }

  /** Whether a release before 0.6.0 has made this load. */
  public static boolean isBeforeSixth(LoadReceipt load) {
    return load.getPieceFormat() < FIRST_PIECE_FORMAT;
  }

  /** Whether a release that noted no grounds has passed over rows of these files. */
  static boolean areUnknown(LoadReceipt load) {
    return isBeforeSixth(load) && load.getPassedOver() > 0 && load.getQuery() == 0;
  }

  public static boolean includeAny(LoadGrounds grounds, Collection<Long> positions) {
    return grounds.getEndsCount() > 0 && positions.stream().anyMatch(ranges(grounds)::contains);
  }
}
