package aloof.ingest.parquet;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One leaf's undecorated values in a block of rows. Each row of a flat column, and each item of a
 * list, has a slot, which may be null.
 */
final class LeafValues {
  private static final int MAX_SLOTS = 1 << 23;

  /** The bytes of one value, or 0 if {@link #blobs} holds them. */
  final int width;

  /** The values end to end, in little-endian order. */
  byte[] bytes;

  /** A view of {@link #bytes}. */
  ByteBuffer fixed;

  byte[][] blobs;
  final BitSet nulls = new BitSet();

  /** For lists: each row's first slot, then the end; and the rows whose list is null. */
  final int[] starts;

  final BitSet nullLists = new BitSet();
  int slots;
  private int capacity;

  LeafValues(Leaf leaf, int rows) {
    width = leaf.width();
    capacity = rows;
    bytes = new byte[rows * width];
    fixed = wrap(bytes);
    blobs = new byte[width == 0 ? rows : 0][];
    starts = new int[leaf.list() ? rows + 1 : 0];
  }

  private static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Adds a slot without a value yet. */
  void addSlot(boolean isNull) {
    if (slots == capacity) {
      checkState(slots < MAX_SLOTS / Math.max(1, width / 8), "its lists have thousands of items");
      capacity *= 4;
      bytes = Arrays.copyOf(bytes, capacity * width);
      fixed = wrap(bytes);
      blobs = Arrays.copyOf(blobs, width == 0 ? capacity : 0);
    }
    if (isNull) {
      nulls.set(slots);
    }
    slots++;
  }

  /** Fills the slots from this one on that are not null. */
  void fill(int from, PageValues page) {
    for (int at = nulls.nextClearBit(from); at < slots; ) {
      int gap = nulls.nextSetBit(at);
      int end = gap < 0 ? slots : gap;
      page.read(this, at, end - at);
      at = nulls.nextClearBit(end);
    }
  }
}
