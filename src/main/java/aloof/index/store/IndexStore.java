package aloof.index.store;

import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Expiring;
import aloof.index.build.Revision;
import aloof.index.build.Workspace;
import aloof.index.search.Index;
import aloof.kernel.BlockLayout;
import aloof.model.LiveRows;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.storage.piece.Disk;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives runs the indexes of a node's shards. It starts from what the {@link Indexer} has prepared
 * or is preparing, and makes the rest on the spot. Safe for many threads.
 */
public final class IndexStore {
  /** About what a stored row's id, time and checksums take. */
  private static final int ROW_EXTRA_BYTES = 24;

  /** All but a build for a run take one in so many parts of the heap's room. */
  private static final int HEAP_PARTS = 4;

  /**
   * The share of the memory that a run's indexes can have, beside the heap and the rows that it
   * reads. In 4 GiB, paging rose steeply from here on: journal/what-a-node-holds.md.
   */
  private static final double SEARCHED_SHARE = 0.44;

  /** The partitions that every run asks for, if the {@link Indexer} has said so. */
  volatile List<Integer> own = List.of();

  private final @Nullable IndexFolder folder;
  private final Memory memory;

  private final Scheduler scheduler;
  private final Map<List<Integer>, Slot> slots = new LinkedHashMap<>();

  /** One at a time, so that each sees what the others have left of the heap. */
  private final SerialQueue builds;

  private final boolean temporary;

  /**
   * A temporary store's last bases, until the collector takes them. A replay opens each many times.
   */
  private final Cache<List<?>, Base> recent = CacheBuilder.newBuilder().weakValues().build();

  private long lastRun;

  /** The store of the last cold run beside the schedule, by its number. */
  private Map.@Nullable Entry<Long, IndexStore> lastTemporary;

  /** Without a disk, all indexes are on the heap. With one, an {@link Indexer} should tend it. */
  public IndexStore(@Nullable Disk disk, Memory memory, Scheduler scheduler) {
    folder = disk == null ? null : new IndexFolder(disk, scheduler);
    this.memory = memory;
    this.scheduler = scheduler;
    builds = new SerialQueue(scheduler);

    temporary = false;
  }

  private IndexStore(IndexStore lasting) {
    folder = lasting.folder;
    memory = lasting.memory;
    scheduler = lasting.scheduler;
    builds = lasting.builds;

    temporary = true;
  }

  /**
   * A store that shares this one's heap and disk, but neither reads nor changes what it keeps. Each
   * of its indexes lives only about as long as its users. Nobody claims their files, so the next
   * sweep leaves just the mappings.
   */
  public IndexStore temporary() {
    return new IndexStore(this);
  }

  public Shelf shelf() {
    return new FolderShelf(folder());
  }

  /** A store that ends with its process. */
  public static IndexStore inMemory(Scheduler scheduler) {
    return new IndexStore(null, new Memory(), scheduler);
  }

  /**
   * The index of exactly a shard's live records. It blocks while it indexes what is missing. The
   * index needs no closing. If a search of it throws {@link Unavailable}, drop it and all that was
   * derived from it, and open the shard again.
   *
   * @param run the asking run's number, or 0 outside a run
   * @param cold whether to use nothing that was made before that run began
   */
  public Index open(Shard shard, long run, boolean cold) {
    // Outside a run, such as for an explanation, the schema may be an old one.
    return open(shard, run, cold, run == 0);
  }

  /** Whether it has an index of these partitions to start from, in memory or on disk. */
  public boolean keeps(List<Integer> partitions, Schema schema) {
    Slot slot = slot(partitions);
    Slot.Kept kept =
        folder == null || temporary || slot.isLoaded()
            ? slot.kept()
            : slot.turns.take(() -> slot.load(folder)).kept();
    return kept != null && kept.serves(schema) && kept.base().isSound();
  }

  /**
   * Whether a run can search what it keeps of these lists of partitions without paging. The node's
   * own counts too, since a call for help may overtake the run's first call for that.
   */
  public boolean fitTogether(Set<List<Integer>> shards) {
    var all = Maps.filterKeys(slots(), key -> key.equals(own) || shards.contains(key));
    return bytes(all.values()) <= SEARCHED_SHARE * memory.total();
  }

  private static long bytes(Collection<Slot> some) {
    return some.stream()
        .flatMap(slot -> Stream.ofNullable(slot.kept()))
        .mapToLong(kept -> kept.base().bytes())
        .sum();
  }

  /** The same for a run beside the schedule, which displaces nothing that the night leans on. */
  public Index openAside(Shard shard, long run, boolean cold) {
    return cold ? temporaryFor(run).open(shard, run, true) : open(shard, run, false, true);
  }

  /** The index of a shard outside a run, unless that needs a build. */
  public Optional<Index> openKept(Shard shard) {
    Slot slot = slots().get(shard.partitions());
    Slot.Kept kept = slot == null ? null : slot.kept();
    return slot == null || kept == null || !kept.serves(shard.schema())
        ? Optional.empty()
        : slot.turns.take(() -> unswept(() -> reuse(slot, shard, 0)));
  }

  private synchronized IndexStore temporaryFor(long run) {
    if (lastTemporary == null || lastTemporary.getKey() != run) {
      lastTemporary = Map.entry(run, temporary());
    }
    return lastTemporary.getValue();
  }

  private Index open(Shard shard, long run, boolean cold, boolean aside) {
    Slot slot = slot(shard.partitions());
    if (temporary) {
      return slot.turns.take(() -> unswept(() -> openTemporary(shard)));
    }
    slot.openedAt = scheduler.nanos();
    var waiter = new Slot.Waiter(shard.schema().digest(), cold);
    slot.waiters.add(waiter);
    try {
      return slot.turns.take(
          () -> {
            note(run);
            if (folder != null && !cold) {
              slot.load(folder);
            }
            Index index =
                unswept(
                    () ->
                        slot.passing(run)
                            .filter(_ -> !cold)
                            .flatMap(other -> moved(other, null, shard))
                            .or(() -> reuse(slot, shard, cold ? run : 0))
                            .orElseGet(() -> build(slot, shard, cold, aside)));
            Slot.Kept kept = slot.kept();
            if (run != 0 && folder != null && (kept == null || !index.equals(kept.last()))) {
              slot.pass(run, new Slot.Kept(index.base(), index, shard, 0));
            }
            return index;
          });
    } finally {
      slot.waiters.remove(waiter);
    }
  }

  private Index openTemporary(Shard shard) {
    List<?> key = List.of(shard.partitions(), shard.position(), shard.schema().digest());
    Index index =
        Optional.ofNullable(recent.getIfPresent(key))
            .flatMap(base -> move(new Slot.Kept(base, null, shard, 0), shard, scheduler))
            .map(moved -> Index.of(moved, null, scheduler))
            .orElseGet(() -> passing(build(shard)));
    recent.put(key, index.base());
    return index;
  }

  private <T> T unswept(Supplier<T> build) {
    return folder == null ? build.get() : folder.unswept(build::get);
  }

  private synchronized void note(long run) {
    lastRun = Math.max(lastRun, run);
  }

  private Optional<Index> reuse(Slot slot, Shard shard, long builtSince) {
    Slot.Kept kept = slot.kept();
    if (kept == null || kept.builtIn() < builtSince) {
      return Optional.empty();
    }
    prepare(kept.base());
    Optional<Index> index = moved(kept, slot.expiring(), shard);
    if (index.isPresent() && shard.position() >= kept.position()) {
      slot.keep(new Slot.Kept(index.get().base(), index.get(), shard, kept.builtIn()));
    }
    return index;
  }

  private Optional<Index> moved(Slot.Kept kept, @Nullable Expiring expiring, Shard shard) {
    return unlessDamaged(
        kept,
        () ->
            move(kept, shard, scheduler)
                .map(moved -> Index.of(moved, kept.last(), expiring, scheduler)));
  }

  /**
   * Has a slot without an index start from another's, which has most of the same partitions. Ids
   * are dealt to partitions by chance, so its cells suit the new ones' records too.
   */
  void inherit(Slot heir, Slot old) {
    heir.turns.take(
        () -> {
          if (heir.load(folder()).kept() == null) {
            heir.keep(old.turns.take(old::surrender));
          }
          return heir;
        });
  }

  /** Empty if the shard needs a build. */
  Optional<Revision> move(Slot.Kept kept, Shard shard, Scheduler cores) {
    if (!kept.serves(shard.schema())) {
      return Optional.empty();
    }
    try (Space space = workspace(HEAP_PARTS)) {
      return unlessDamaged(kept, () -> Revision.of(kept.base(), shard.pieces(), space, cores));
    }
  }

  private static <T> Optional<T> unlessDamaged(Slot.Kept kept, Supplier<Optional<T>> reading) {
    try {
      return reading.get();
    } catch (Unavailable e) {
      if (kept.base().isSound()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Index build(Slot slot, Shard shard, boolean cold, boolean aside) {
    long builtIn = lastRun();
    boolean replaces = makeRoom(slot, shard, cold, aside);
    Index index = build(shard);
    if (!replaces) {
      return passing(index);
    }
    slot.keep(new Slot.Kept(index.base(), index, shard, builtIn));
    return index;
  }

  private Index build(Shard shard) {
    Index index = Index.of(build(shard, true, scheduler), null, scheduler);
    prepare(index.base());
    return index;
  }

  Revision build(Shard shard, boolean forRun, Scheduler cores) {
    return builds.take(
        () -> {
          memory.collect();
          try (Space space = workspace(forRun ? 1 : HEAP_PARTS)) {
            return Revision.build(shard.schema().scales(), shard.pieces(), space, cores);
          } finally {
            memory.retireStaged(shard.indexBytes());
          }
        });
  }

  private Index passing(Index index) {
    memory.retire(index.base(), Set.of());
    return index;
  }

  /**
   * Lets go of the kept base, so that memory holds both only while a run uses it. But a run on an
   * old snapshot leaves a sound one for the night's run. One that is set aside also leaves one
   * under another schema, whose change moves no position.
   */
  private boolean makeRoom(Slot slot, Shard shard, boolean cold, boolean aside) {
    Slot.Kept kept = slot.kept();
    boolean old = kept != null && shard.position() < kept.position() && kept.base().isSound();
    if (!cold && (old || (aside && kept != null && !kept.serves(shard.schema())))) {
      return false;
    }
    slot.keep(null);
    return true;
  }

  /**
   * A run reads much of an index, so one sweep of the disk is cheaper than its scattered reads. But
   * one that exceeds the memory is only read as it is needed.
   */
  private void prepare(Base base) {
    List<FileBlocks> files = FileBlocks.of(base.segments());
    boolean whole = !files.isEmpty() && fits(base.bytes());
    files.forEach(file -> file.prepare(whole));
  }

  private boolean fits(long bytes) {
    return bytes <= memory.total() / 2;
  }

  /**
   * Brings a shard's index into memory if it fits half of that, and its records if both do. A run
   * reads some 200,000 scattered rows, and after a restart or a load many would be on the disk.
   */
  void preload(Base base, Shard shard, Scheduler background) {
    List<Rows> pieces = Lists.transform(shard.pieces(), LiveRows::rows);
    long bytes = base.bytes();
    forResidentFiles(base, background, FileBlocks::preload);
    for (Rows piece : pieces) {
      bytes +=
          (long) piece.count() * (ROW_EXTRA_BYTES + shard.schema().size() * (piece.wide() ? 8 : 4));
    }
    if (fits(bytes)) {
      background.parallel(pieces.size(), i -> pieces.get(i).preload());
    }
  }

  /** Fetches again what has been pushed out of a preloaded index. */
  void keepResident(Base base, Scheduler background) {
    forResidentFiles(
        base,
        background,
        file -> {
          if (!file.isResident()) {
            file.preload();
          }
        });
  }

  private void forResidentFiles(Base base, Scheduler background, Consumer<FileBlocks> action) {
    if (fits(base.bytes())) {
      List<FileBlocks> files = FileBlocks.of(base.segments());
      background.parallel(files.size(), i -> action.accept(files.get(i)));
    }
  }

  /**
   * Takes a stand-in's index out of memory, with what its searches have left on the heap, unless
   * all indexes together fit half of the memory.
   */
  void release(Slot slot, Base base) {
    if (!fits(bytes(slots().values())) && slot.replace(base, base)) {
      base.fringe().set(null);
      FileBlocks.of(base.segments()).forEach(FileBlocks::release);
    }
  }

  /** A workspace that takes one in so many parts of the heap's room. */
  Space workspace(int parts) {
    return new Space(parts);
  }

  /** Closing it frees the files of a build that failed, without waiting for a collection. */
  final class Space implements Workspace, AutoCloseable {
    private final int parts;
    private final List<FileBlocks.Writer> writers = new CopyOnWriteArrayList<>();

    private Space(int parts) {
      this.parts = parts;
    }

    @Override
    public long heapBytes() {
      return folder == null ? Long.MAX_VALUE : memory.heapRoom() / parts;
    }

    @Override
    public Blocks.Sink newFiles(BlockLayout layout) {
      var writer = new FileBlocks.Writer(folder(), layout, 0);
      writers.add(writer);
      return writer;
    }

    @Override
    public void close() {
      writers.forEach(FileBlocks.Writer::close);
      writers.clear();
    }
  }

  IndexFolder folder() {
    return Objects.requireNonNull(folder);
  }

  synchronized Slot slot(List<Integer> partitions) {
    return slots.computeIfAbsent(List.copyOf(partitions), key -> new Slot(key, memory, scheduler));
  }

  synchronized Map<List<Integer>, Slot> slots() {
    return new LinkedHashMap<>(slots);
  }

  synchronized void remove(List<Integer> partitions) {
    slots.remove(partitions);
  }

  private synchronized long lastRun() {
    return lastRun;
  }
}
