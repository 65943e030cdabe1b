package aloof.index.store;

import aloof.chore.Yielding;
import aloof.index.build.Base;
import aloof.index.build.Blocks;
import aloof.index.build.Segment;
import aloof.kernel.BlockLayout;
import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Keeps what a slot has on disk equal to what it has in memory, and sound. For one thread. */
final class Saver {
  private final Slot slot;
  private final IndexFolder folder;
  private final Scrub scrub;

  Saver(Slot slot, IndexFolder folder, Scheduler scheduler) {
    this.slot = slot;
    this.folder = folder;
    scrub = new Scrub(folder, scheduler);
  }

  void load() {
    if (!slot.isLoaded()) {
      slot.turns.take(() -> slot.load(folder));
    }
  }

  /** Throws unless the disk can take a shard's index, and as much again while it is sorted. */
  void requireRoom(Shard shard) {
    folder.requireRoom(2 * shard.indexBytes());
  }

  boolean hasRoom(Shard shard) {
    try {
      requireRoom(shard);
      return true;
    } catch (Unavailable _) {
      return false;
    }
  }

  /**
   * Gives up files that are damaged or that the disk can't spare. The listing must be later than
   * the slot's last save.
   */
  void inspect(Supplier<Set<String>> listing, boolean mayScrub) {
    StoredIndex stored = slot.stored();
    if (stored == null) {
      return;
    }
    if (folder.freeBytes() < IndexFolder.RESERVE_BYTES / 2) {
      slot.dropIf(kept -> !FileBlocks.of(kept.base().segments()).isEmpty());
      unstore();
    } else if (!stored.isIntact(listing.get()) || (mayScrub && scrub.findsDamage(stored))) {
      unstore();
    }
  }

  /** Mapped files stay readable, so the kept base can be stored again if it is sound. */
  void unstore() {
    StoredIndex stored = slot.stored();
    slot.store(null);
    if (stored != null) {
      stored.delete(folder);
    }
  }

  /** Stores the kept base, if it is sound. What it has written stays of use if it gives way. */
  void save(Yielding background) {
    Slot.Kept kept = slot.kept();
    if (kept == null || slot.isStored() || !kept.base().isSound()) {
      return;
    }
    List<Segment> unfiled = unfiled(kept.base());
    BlockLayout layout = kept.base().layout();
    folder.requireRoom(unfiled.stream().mapToLong(Segment::blockCount).sum() * layout.blockBytes());
    for (Segment segment : unfiled) {
      background.check();
      slot.useCopies(Map.of(segment.blocks(), FileBlocks.copyOf(segment, layout, folder)));
    }
    kept = slot.kept();
    // A run may have built another meanwhile.
    if (kept != null && unfiled(kept.base()).isEmpty()) {
      commit(kept, background);
    }
  }

  /** The same base with all lasting segments in files, which no sweep may find unclaimed. */
  Base filed(Base base) {
    Map<Blocks, FileBlocks> copies = new HashMap<>();
    for (Segment segment : base.lasting()) {
      if (!(segment.blocks() instanceof FileBlocks)) {
        copies.put(segment.blocks(), FileBlocks.copyOf(segment, base.layout(), folder));
      }
    }
    return base.in(copies);
  }

  /** Also those whose files have gone, and that are only mapped. */
  private List<Segment> unfiled(Base base) {
    Set<String> files = Set.copyOf(folder.list());
    return base.lasting().stream()
        .filter(
            segment ->
                !(segment.blocks() instanceof FileBlocks blocks
                    && files.containsAll(blocks.files())))
        .toList();
  }

  private void commit(Slot.Kept kept, Yielding background) {
    StoredIndex old = slot.stored();
    Set<String> outdated = new LinkedHashSet<>(old == null ? List.of() : old.blockFiles());
    for (FileBlocks segment : FileBlocks.of(kept.base().lasting())) {
      for (String file : segment.files()) {
        if (!outdated.remove(file)) {
          background.check();
          folder.sync(file);
        }
      }
    }
    slot.store(StoredIndex.save(folder, slot.key, kept));
    outdated.forEach(folder::delete);
    folder.syncNames();
  }
}
