package aloof.index.store;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.ArrayReader;
import aloof.index.build.Blocks;
import aloof.index.build.Segment;
import aloof.kernel.BlockLayout;
import aloof.model.Unavailable;
import aloof.storage.piece.Disk;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Blocks in mapped files, the parts. A part holds its blocks one after another, and then each one's
 * references again, so that finding the dead rows needn't read the rest. The last part ends with
 * the segment's tables. Each of these items is followed by a checksum of it and of its place. Every
 * read copies an item out and checks the copy. So damage is found whenever it comes, and the search
 * sees none of it.
 */
final class FileBlocks implements Blocks {
  private static final int PART_BYTES = 8 << 20;
  private static final int REF_BYTES = (WIDTH + 1) * Integer.BYTES;

  /** A disk may give out a copy of a smaller file, which would miss a change in place. */
  private static final int SURELY_MAPPED_BYTES = 64 << 10;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final Parts parts;
  private final BlockLayout layout;

  /** With its trailer. */
  private final int blockBytes;

  private final int perPart;
  private final int salt;

  /** Only the {@link Writer} changes it. */
  private int count;

  /** The new bytes of the blocks that are being overwritten. */
  private volatile Map<Integer, byte[]> changing = Map.of();

  private volatile boolean resident;
  private volatile boolean sound = true;

  private FileBlocks(Parts parts, BlockLayout layout, int count) {
    this.parts = parts;
    this.layout = layout;
    this.count = count;
    blockBytes = layout.blockBytes() + Buffer.TRAILER_BYTES;
    perPart = PART_BYTES / (blockBytes + REF_BYTES);
    salt = parts.id.hashCode();
  }

  /** Those of some segments' blocks that are in files. */
  static List<FileBlocks> of(List<Segment> segments) {
    return segments.stream()
        .map(Segment::blocks)
        .filter(FileBlocks.class::isInstance)
        .map(FileBlocks.class::cast)
        .toList();
  }

  String id() {
    return parts.id;
  }

  List<String> files() {
    return parts.names();
  }

  private int blocksIn(int part) {
    return Math.min(perPart, count - part * perPart);
  }

  private int blockAt(int block) {
    return block % perPart * blockBytes;
  }

  private int refsAt(int block) {
    return blocksIn(block / perPart) * blockBytes + block % perPart * REF_BYTES;
  }

  @Override
  public int[] read(int block, Buffer buffer) {
    if (!tryCopy(block / perPart, blockAt(block), buffer.bytes)) {
      byte[] changed = changing.get(block);
      if (changed != null) {
        System.arraycopy(changed, 0, buffer.bytes, 0, blockBytes);
      } else {
        // A change may have ended meanwhile.
        copy(block / perPart, blockAt(block), buffer.bytes);
      }
    }
    return buffer.ints();
  }

  @Override
  public void require(int rows, Buffer buffer) {
    if ((rows & blankedRows(buffer)) != 0) {
      sound = false;
      throw new Unavailable("A record was erased from the index, which will be rebuilt.");
    }
  }

  private int blankedRows(Buffer buffer) {
    return (int) INT.get(buffer.bytes, blockBytes - Buffer.TRAILER_BYTES);
  }

  @Override
  public void readRefs(int first, int blocks, int[] into) {
    for (int done = 0; done < blocks; ) {
      int part = (first + done) / perPart;
      int at = refsAt(first + done);
      int inPart = Math.min(blocks - done, perPart - (first + done) % perPart);
      byte[] bytes = new byte[inPart * REF_BYTES];
      if (!parts.copy(part, at, bytes)) {
        throw damage(part);
      }
      IntBuffer view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
      for (int from = 0; from < bytes.length; from += REF_BYTES) {
        int length = REF_BYTES - Integer.BYTES;
        if (checksum(part, at + from, bytes, from, length) != (int) INT.get(bytes, from + length)) {
          throw damage(part);
        }
        view.get(from / Integer.BYTES, into, done++ * WIDTH, WIDTH);
      }
    }
  }

  /** See {@link Segment#tables}. */
  ArrayReader tables() {
    int last = parts.count() - 1;
    int at = blocksIn(last) * (blockBytes + REF_BYTES);
    byte[] bytes = new byte[(int) parts.size(last) - at];
    parts.fetch(last, at, bytes.length);
    copy(last, at, bytes);
    return new ArrayReader(UnsafeByteOperations.unsafeWrap(bytes));
  }

  private void copy(int part, int at, byte[] item) {
    if (!tryCopy(part, at, item)) {
      throw damage(part);
    }
  }

  private Unavailable damage(int part) {
    sound = false;
    return new Unavailable(
        "The index file " + parts.name(part) + " is damaged, and will be rebuilt.");
  }

  private boolean tryCopy(int part, int at, byte[] item) {
    int end = item.length - Integer.BYTES;
    return parts.copy(part, at, item)
        && checksum(part, at, item, 0, end) == (int) INT.get(item, end);
  }

  /** Ends an item, which lies at this place of a part, with its checksum. */
  private void seal(int part, int at, byte[] bytes, int from, int itemBytes) {
    int length = itemBytes - Integer.BYTES;
    INT.set(bytes, from + length, checksum(part, at, bytes, from, length));
  }

  private int checksum(int part, int at, byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue() ^ (salt + part * PART_BYTES + at);
  }

  @Override
  public boolean isSound() {
    return sound;
  }

  boolean canBlank() {
    return parts.size(parts.count() - 1) >= SURELY_MAPPED_BYTES;
  }

  @Override
  public int touch(int first, int blocks) {
    expect(first, blocks);
    int inPart = Math.min(blocks, perPart - first % perPart);
    return parts.touch(first / perPart, blockAt(first), inPart * blockBytes);
  }

  /**
   * Durably erases the codes of each block's marked rows. Reads of other rows may go on. A power
   * loss meanwhile may leave the file damaged.
   */
  void blank(int[] rows) {
    for (int part = 0; part < parts.count(); part++) {
      int first = part * perPart;
      int[] blocks =
          IntStream.range(first, first + blocksIn(part)).filter(b -> rows[b] != 0).toArray();
      Arrays.stream(blocks).forEach(block -> expect(block, 1));
      Map<Integer, byte[]> changed = new HashMap<>();
      List<Disk.Patch> patches = new ArrayList<>();
      for (int block : blocks) {
        byte[] bytes = blanked(block, rows[block]);
        changed.put(block, bytes);
        patches.add(new Disk.Patch(blockAt(block), UnsafeByteOperations.unsafeWrap(bytes)));
      }
      if (!patches.isEmpty()) {
        changing = changed;
        parts.overwrite(part, patches);
        changing = Map.of();
      }
    }
  }

  /** A blanked row takes the next one's norm, so that the norms still fall. */
  private byte[] blanked(int block, int rows) {
    Buffer buffer = new Buffer(layout);
    int[] data = read(block, buffer);
    for (int row = WIDTH - 1; row >= 0; row--) {
      if ((rows >>> row & 1) != 0) {
        for (int field = 0; field < layout.normField(); field++) {
          data[field * WIDTH + row] = 0;
        }
        int norm = layout.normField() * WIDTH + row;
        data[norm] = row == WIDTH - 1 ? 0 : data[norm + 1];
      }
    }
    put(block, data, rows | blankedRows(buffer), buffer.bytes, 0);
    return buffer.bytes;
  }

  private void put(int block, int[] data, int blankedRows, byte[] into, int from) {
    ByteBuffer.wrap(into, from, blockBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .put(data, 0, layout.blockBytes() / Integer.BYTES)
        .put(blankedRows);
    seal(block / perPart, blockAt(block), into, from, blockBytes);
  }

  @Override
  public void expect(int first, int blocks) {
    if (!resident && first < count) {
      int part = first / perPart;
      int inPart = Math.min(blocks, blocksIn(part) - first % perPart);
      parts.fetch(part, blockAt(first), (long) inPart * blockBytes);
      if (inPart < blocks) {
        expect(first + inPart, blocks - inPart);
      }
    }
  }

  @Override
  public void expectRefs() {
    for (int part = 0; !resident && part < parts.count(); part++) {
      parts.fetch(part, refsAt(part * perPart), (long) blocksIn(part) * REF_BYTES);
    }
  }

  /** Gets ready for a run, which either fetches all now or only reads what it needs. */
  void prepare(boolean whole) {
    for (int part = 0; whole && part < parts.count(); part++) {
      if (!parts.isResident(part)) {
        parts.fetch(part, 0, parts.size(part));
      }
    }
    resident = whole;
  }

  /** Blocks until all parts are in memory. */
  void preload() {
    IntStream.range(0, parts.count()).forEach(parts::preload);
  }

  boolean isResident() {
    return IntStream.range(0, parts.count()).allMatch(parts::isResident);
  }

  /** Leaves its memory to other files. */
  void release() {
    resident = false;
    IntStream.range(0, parts.count()).forEach(parts::release);
  }

  /** Reads everything, and throws if any is damaged. */
  void verify() {
    IntStream.range(0, parts.count()).forEach(part -> parts.fetch(part, 0, parts.size(part)));
    Buffer buffer = new Buffer(layout);
    int[] refs = new int[WIDTH];
    for (int block = 0; block < count; block++) {
      read(block, buffer);
      readRefs(block, 1, refs);
    }
    tables();
  }

  @Override
  public void discard() {
    parts.discard();
  }

  /** Of at least one block. A wrong size of the last part shows in its {@link #tables}. */
  static FileBlocks open(IndexFolder folder, String id, BlockLayout layout, int count)
      throws IOException {
    FileBlocks blocks = new FileBlocks(new Parts(folder, id), layout, count);
    for (int part = 0; blocks.blocksIn(part) > 0; part++) {
      int checksum = blocks.blocksIn(part + 1) > 0 ? 0 : Integer.BYTES;
      blocks.parts.open((long) blocks.blocksIn(part) * (blocks.blockBytes + REF_BYTES) + checksum);
    }
    return blocks;
  }

  /** The copy is not yet durable. */
  static FileBlocks copyOf(Segment segment, BlockLayout layout, IndexFolder folder) {
    Buffer buffer = new Buffer(layout);
    try (var writer = new Writer(folder, layout, segment.blockCount())) {
      segment.blocks().expect(0, segment.blockCount());
      for (int block = 0; block < segment.blockCount(); block++) {
        // A block on the heap leaves the buffer clear.
        writer.add(segment.blocks().read(block, buffer), writer.made.blankedRows(buffer));
      }
      writer.finish(segment::tables);
      return writer.made;
    }
  }

  /**
   * Writes parts, which are not yet durable. A disk that fails or is full is {@link Unavailable}.
   */
  static final class Writer implements Sink, AutoCloseable {
    private final FileBlocks made;
    private byte[] bytes = {};

    /** In the part that is not yet written. */
    private int blocks;

    private boolean finished;

    Writer(IndexFolder folder, BlockLayout layout, int expectedBlocks) {
      made = new FileBlocks(new Parts(folder, folder.newId()), layout, 0);
      makeRoom(expectedBlocks);
    }

    private void makeRoom(int wanted) {
      bytes = Arrays.copyOf(bytes, Math.min(made.perPart, wanted) * (made.blockBytes + REF_BYTES));
    }

    @Override
    public void add(int[] block) {
      add(block, 0);
    }

    private void add(int[] block, int blankedRows) {
      if (blocks == made.perPart) {
        flush(ByteString.empty());
      }
      if (bytes.length < (blocks + 1) * (made.blockBytes + REF_BYTES)) {
        makeRoom(4 * (blocks + 1));
      }
      made.put(made.count++, block, blankedRows, bytes, blocks++ * made.blockBytes);
    }

    private void flush(ByteString tail) {
      int at = blocks * made.blockBytes;
      for (int b = 0; b < blocks; b++, at += REF_BYTES) {
        int refs = b * made.blockBytes + made.layout.refField() * WIDTH * Integer.BYTES;
        System.arraycopy(bytes, refs, bytes, at, WIDTH * Integer.BYTES);
        made.seal(made.parts.count(), at, bytes, at, REF_BYTES);
      }
      made.parts.append(UnsafeByteOperations.unsafeWrap(bytes, 0, at).concat(tail));
      blocks = 0;
    }

    @Override
    public Blocks blocks() {
      return made;
    }

    @Override
    public void finish(Supplier<ByteString> tables) {
      byte[] tail = tables.get().concat(ByteString.copyFrom(new byte[Integer.BYTES])).toByteArray();
      made.seal(made.parts.count(), blocks * (made.blockBytes + REF_BYTES), tail, 0, tail.length);
      flush(UnsafeByteOperations.unsafeWrap(tail));
      finished = true;
      bytes = new byte[0];
    }

    /** Gives up the parts, unless they have been finished. */
    @Override
    public void close() {
      if (!finished) {
        made.discard();
      }
    }
  }
}
