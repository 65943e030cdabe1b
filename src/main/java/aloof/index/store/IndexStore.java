package aloof.index.store;

import aloof.index.search.Index;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Keeps each shard's newest index from one night to the next. Safe for many threads. */
public final class IndexStore {
  /**
   * An index that this many runs have passed over belongs to a stand-in that is no longer needed.
   */
  private static final int KEPT_FOR_RUNS = 3;

  private record Key(List<Integer> partitions, List<Double> scales) {}

  /**
   * @param builtIn the newest run when the build began. To that run and earlier ones the index is
   *     no earlier work, so they may use it even if they are cold
   */
  private record Kept(Index index, long position, long openedAs, long builtIn) {}

  private final Scheduler scheduler;
  private final Map<Key, Kept> indexes = new HashMap<>();
  private final Map<Key, SerialQueue> openings = new HashMap<>();
  private long lastRun;
  private long runsOpened;

  private IndexStore(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A store that ends with its process. */
  public static IndexStore inMemory(Scheduler scheduler) {
    return new IndexStore(scheduler);
  }

  /**
   * The index of exactly a shard's live records. It blocks while it indexes what is missing. The
   * index needs no closing. If a search of it throws {@link aloof.model.Unavailable}, drop it and
   * all that was derived from it, and open the shard again.
   *
   * @param run the asking run's number, or 0 outside a run
   * @param cold whether to use nothing that was made before that run began
   */
  public Index open(Shard shard, long run, boolean cold) {
    Key key = new Key(shard.partitions(), shard.scales());
    return opening(key)
        .take(
            () -> {
              noteRun(key, run);
              return reuse(key, shard, run, cold).orElseGet(() -> rebuild(key, shard));
            });
  }

  private synchronized SerialQueue opening(Key key) {
    return openings.computeIfAbsent(key, _ -> new SerialQueue(scheduler));
  }

  private synchronized void noteRun(Key key, long run) {
    if (run > lastRun) {
      lastRun = run;
      runsOpened++;
      indexes
          .entrySet()
          .removeIf(
              old ->
                  !old.getKey().equals(key)
                      && runsOpened - old.getValue().openedAs > KEPT_FOR_RUNS);
    }
  }

  private Optional<Index> reuse(Key key, Shard shard, long run, boolean cold) {
    Kept kept;
    synchronized (this) {
      kept = indexes.get(key);
    }
    if (kept == null || (cold && kept.builtIn < run)) {
      return Optional.empty();
    }
    Optional<Index> moved = kept.index.moveTo(shard.pieces(), scheduler);
    moved.ifPresent(
        index ->
            keep(
                key,
                kept.position > shard.position() ? kept.index : index,
                Math.max(kept.position, shard.position()),
                kept.builtIn));
    return moved;
  }

  /** Lets go of the old index first, so that memory holds both only while a run uses it. */
  private Index rebuild(Key key, Shard shard) {
    long builtIn;
    synchronized (this) {
      builtIn = lastRun;
    }
    scheduler.released(drop(key) * shard.scales().size());
    Index index = Index.build(Doubles.toArray(shard.scales()), shard.pieces(), scheduler);
    keep(key, index, shard.position(), builtIn);
    return index;
  }

  private synchronized void keep(Key key, Index index, long position, long builtIn) {
    indexes.put(key, new Kept(index, position, runsOpened, builtIn));
  }

  /** Returns how many records the index had. */
  private synchronized long drop(Key key) {
    Kept dropped = indexes.remove(key);
    return dropped == null ? 0 : dropped.index.records();
  }
}
