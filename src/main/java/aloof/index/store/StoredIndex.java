package aloof.index.store;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.build.Blocks;
import aloof.index.build.Segment;
import aloof.index.search.Base;
import aloof.model.Unavailable;
import aloof.task.Scheduler;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link Base} that outlasts the process. Its manifest, named after the partitions, holds all but
 * the blocks, and is written last. The neighbors that searches have found are in a file of their
 * own, which changes with each run.
 *
 * @param schema see {@link Slot.Kept}
 * @param pieces the names of the pieces whose records it describes
 */
record StoredIndex(String key, String schema, Base base, FileBlocks blocks, Set<String> pieces) {
  private static final System.Logger LOG = System.getLogger("aloof.index");

  /** The id of the manifest of some partitions. */
  static String key(List<Integer> partitions) {
    return Hashing.sha256().hashUnencodedChars(partitions.toString()).toString().substring(0, 32);
  }

  private static String manifest(String key) {
    return key + ".index";
  }

  /** With the layout's version, so that a file of another is passed over without a rebuild. */
  private String neighborsOf() {
    return blocks.id() + " 3";
  }

  private String neighborFile() {
    return blocks.id() + ".neighbors";
  }

  /**
   * Empty if it is missing, damaged or of another format. The blocks are checked as they are read.
   */
  static Optional<StoredIndex> load(IndexFolder folder, String key) {
    try {
      List<String> files = folder.disk().list();
      if (!files.contains(manifest(key))) {
        return Optional.empty();
      }
      ArrayReader in = folder.read(manifest(key));
      FileBlocks blocks = FileBlocks.open(folder, in);
      Base base = Base.read(in, blocks);
      StoredIndex stored = new StoredIndex(key, in.text(), base, blocks, base.pieces());
      if (files.contains(stored.neighborFile())) {
        stored.loadNeighbors(folder);
      }
      return Optional.of(stored);
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "An index will be rebuilt: " + e.getMessage());
      return Optional.empty();
    }
  }

  private void loadNeighbors(IndexFolder folder) {
    try {
      ArrayReader in = folder.read(neighborFile());
      if (in.text().equals(neighborsOf())) {
        base.readNeighbors(in);
      }
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "Neighbors will be found again: " + e.getMessage());
    }
  }

  /**
   * Stores a base in place of the key's last one. No sweep may come before the result's files are
   * claimed.
   *
   * @param pause is called every few megabytes, and may throw
   */
  static StoredIndex save(IndexFolder folder, String key, Slot.Kept kept, Runnable pause) {
    Base base = kept.base();
    FileBlocks blocks =
        base.segment().blocks() instanceof FileBlocks written
                && folder.list().containsAll(written.files())
            ? written
            : copy(base.segment(), folder, pause);
    for (String file : blocks.files()) {
      pause.run();
      folder.sync(file);
    }
    // Or a power loss could keep the new manifest and lose its blocks.
    folder.syncNames();
    var stored = new StoredIndex(key, kept.schema(), base.in(blocks), blocks, base.pieces());
    // First, or a kill in between would lose the leases.
    stored.saveNeighbors(folder);
    ArrayWriter out = IndexFolder.header();
    blocks.write(out);
    base.write(out);
    folder.replace(manifest(key), out.text(kept.schema()));
    return stored;
  }

  static FileBlocks copy(Segment segment, IndexFolder folder, Runnable pause) {
    Blocks.Buffer buffer = new Blocks.Buffer(segment.shape().layout());
    try (var writer = new FileBlocks.Writer(folder, segment.shape().layout())) {
      for (int block = 0; block < segment.blockCount(); block++) {
        if (block % 1024 == 0) {
          pause.run();
          segment.blocks().expect(block, 1024);
        }
        writer.add(segment.blocks().read(block, buffer));
      }
      return writer.finish();
    }
  }

  /** The manifest goes first, so that a restart finds all or nothing. */
  void delete(IndexFolder folder) {
    folder.delete(manifest(key));
    deleteBlocks(folder);
  }

  /** Also the neighbors, which belong to them. */
  void deleteBlocks(IndexFolder folder) {
    folder.delete(neighborFile());
    blocks.files().forEach(folder::delete);
    folder.syncNames();
  }

  void saveNeighbors(IndexFolder folder) {
    if (base.neighborChanges() == 0) {
      return;
    }
    ArrayWriter out = IndexFolder.header().text(neighborsOf());
    base.writeNeighbors(out);
    folder.replace(neighborFile(), out);
  }

  /** Whether all files that a restart needs are among these. */
  boolean isAmong(Set<String> files) {
    return files.contains(manifest(key)) && files.containsAll(blocks.files());
  }

  /** Reads it all, and says whether a restart would find it sound. */
  boolean isSound(IndexFolder folder, Scheduler scheduler) {
    try {
      blocks.verify(base.tree().shape().layout(), scheduler);
      return folder.read(manifest(key)).text().equals(blocks.id());
    } catch (IOException | Unavailable e) {
      LOG.log(System.Logger.Level.WARNING, e.getMessage());
      return false;
    }
  }
}
