package aloof.index.store;

import aloof.chore.Deadline;
import aloof.chore.GaveWay;
import aloof.chore.Stage;
import aloof.chore.Yielding;
import aloof.index.build.Base;
import aloof.index.build.Expiring;
import aloof.index.build.Revision;
import aloof.index.build.Segment;
import aloof.index.search.Index;
import aloof.task.Scheduler;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Decides when one shard's index is brought up to date, tidied and erased. For one thread. */
final class Upkeep {
  /** Tidying reads all references and stores the tree, so it waits for this share to come or go. */
  private static final double WORTH_TIDYING = 1 / 200.0;

  /** It also waits for calm, and until the slices have been spread. */
  private static final Duration CALM = Duration.ofSeconds(10);

  /** But not with this share, as when all pieces are being sorted. A third would cost a build. */
  private static final double PRESSING = 1 / 8.0;

  /**
   * With so many times the stored records, tidying would split most cells, and read their rows one
   * by one. Where those are on the disk, that takes several times as long as a build.
   */
  private static final double OVERGROWN = 9 / 8.0;

  /** Tidying that was lost this often goes unit by unit, which no night undoes. */
  private static final int MOST_TRIES_ASIDE = 3;

  /** It gives way to nights for this long, and so do a stand-in's indexes. */
  private static final Duration TIDYING_DELAY = Duration.ofMinutes(15);

  /** Erased rows wait this long, for others and for their units' turns, and then for a rest. */
  private static final Duration ERASURE_DUE = Duration.ofMinutes(3);

  private static final Duration ERASURE_OVERDUE = Duration.ofMinutes(5);

  /** Loads and changes that never end are waited for this long, and so is an erasure that fails. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Whatever else reads or writes files may push the own index out of memory. */
  private static final Duration PRELOAD_EVERY = Duration.ofSeconds(15);

  private final List<Integer> partitions;
  private final Slot slot;
  private final IndexStore store;
  private final IndexedNode node;
  private final Scheduler scheduler;
  private final Saver saver;
  private final DutyCycle following;
  private final DutyCycle writing;
  private final Deadline deadline;

  // When each of these was last so.
  private long changedAt;
  private long erasedAllAt;
  private long freeOfLoadsAt;
  private long tidyAt;
  private long residentAt;

  private long revision = -1;
  private int triesAside;

  /** Whether what is kept is known to be of the newest records. */
  private boolean current;

  /** Whether only a build can make it so. */
  private boolean outgrown;

  /** Whether it is current, but a build would serve better. */
  private boolean overgrown;

  private boolean preloaded;

  /** Whether the slot knows where the next expiry lies. */
  private boolean foreseen;

  // The Revision.backlog of the kept base, and the least since it was tidied.
  private double backlog;
  private double tidiedBacklog;

  /** The newest records, and the revision that made the kept base for them. */
  private record Newest(Shard shard, Revision revision, Base base) {}

  Upkeep(List<Integer> partitions, IndexStore store, IndexedNode node, Scheduler scheduler) {
    this.partitions = partitions;
    this.store = store;
    this.node = node;
    this.scheduler = scheduler;
    slot = store.slot(partitions);
    saver = new Saver(slot, store.folder(), scheduler);
    following = new DutyCycle(scheduler);
    writing = new DutyCycle(scheduler);
    deadline = new Deadline(node::stage, TIDYING_DELAY, scheduler);
    erasedAllAt = scheduler.nanos();
    freeOfLoadsAt = erasedAllAt;
    tidyAt = erasedAllAt;
    residentAt = erasedAllAt;
    changedAt = erasedAllAt - CALM.toNanos();
  }

  /**
   * @param erasing whether it must describe nothing but the stock when this returns
   * @param own whether every run asks for this shard
   * @param listing the folder's files, at any time since this shard's last turn
   */
  void tend(Stock stock, boolean erasing, boolean own, Supplier<Set<String>> listing) {
    saver.load();
    observe(stock);
    try {
      if (erasing) {
        erase(stock, () -> false);
        return;
      }
      if (!isBusy()) {
        saver.inspect(listing, !isNight());
      }
      if (hasWaited(erasedAllAt, ERASURE_OVERDUE)) {
        writing.unlessFailing(() -> erase(stock, () -> false));
      } else if (hasWaited(erasedAllAt, ERASURE_DUE) && !isNight()) {
        writing.unlessFailing(() -> erase(stock, this::isNight));
      }
      if (deadline.admits() || !isBusy()) {
        if (node.stage() == Stage.AWAITING_RUN) {
          // The core is idle, and the run would have to do it.
          following.atOnce(() -> follow(own));
        } else {
          following.paced(() -> follow(own));
        }
        if (own && mayFetch() && slot.isStored()) {
          // After a restart, a night that cuts the tidying short would find no fringe.
          writing.unlessFailing(this::prepareSearches);
        }
        writing.unlessFailing(() -> write(own));
        if (own && mayFetch()) {
          keepResident();
          writing.unlessFailing(this::prepareSearches);
          writing.unlessFailing(this::prepareExpiry);
        }
        deadline.caughtUp();
      }
    } catch (GaveWay _) {
      // It is still due at the next turn.
    } finally {
      if (erasing || hasWaited(erasedAllAt, PATIENCE)) {
        // Pieces may have arrived meanwhile.
        deleteIfExceeding(new Stock(Sets.union(stock.pieces(), node.pieces()), stock.erased()));
      }
    }
  }

  private void deleteIfExceeding(Stock stock) {
    slot.dropIf(_ -> slot.keptExceeds(stock));
    if (slot.storedExceeds(stock)) {
      saver.unstore();
    }
  }

  private void observe(Stock stock) {
    long now = scheduler.nanos();
    long newest = node.revision(partitions);
    if (newest != revision) {
      changedAt = revision < 0 ? changedAt : now;
      revision = newest;
      current = false;
      preloaded = false;
    }
    erasedAllAt = slot.exceeds(stock) ? erasedAllAt : now;
    freeOfLoadsAt = node.isLoading() ? freeOfLoadsAt : now;
    tidyAt = isUntidy() ? tidyAt : now;
  }

  private boolean hasWaited(long since, Duration time) {
    return scheduler.nanos() - since >= time.toNanos();
  }

  private boolean isBusy() {
    return node.stage().isBusy();
  }

  private boolean isNight() {
    return node.stage().isNight();
  }

  private boolean isLoading() {
    return node.isLoading() && !hasWaited(freeOfLoadsAt, PATIENCE);
  }

  /** Work that reads many records would evict what a run has fetched. */
  private boolean mayFetch() {
    return !isLoading() && !isBusy() && !node.stage().inRun();
  }

  private boolean isOffDuty() {
    return deadline.admits() && !isLoading();
  }

  private boolean isUntidy() {
    return overgrown || backlog - tidiedBacklog >= WORTH_TIDYING;
  }

  /**
   * The node's own index takes each load once the node is idle, while its pieces are still in
   * memory.
   */
  private void follow(boolean own) {
    Slot.Kept kept = slot.kept();
    boolean mayBuild = own ? mayFetch() : isOffDuty();
    boolean ready =
        current
            && kept != null
            && kept.serves(node.schema())
            && kept.base().isSound()
            && (!own || (kept.last() != null && (preloaded || !mayBuild)));
    if (ready || !(mayBuild || (own && !outgrown))) {
      return;
    }
    Optional<Newest> newest =
        refresh(own, mayBuild, false, own ? () -> false : () -> !deadline.admits());
    if (newest.isPresent() && own && mayBuild) {
      store.preload(newest.get().base, newest.get().shard, yielding(() -> !mayFetch()));
      preloaded = true;
    }
  }

  private void keepResident() {
    Slot.Kept kept = slot.kept();
    if (kept != null && hasWaited(residentAt, PRELOAD_EVERY)) {
      long start = scheduler.nanos();
      store.keepResident(kept.base(), yielding(() -> !mayFetch()));
      // Nodes that share a machine's memory would otherwise keep its disk busy for good.
      residentAt = start + 10 * (scheduler.nanos() - start);
    }
  }

  private void prepareExpiry() {
    Slot.Kept kept = slot.kept();
    Index last = kept == null ? null : kept.last();
    if (last == null || isNight() || !hasWaited(changedAt, CALM) || foreseen) {
      return;
    }
    Expiring known = slot.expiring();
    if (known == null || !known.isCurrent(last.stored().live())) {
      slot.expect(new Expiring(last.base(), last.stored(), yielding(this::isNight)));
    }
    foreseen = true;
  }

  private void prepareSearches() {
    Slot.Kept kept = slot.kept();
    Index last = kept == null ? null : kept.last();
    if (last != null) {
      last.prepare(yielding(() -> !mayFetch()));
    }
  }

  private void write(boolean own) {
    boolean pressing = backlog - tidiedBacklog >= PRESSING && !overgrown;
    BooleanSupplier mayTidy = () -> deadline.admits() && (pressing || !isLoading());
    boolean calm = hasWaited(changedAt, CALM) && !node.hasSlices(partitions);
    boolean tidying =
        current
            && isUntidy()
            && mayTidy.getAsBoolean()
            && (pressing || calm || hasWaited(tidyAt, PATIENCE));
    boolean due = !slot.isStored() || tidying;
    if (due) {
      preloaded = false;
      saver.save(yielding(() -> isBusy() && !deadline.admits()));
    }
    if (tidying) {
      BooleanSupplier inTheWay = () -> !mayTidy.getAsBoolean();
      refresh(false, false, false, inTheWay)
          .ifPresent(newest -> tidy(newest, own && !pressing, inTheWay));
    }
    Slot.Kept kept = slot.kept();
    if (!own && kept != null && (due || kept.wasSearched()) && !node.stage().inRun()) {
      store.release(slot, kept.base());
    }
  }

  private void tidy(Newest newest, boolean aside, BooleanSupplier inTheWay) {
    if ((overgrown || newest.revision.needsBuild()) && saver.hasRoom(newest.shard)) {
      renew(newest);
      return;
    }
    var rewriter = new Rewriter(slot, saver, newest.revision, newest.base, yielding(inTheWay));
    if (aside && triesAside++ < MOST_TRIES_ASIDE) {
      rewriter.tidyAside();
    } else {
      rewriter.tidy();
    }
    triesAside = 0;
    backlog = newest.revision.backlog();
    tidiedBacklog = backlog;
    overgrown = false;
  }

  /** Builds from nothing, while the old base serves any run that comes. */
  private void renew(Newest old) {
    Yielding background = yielding(() -> !deadline.admits());
    Slot.Kept before = slot.kept();
    Base built = store.build(old.shard, false, background).base();
    current = false;
    slot.turns.take(
        () -> {
          Slot.Kept kept = slot.kept();
          // A run may have built its own meanwhile.
          if (before != null
              && kept != null
              && kept.builtIn() == before.builtIn()
              && kept.serves(old.shard.schema())) {
            slot.keep(kept.with(built));
          }
          return built;
        });
    saver.save(background);
  }

  private void erase(Stock stock, BooleanSupplier inTheWay) {
    Newest newest =
        slot.exceeds(stock)
            ? refresh(false, !node.stage().inRun(), true, inTheWay).orElse(null)
            : null;
    if (newest != null) {
      new Rewriter(slot, saver, newest.revision, newest.base, yielding(inTheWay))
          .erase(stock.gone(newest.base.numbering()));
      erasedAllAt = scheduler.nanos();
    }
  }

  private Yielding yielding(BooleanSupplier inTheWay) {
    return new Yielding(scheduler, 1, inTheWay);
  }

  /**
   * Moves the kept base to the newest records. A run that comes meanwhile waits, and takes it.
   *
   * @param forRun whether a run may come at any moment, and should find the dead rows masked
   * @param evenBack whether to follow the catalog also to an earlier position
   * @param inTheWay when to give up, unless a run waits for the result
   */
  private Optional<Newest> refresh(
      boolean forRun, boolean mayBuild, boolean evenBack, BooleanSupplier inTheWay) {
    Slot.Kept kept = slot.kept();
    return node.newest(partitions)
        // A node that has just started may ask a member that is behind, even one that knows no
        // load.
        .filter(shard -> evenBack || kept == null || shard.position() >= kept.position())
        .flatMap(
            shard ->
                slot.turns.take(
                    () ->
                        Objects.equals(kept, slot.kept())
                            ? moveTo(shard, forRun, mayBuild, inTheWay)
                            : Optional.empty()));
  }

  private Optional<Newest> moveTo(
      Shard shard, boolean forRun, boolean mayBuild, BooleanSupplier inTheWay) {
    Scheduler alone = yielding(() -> slot.waiters.isEmpty() && inTheWay.getAsBoolean());
    Slot.Kept kept = slot.kept();
    Optional<Revision> moved = kept == null ? Optional.empty() : store.move(kept, shard, alone);
    outgrown = moved.isEmpty();
    current = false;
    if (outgrown && !mayBuild) {
      return Optional.empty();
    }
    Revision next = moved.orElseGet(() -> build(shard, forRun));
    Base base = next.base();
    Index last = kept == null || !base.hasSegmentsOf(kept.base()) ? null : kept.last();
    slot.keep(
        new Slot.Kept(
            base,
            forRun ? Index.of(next, last, slot.expiring(), alone) : last,
            shard,
            kept == null || outgrown ? 0 : kept.builtIn()));
    outgrown = false;
    foreseen = false;
    current = true;
    overgrown =
        next.pieces().records()
            > OVERGROWN * base.lasting().stream().mapToLong(Segment::records).sum();
    backlog = next.backlog();
    tidiedBacklog = Math.min(tidiedBacklog, backlog);
    return Optional.of(new Newest(shard, next, base));
  }

  /** One that a run is likely to wait for is built as that run would build it. */
  private Revision build(Shard shard, boolean forRun) {
    saver.requireRoom(shard);
    var taker = new Slot.Waiter(shard.schema().digest(), false);
    BooleanSupplier inTheWay =
        () ->
            slot.waiters.isEmpty()
                ? isLoading() || (!forRun && !deadline.admits())
                : !slot.waiters.contains(taker);
    return store.build(
        shard, forRun, new Yielding(scheduler, forRun ? scheduler.cores() : 1, inTheWay));
  }
}
