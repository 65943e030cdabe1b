package aloof.index.store;

import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Expiring;
import aloof.index.search.Index;
import aloof.model.Schema;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All that a node keeps for one list of partitions. Safe for many threads. */
final class Slot {
  /**
   * What the next run starts from.
   *
   * @param schema the {@link Schema#digest} of the only schema that it serves
   * @param last the base at some snapshot, whose masks may serve again
   * @param position the highest that it has served
   * @param builtIn the newest run when it was built from nothing, or else 0. To that run and
   *     earlier ones it is no earlier work, so they may use it even if they are cold
   */
  record Kept(Base base, String schema, @Nullable Index last, long position, long builtIn) {
    Kept(Base base, @Nullable Index last, Shard shard, long builtIn) {
      this(base, shard.schema().digest(), last, shard.position(), builtIn);
    }

    boolean serves(Schema other) {
      return schema.equals(other.digest());
    }

    boolean wasSearched() {
      return last != null || base.fringe().get() != null;
    }

    Kept with(Base next) {
      return new Kept(next, schema, null, position, builtIn);
    }
  }

  /** A run that waits for its turn, or has it. */
  record Waiter(String schema, boolean cold) {}

  /** An index that the slot doesn't keep, for the other lists of its run. */
  private record Passing(long run, Kept index, long madeAt) {}

  /** A run's lists all open their indexes at its start. */
  private static final Duration PASSING_LIFE = Duration.ofSeconds(10);

  final String key;

  /** Runs and the background move the base on in turn, so that each uses the others' work. */
  final SerialQueue turns;

  final List<Waiter> waiters = new CopyOnWriteArrayList<>();
  volatile long openedAt;
  private final Memory memory;
  private final Scheduler scheduler;
  private @Nullable Passing passing;
  private @Nullable Expiring expiring;
  private @Nullable Kept kept;
  private @Nullable StoredIndex stored;
  private boolean loaded;

  /** The last stock that it was compared with, unless it has changed since, and the result. */
  private @Nullable Stock compared;

  private boolean exceeds;

  Slot(List<Integer> partitions, Memory memory, Scheduler scheduler) {
    this.memory = memory;
    this.scheduler = scheduler;
    key = StoredIndex.key(partitions);
    turns = new SerialQueue(scheduler);
    openedAt = scheduler.nanos();
  }

  /** Reads what an earlier process stored, the first time that it is called. Call it in turn. */
  Slot load(IndexFolder folder) {
    if (!isLoaded()) {
      Optional<StoredIndex.Loaded> found = StoredIndex.load(folder, key);
      synchronized (this) {
        loaded = true;
        found.ifPresent(
            it ->
                set(
                    kept != null
                        ? kept
                        : new Kept(it.base(), it.stored().schema(), null, it.position(), 0),
                    it.stored()));
      }
    }
    return this;
  }

  synchronized boolean isLoaded() {
    return loaded;
  }

  synchronized @Nullable Kept kept() {
    return kept;
  }

  synchronized @Nullable StoredIndex stored() {
    return stored;
  }

  synchronized void keep(@Nullable Kept next) {
    set(next, stored);
  }

  /** Gives its base to another slot, so that none of it is garbage. Call it in turn. */
  synchronized @Nullable Kept surrender() {
    Kept given = kept;
    kept = null;
    store(null);
    return given;
  }

  synchronized @Nullable Expiring expiring() {
    return expiring;
  }

  /** It is kept only as long as the segments that it knows. */
  synchronized void expect(@Nullable Expiring next) {
    expiring = next != null && kept != null && next.isOf(kept.base) ? next : null;
  }

  synchronized void pass(long run, Kept index) {
    passing = new Passing(run, index, scheduler.nanos());
  }

  synchronized Optional<Kept> passing(long run) {
    return Optional.ofNullable(passing).filter(it -> it.run == run).map(Passing::index);
  }

  /** No erasure reaches such an index, so it goes soon, or {@code now}. */
  synchronized void dropPassing(boolean now) {
    if (passing != null && (now || scheduler.nanos() - passing.madeAt > PASSING_LIFE.toNanos())) {
      passing = null;
    }
  }

  synchronized void store(@Nullable StoredIndex next) {
    set(kept, next);
  }

  synchronized void dropIf(Predicate<Kept> condition) {
    if (kept != null && condition.test(kept)) {
      keep(null);
    }
  }

  /** Waits for its turn. Does nothing, and says so, if the kept base has changed meanwhile. */
  boolean replace(Base expected, Base next) {
    return change(old -> old.base.hasSegmentsOf(expected) ? old.with(next) : null);
  }

  /** The same with a base's index, from which runs then start. */
  boolean replace(Base expected, Index next) {
    return change(
        old ->
            old.base.hasSegmentsOf(expected)
                ? new Kept(next.base(), old.schema, next, old.position, old.builtIn)
                : null);
  }

  /** Waits for its turn, and has later runs take some blocks from their copies. */
  void useCopies(Map<Blocks, FileBlocks> copies) {
    change(old -> old.with(old.base.in(copies)));
  }

  private boolean change(Function<Kept, @Nullable Kept> change) {
    return turns.take(
        () -> {
          Kept old = kept();
          Kept next = old == null ? null : change.apply(old);
          if (next == null) {
            return false;
          }
          keep(next);
          return true;
        });
  }

  private void set(@Nullable Kept nextKept, @Nullable StoredIndex nextStored) {
    if (kept != null) {
      Set<Blocks> staying = new HashSet<>();
      if (nextKept != null) {
        nextKept.base.segments().forEach(segment -> staying.add(segment.blocks()));
      }
      memory.retire(kept.base, staying);
    }
    kept = nextKept;
    stored = nextStored;
    compared = null;
    expect(expiring);
  }

  /** Whether a restart would find the kept base. */
  synchronized boolean isStored() {
    return kept != null && stored != null && stored.isOf(kept);
  }

  /** Whether it describes a row that is not in the stock. */
  synchronized boolean exceeds(Stock stock) {
    if (!stock.equals(compared)) {
      exceeds = keptExceeds(stock) || storedExceeds(stock);
      compared = stock;
    }
    return exceeds;
  }

  synchronized boolean keptExceeds(Stock stock) {
    return kept != null && !kept.base.unerased(stock.gone(kept.base.numbering())).isEmpty();
  }

  /** Beyond what the kept base does. */
  synchronized boolean storedExceeds(Stock stock) {
    return stored != null
        && !isStored()
        && stock.gone(stored.numbering()).intersects(stored.held());
  }

  /** The ids of the files that it needs. */
  synchronized Set<String> claims() {
    Set<String> ids = new HashSet<>();
    if (stored != null) {
      ids.add(key);
      stored.segments().forEach(segment -> ids.add(segment.id()));
    }
    if (kept != null) {
      FileBlocks.of(kept.base.segments()).forEach(segment -> ids.add(segment.id()));
    }
    return ids;
  }
}
