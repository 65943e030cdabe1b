package aloof.index.store;

import static aloof.kernel.BlockLayout.WIDTH;

import aloof.index.build.ArrayReader;
import aloof.index.build.ArrayWriter;
import aloof.index.build.Blocks;
import aloof.kernel.BlockLayout;
import aloof.model.Unavailable;
import aloof.task.Scheduler;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Blocks in mapped files, the parts. A part holds its blocks one after another, and then each one's
 * references again, so that finding the dead rows needn't read the rest. Every read copies the
 * bytes out and checks the copy against a checksum on the heap. So damage is found whenever it
 * comes, and the search sees none of it.
 */
final class FileBlocks implements Blocks {
  private static final int PART_BYTES = 8 << 20;
  private static final int REF_BYTES = WIDTH * Integer.BYTES;

  private final Parts parts;
  private final int blockBytes;
  private final int perPart;

  /** For each block, that of its bytes and that of its references. */
  private final int[] checksums;

  private volatile boolean resident;
  private volatile boolean sound = true;

  private FileBlocks(Parts parts, int blockBytes, int[] checksums) {
    this.parts = parts;
    this.blockBytes = blockBytes;
    this.checksums = checksums;
    perPart = perPart(blockBytes);
  }

  private static int perPart(int blockBytes) {
    return PART_BYTES / (blockBytes + REF_BYTES);
  }

  String id() {
    return parts.id;
  }

  List<String> files() {
    return parts.names();
  }

  private int count() {
    return checksums.length / 2;
  }

  private int blocksIn(int part) {
    return Math.min(perPart, count() - part * perPart);
  }

  @Override
  public int[] read(int block, Buffer buffer) {
    copy(
        block / perPart, (long) (block % perPart) * blockBytes, buffer.bytes, checksums[2 * block]);
    return buffer.ints();
  }

  @Override
  public void readRefs(int block, int[] into) {
    int part = block / perPart;
    long at = (long) blocksIn(part) * blockBytes + (long) (block % perPart) * REF_BYTES;
    byte[] bytes = new byte[REF_BYTES];
    copy(part, at, bytes, checksums[2 * block + 1]);
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(into);
  }

  private void copy(int part, long at, byte[] into, int checksum) {
    if (!parts.copy(part, at, into) || checksum(into, 0, into.length) != checksum) {
      sound = false;
      throw new Unavailable(
          "The index file " + parts.name(part) + " is damaged, and will be rebuilt.");
    }
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  @Override
  public boolean isSound() {
    return sound;
  }

  @Override
  public void expect(int first, int count) {
    if (!resident && first < count()) {
      int part = first / perPart;
      int blocks = Math.min(count, blocksIn(part) - first % perPart);
      parts.fetch(part, (long) (first % perPart) * blockBytes, (long) blocks * blockBytes);
    }
  }

  /**
   * Gets ready for a run. A run reads much of an index, so one sweep of the disk is cheaper than
   * its scattered reads. But one that exceeds the memory is only read as it is needed.
   */
  void prepare(LongSupplier memoryBytes) {
    boolean fits = true;
    for (int part = 0; part < parts.count(); part++) {
      if (!parts.isResident(part)) {
        fits = (long) parts.count() * PART_BYTES <= memoryBytes.getAsLong() / 2;
        long from = fits ? 0 : (long) blocksIn(part) * blockBytes;
        parts.fetch(part, from, parts.size(part) - from);
      }
    }
    resident = fits;
  }

  /** Blocks until all parts are in memory. */
  void preload(Scheduler scheduler) {
    scheduler.parallel(parts.count(), parts::preload);
  }

  /** Reads everything, a part at a time, and throws if any is damaged. */
  void verify(BlockLayout layout, Scheduler scheduler) {
    scheduler.parallel(
        parts.count(),
        part -> {
          parts.fetch(part, 0, parts.size(part));
          Buffer buffer = new Buffer(layout);
          int[] refs = new int[WIDTH];
          for (int b = part * perPart; b < part * perPart + blocksIn(part); b++) {
            read(b, buffer);
            readRefs(b, refs);
          }
        });
  }

  @Override
  public void discard() {
    parts.discard();
  }

  void write(ArrayWriter out) {
    out.text(id()).number(blockBytes).ints(checksums);
  }

  static FileBlocks open(IndexFolder folder, ArrayReader in) throws IOException {
    FileBlocks blocks = new FileBlocks(new Parts(folder, in.text()), in.number(), in.ints());
    for (int part = 0; blocks.blocksIn(part) > 0; part++) {
      blocks.parts.open((long) blocks.blocksIn(part) * (blocks.blockBytes + REF_BYTES));
    }
    return blocks;
  }

  /**
   * Writes parts, which are not yet durable. A disk that fails or is full is {@link Unavailable}.
   */
  static final class Writer implements Sink, AutoCloseable {
    private final Parts parts;
    private final BlockLayout layout;
    private final int blockBytes;
    private final IntStream.Builder checksums = IntStream.builder();
    private byte[] bytes = {};
    private int blocks;
    private boolean finished;

    Writer(IndexFolder folder, BlockLayout layout) {
      parts = new Parts(folder, folder.newId());
      this.layout = layout;
      blockBytes = layout.blockBytes();
    }

    @Override
    public void add(int[] block) {
      if (bytes.length < (blocks + 1) * (blockBytes + REF_BYTES)) {
        int room = Math.min(perPart(blockBytes), 8 * (blocks + 1));
        bytes = Arrays.copyOf(bytes, room * (blockBytes + REF_BYTES));
      }
      ByteBuffer.wrap(bytes, blocks * blockBytes, blockBytes)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asIntBuffer()
          .put(block, 0, blockBytes / Integer.BYTES);
      if (++blocks == perPart(blockBytes)) {
        flush();
      }
    }

    private void flush() {
      for (int b = 0; b < blocks; b++) {
        int refs = b * blockBytes + layout.refField() * REF_BYTES;
        System.arraycopy(bytes, refs, bytes, blocks * blockBytes + b * REF_BYTES, REF_BYTES);
        checksums
            .add(checksum(bytes, b * blockBytes, blockBytes))
            .add(checksum(bytes, refs, REF_BYTES));
      }
      parts.append(UnsafeByteOperations.unsafeWrap(bytes, 0, blocks * (blockBytes + REF_BYTES)));
      blocks = 0;
    }

    @Override
    public FileBlocks finish() {
      if (blocks > 0) {
        flush();
      }
      finished = true;
      bytes = new byte[0];
      return new FileBlocks(parts, blockBytes, checksums.build().toArray());
    }

    /** Gives up the parts, unless they have been finished. */
    @Override
    public void close() {
      if (!finished) {
        parts.discard();
      }
    }
  }
}
