package aloof.web.review;

import aloof.model.Entry;
import aloof.model.RecordId;
import aloof.proto.RunRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Marks a list's records as new, still here or dropped since the night before. */
final class Comparison {
  enum Change {
    NEW,
    STILL,
    DROPPED
  }

  /** Snapshots closer than this belong to one night. */
  private static final Duration NIGHT = Duration.ofHours(12);

  /**
   * A dropped record has no rank, and keeps its earlier score. On a first list every record is new.
   */
  record Line(
      Entry entry,
      @Nullable Integer rank,
      @Nullable Integer previousRank,
      @Nullable Change change) {}

  private record Key(String bank, RecordId id) {}

  private Comparison() {}

  /**
   * The run to compare with: the same question on the newest snapshot of an earlier night or, with
   * none so old, on the newest earlier snapshot. So a second run after a correction at dawn doesn't
   * make the night's new records look seen.
   *
   * @param before finds the question's committed run on the highest snapshot below a version
   */
  static Optional<RunRecord> baseline(
      RunRecord run,
      LongFunction<Optional<RunRecord>> before,
      ToLongFunction<RunRecord> snapshotMillis) {
    long nightBefore = snapshotMillis.applyAsLong(run) - NIGHT.toMillis();
    Optional<RunRecord> newest = before.apply(snapshot(run));
    Optional<RunRecord> earlier = newest;
    while (earlier.isPresent() && snapshotMillis.applyAsLong(earlier.get()) > nightBefore) {
      earlier = before.apply(snapshot(earlier.get()));
    }
    return earlier.or(() -> newest);
  }

  /** The run, and the question's lists between it and its {@link #baseline}, newest first. */
  static List<RunRecord> night(
      RunRecord run,
      LongFunction<Optional<RunRecord>> before,
      ToLongFunction<RunRecord> snapshotMillis) {
    long end = baseline(run, before, snapshotMillis).map(Comparison::snapshot).orElse(0L);
    List<RunRecord> night = new ArrayList<>();
    for (Optional<RunRecord> next = Optional.of(run);
        next.isPresent() && snapshot(next.get()) > end;
        next = before.apply(snapshot(next.get()))) {
      night.add(next.get());
    }
    return night;
  }

  private static long snapshot(RunRecord run) {
    return run.getQuestion().getSnapshot();
  }

  /** The list in its order, then the dropped records in theirs. */
  static List<Line> lines(List<Entry> list, @Nullable List<Entry> previous) {
    Map<Key, Line> dropped = new LinkedHashMap<>();
    for (Entry entry : previous == null ? List.<Entry>of() : previous) {
      dropped.put(
          new Key(entry.bank(), entry.id()),
          new Line(entry, null, dropped.size() + 1, Change.DROPPED));
    }
    List<Line> lines = new ArrayList<>();
    for (Entry entry : list) {
      Line before = dropped.remove(new Key(entry.bank(), entry.id()));
      int rank = lines.size() + 1;
      lines.add(
          before != null
              ? new Line(entry, rank, before.previousRank(), Change.STILL)
              : new Line(entry, rank, null, Change.NEW));
    }
    lines.addAll(dropped.values());
    return List.copyOf(lines);
  }
}
