package aloof.index.store;

import static com.google.common.base.Preconditions.checkState;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.build.Base;
import aloof.index.build.RowNumbering;
import aloof.index.build.Segment;
import aloof.index.build.Tree;
import aloof.index.build.Unit;
import aloof.kernel.BlockLayout;
import aloof.model.Unavailable;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link Base} that outlasts the process, but for its fresh records. Its manifest, named after
 * the partitions, holds the tree and names the segments' files, and is written last.
 *
 * <p>The manifest {@code KEY.index} has "ALIX", the format and the rows in a block, which depend on
 * the processor. Then come its files' ids, the tree with the scales, each cell's place, the pieces'
 * names, the schema's digest, the position and a CRC32C, as an {@link ArrayWriter} lays them out.
 *
 * @param schema see {@link Slot.Kept}
 * @param held at least the references in its files
 */
record StoredIndex(
    String key, String schema, RowNumbering numbering, BitSet held, List<FileBlocks> segments) {
  private static final System.Logger LOG = System.getLogger("aloof.index");

  /** What a restart finds. */
  record Loaded(StoredIndex stored, Base base, long position) {}

  private StoredIndex(String key, String schema, Base base) {
    this(key, schema, base.numbering(), base.held(), FileBlocks.of(base.lasting()));
  }

  /** The id of the manifest of some partitions. */
  static String key(List<Integer> partitions) {
    return Hashing.sha256().hashUnencodedChars(partitions.toString()).toString().substring(0, 32);
  }

  private static String manifest(String key) {
    return key + ".index";
  }

  /**
   * Empty if it is missing, damaged or of another format. The blocks are checked as they are read.
   */
  static Optional<Loaded> load(IndexFolder folder, String key) {
    try {
      if (!folder.disk().has(manifest(key))) {
        return Optional.empty();
      }
      ArrayReader in = folder.read(manifest(key));
      Iterator<String> ids = Splitter.on(' ').split(in.text()).iterator();
      Tree tree = Tree.read(in);
      BlockLayout layout = tree.shape().layout();
      List<Unit> units = new ArrayList<>();
      for (int left = in.number(); left > 0; left--) {
        List<Segment> tiers = new ArrayList<>();
        while (tiers.size() < Unit.FRESH) {
          tiers.add(readSegment(folder, layout, ids, in));
        }
        units.add(Unit.of(layout, tiers));
      }
      Base base = Base.of(RowNumbering.read(in), tree, units);
      return Optional.of(new Loaded(new StoredIndex(key, in.text(), base), base, in.longs()[0]));
    } catch (IOException | Unavailable e) {
      LOG.log(System.Logger.Level.WARNING, "An index will be rebuilt: " + e.getMessage());
      return Optional.empty();
    }
  }

  private static Segment readSegment(
      IndexFolder folder, BlockLayout layout, Iterator<String> ids, ArrayReader in)
      throws IOException {
    int[] firsts = in.ints();
    int count = firsts[firsts.length - 1];
    if (count == 0) {
      return Segment.empty(layout, firsts.length - 1);
    }
    FileBlocks blocks = FileBlocks.open(folder, ids.next(), layout, count);
    return Segment.read(firsts, blocks.tables(), blocks);
  }

  /**
   * Stores a base, whose lasting segments must be in durable files, in place of the key's last one.
   */
  static StoredIndex save(IndexFolder folder, String key, Slot.Kept kept) {
    Base base = kept.base();
    var stored = new StoredIndex(key, kept.schema(), base);
    checkState(stored.isOf(kept), "a segment is not in a file");
    // Or a power loss could keep the new manifest and lose its blocks.
    folder.syncNames();
    ArrayWriter out = IndexFolder.header().text(stored.ids());
    base.tree().write(out);
    out.number(base.units().size());
    base.units().forEach(unit -> unit.lasting().forEach(segment -> out.ints(segment.firsts())));
    base.numbering().write(out);
    folder.replace(manifest(key), out.text(kept.schema()).longs(new long[] {kept.position()}));
    return stored;
  }

  private String ids() {
    return String.join(" ", Lists.transform(segments, FileBlocks::id));
  }

  /** Whether it has just the kept index's lasting segments. */
  boolean isOf(Slot.Kept kept) {
    return schema.equals(kept.schema())
        && Iterables.elementsEqual(
            segments, Lists.transform(kept.base().lasting(), Segment::blocks));
  }

  List<String> blockFiles() {
    return segments.stream().flatMap(segment -> segment.files().stream()).toList();
  }

  /** The manifest goes first, so that a restart finds all or nothing. */
  void delete(IndexFolder folder) {
    folder.delete(manifest(key));
    blockFiles().forEach(folder::delete);
    folder.syncNames();
  }

  /** Whether all files that a restart needs are among these, and no read of them has failed. */
  boolean isIntact(Set<String> files) {
    return files.contains(manifest(key))
        && files.containsAll(blockFiles())
        && segments.stream().allMatch(FileBlocks::isSound);
  }

  /** Throws unless a restart would find this manifest sound. */
  void verifyManifest(IndexFolder folder) throws IOException {
    if (!folder.read(manifest(key)).text().equals(ids())) {
      throw new IOException(manifest(key) + " is an old one");
    }
  }
}
