package aloof.index.search;

import aloof.index.build.Fringe;
import aloof.kernel.Tables;
import aloof.task.Scheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Split} of the indexes that share some {@link Cells}. Unless the background has
 * done that, it waits until their searches would have saved about what it costs, so a few scores
 * never pay for one. No search waits for another's. Safe for many threads.
 */
final class Splitter {
  /** An exact search costs as much as a probe of this many cells. */
  static final int EXACT_CELLS = 16;

  /** With fewer records, a sweep of all cells is cheap. */
  private static final long LEAST_RECORDS = 150_000;

  // Fewer features need no help, and the sums of more would lose too much to rounding.
  private static final int LEAST_FEATURES = Tables.STAGE;
  private static final int MOST_FEATURES = 64;

  /** Vectors of 128 bits have too few. */
  private static final int LEAST_BINS = 32;

  /** The heap must have room for one record in this many. */
  private static final int LEAST_SHARE = 32;

  // It saves the probe of one cell as much as building for, or splitting, this many records costs.
  private static final int BUILT_A_CELL = 20;
  private static final int SPLIT_A_CELL = 4000;

  private final AtomicLong probed = new AtomicLong();
  private final AtomicBoolean begun = new AtomicBoolean();
  private volatile @Nullable Split split;

  /** For searches that cost as much as probes of so many cells. */
  @Nullable Split get(Index index, long cells, Scheduler scheduler) {
    int worth = index.base().fringe().get() == null ? BUILT_A_CELL : SPLIT_A_CELL;
    if (split == null && probed.addAndGet(cells) * worth >= index.records()) {
      prepare(index, scheduler);
    }
    return split;
  }

  void prepare(Index index, Scheduler scheduler) {
    int features = index.layout.features();
    if (index.records() >= LEAST_RECORDS
        && features >= LEAST_FEATURES
        && features <= MOST_FEATURES
        && Tables.BINS >= LEAST_BINS
        && FringeBuilder.room(index) >= index.records() / LEAST_SHARE) {
      make(index, scheduler);
    }
  }

  /** Whether it pays or not. */
  @Nullable Split make(Index index, Scheduler scheduler) {
    if (begun.compareAndSet(false, true)) {
      try {
        Fringe fringe = index.base().fringe().get();
        if (fringe == null) {
          fringe = FringeBuilder.build(index.whole, scheduler).orElse(null);
          index.base().fringe().compareAndSet(null, fringe);
        }
        split = fringe == null ? null : new Split(index, fringe, scheduler);
      } catch (RuntimeException e) {
        begun.set(false);
        throw e;
      }
    }
    return split;
  }
}
