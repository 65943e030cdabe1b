package aloof.solve.shard;

import aloof.index.search.Search;
import aloof.model.LiveRows;
import aloof.model.Unavailable;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Plain scans of the same records, which go around the pieces together. The pieces don't fit the
 * memory, and each bank's candidates come at their own time. So a search gets on at whichever piece
 * is next, and off after the one before it. Safe for many threads.
 */
final class Carousel {
  /** Fewer queries aren't worth another core's reading the rows. */
  private static final int LEAST_QUERIES = 64;

  private static final class Rider {
    final List<ScanQueries> parts;
    int seen;
    boolean failed;

    Rider(List<ScanQueries> parts) {
      this.parts = parts;
    }
  }

  private final double[] scales;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Queue<Rider> waiting = new ConcurrentLinkedQueue<>();

  // Guarded by the turns. The pieces only change while nobody rides.
  private final List<Rider> riders = new ArrayList<>();
  private List<LiveRows> pieces = List.of();
  private int next;

  Carousel(double[] scales, Scheduler scheduler) {
    this.scales = scales;
    this.scheduler = scheduler;
    turns = new SerialQueue(scheduler);
  }

  /**
   * Each query's k nearest squares within its radius. All callers' pieces hold the same records.
   */
  List<double[]> search(List<LiveRows> records, List<Search.Query> queries, int k) {
    int size = Math.max(LEAST_QUERIES, Math.ceilDiv(queries.size(), scheduler.cores()));
    var own =
        new Rider(
            Lists.partition(queries, size).stream().map(some -> new ScanQueries(some, k)).toList());
    waiting.add(own);
    for (boolean riding = true; riding; ) {
      riding = turns.take(() -> turn(own, records));
    }
    return own.parts.stream().flatMap(ScanQueries::lists).toList();
  }

  /** Shows one piece to all riders. Returns whether the caller's has more to see. */
  private boolean turn(Rider own, List<LiveRows> records) {
    if (own.failed) {
      throw new Unavailable("The scan that this search was part of has failed.");
    }
    if (riders.isEmpty()) {
      pieces = records;
    }
    Stream.generate(waiting::poll).takeWhile(Objects::nonNull).forEach(riders::add);
    if (riders.contains(own) && !pieces.isEmpty()) {
      try {
        next = (next + 1) % pieces.size();
        show(pieces.get(next));
      } catch (RuntimeException | Error e) {
        // They have seen a part of the piece.
        riders.forEach(rider -> rider.failed = true);
        riders.clear();
        throw e;
      }
      riders.forEach(rider -> rider.seen++);
    }
    riders.removeIf(rider -> rider.seen == pieces.size());
    return riders.contains(own);
  }

  private void show(LiveRows piece) {
    List<ScanQueries> all = riders.stream().flatMap(rider -> rider.parts.stream()).toList();
    int cores = Math.min(scheduler.cores(), all.size());
    scheduler.parallel(
        cores,
        core ->
            ScanTile.forEach(
                piece,
                scales,
                tile -> {
                  for (int part = core; part < all.size(); part += cores) {
                    all.get(part).meet(tile);
                  }
                }));
  }
}
