package aloof.index.store;

import aloof.chore.Deadline;
import aloof.chore.Yielding;
import aloof.model.Rows;
import aloof.model.Unavailable;
import aloof.storage.piece.Disk;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a node's indexes current and on disk between runs, and erases them with their records. Work
 * that a run has no use for gives way to it within a few milliseconds.
 */
public final class Indexer {
  /** An index that only a stand-in needed goes this long after its last use, as its pieces do. */
  private static final Duration SPARE_LIFE = Duration.ofMinutes(10);

  /** A busy node only looks this often for erasures that are overdue. */
  private static final Duration WHILE_BUSY = Duration.ofSeconds(5);

  // A collection stops the whole process.
  private static final Duration BETWEEN_COLLECTIONS = Duration.ofSeconds(20);
  private static final Duration COLLECTION_DELAY = Duration.ofMinutes(5);

  private final IndexFolder folder;
  private final Memory memory;
  private final IndexStore store;
  private final IndexedNode node;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Map<List<Integer>, Upkeep> upkeeps = new HashMap<>();
  private Stock stock = new Stock(Set.of(), Map.of());
  private final Deadline collections;
  private long collectedAt;
  private long tendedAt;

  /** The disk is a folder of its own. */
  public Indexer(Disk disk, Memory memory, IndexedNode node, Scheduler scheduler) {
    this.memory = memory;
    this.node = node;
    this.scheduler = scheduler;
    store = new IndexStore(disk, memory, scheduler);
    folder = store.folder();
    turns = new SerialQueue(scheduler);
    collections = new Deadline(node::stage, COLLECTION_DELAY, scheduler);
    collectedAt = scheduler.nanos();
    tendedAt = collectedAt - WHILE_BUSY.toNanos();
  }

  public IndexStore store() {
    return store;
  }

  /** Does what is due. Call it about once a second. */
  public void step() {
    if (!node.stage().isBusy() || scheduler.nanos() - tendedAt >= WHILE_BUSY.toNanos()) {
      tendedAt = scheduler.nanos();
      turns.take(() -> tend(false));
    }
  }

  /** Erases, now, whatever describes a row that the node no longer has. */
  public void erase() {
    turns.take(() -> tend(true));
  }

  /**
   * See {@link WarmUp}. It blocks until the node has enough records and is not being loaded.
   *
   * @param sample gives pieces that hold a number of records, or none if the node has fewer
   * @param then warms up other code afterwards, on one piece
   */
  public void warmUp(
      double[] scales, LongFunction<List<? extends Rows>> sample, Consumer<Rows> then) {
    Yielding background = new Yielding(scheduler, 1, () -> node.stage().inRun());
    new WarmUp(store, scales, background).once(sample, node::isLoading, then);
  }

  /** Every shard gets its turn, and the first failure is thrown afterwards. */
  private boolean tend(boolean erasing) {
    List<List<Integer>> wanted = node.shards();
    wanted.forEach(store::slot);
    followOwn(wanted);
    Stock latest = new Stock(node.pieces(), node.erased());
    // Each slot compares it with its last one, which is quick if they are the same object.
    stock = latest.equals(stock) ? stock : latest;
    Supplier<Set<String>> listing = Suppliers.memoize(() -> new HashSet<>(folder.list()));
    List<Unavailable> failures = new ArrayList<>();
    Map<List<Integer>, Slot> slots = store.slots();
    for (List<Integer> partitions : Sets.union(new LinkedHashSet<>(wanted), slots.keySet())) {
      Slot slot = store.slot(partitions);
      slot.dropPassing(erasing);

      try {
        if (wanted.contains(partitions)) {
          upkeep(partitions).tend(stock, erasing, partitions.equals(wanted.getFirst()), listing);
        } else if (slot.exceeds(stock)
            || scheduler.nanos() - slot.openedAt > SPARE_LIFE.toNanos()) {
          slot.keep(null);
          slot.store(null);
          store.remove(partitions);
          upkeeps.remove(partitions);
        }
      } catch (Unavailable e) {
        failures.add(e);
      }
    }
    folder.sweep(
        () ->
            Stream.concat(
                    Stream.of(FolderShelf.ID),
                    store.slots().values().stream().flatMap(slot -> slot.claims().stream()))
                .collect(Collectors.toSet()));
    collect(erasing);
    if (!failures.isEmpty() && !erasing) {
      throw failures.getFirst();
    }
    return true;
  }

  /**
   * When a machine goes or comes, its neighbors gain or lose a partition. A run that is under way
   * may still ask for the old list.
   */
  private void followOwn(List<List<Integer>> wanted) {
    List<Integer> own = store.own;
    if (wanted.isEmpty() || wanted.getFirst().equals(own) || node.stage().inRun()) {
      return;
    }
    if (!wanted.contains(own) && !Collections.disjoint(own, wanted.getFirst())) {
      store.inherit(store.slot(wanted.getFirst()), store.slot(own));
      upkeeps.remove(wanted.getFirst());
    }
    store.own = wanted.getFirst();
  }

  private Upkeep upkeep(List<Integer> partitions) {
    return upkeeps.computeIfAbsent(partitions, _ -> new Upkeep(partitions, store, node, scheduler));
  }

  private void collect(boolean now) {
    if (now
        || (collections.admits()
            && scheduler.nanos() - collectedAt > BETWEEN_COLLECTIONS.toNanos())) {
      collections.reset();
      if (memory.collect()) {
        collectedAt = scheduler.nanos();
      }
    }
  }
}
