package aloof.index.build;

import aloof.kernel.BlockLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/**
 * Numbered blocks in the {@link BlockLayout}, on the heap or in files. Safe for many threads. A
 * read returns what was written, or throws {@link aloof.model.Unavailable}.
 */
public interface Blocks {
  /** Room for reading one block out of a file. For one thread. */
  final class Buffer {
    public final byte[] bytes;
    private final IntBuffer view;
    private final int[] ints;

    public Buffer(BlockLayout layout) {
      ints = layout.newBlock();
      bytes = new byte[layout.blockBytes()];
      view = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    }

    /** The bytes as ints. */
    public int[] ints() {
      view.get(0, ints, 0, view.capacity());
      return ints;
    }
  }

  /** Takes blocks in the order of their numbers. Either method may block. */
  interface Sink {
    /** It may keep the array. */
    void add(int[] block);

    Blocks finish();
  }

  /** The result must not be changed, and lasts until the buffer's next use. */
  int[] read(int block, Buffer buffer);

  /** A block's references alone, which is much cheaper than {@link #read}. */
  void readRefs(int block, int[] into);

  /** Says that these blocks are about to be read, as far as there are that many. */
  default void expect(int first, int count) {}

  /** False once a read has failed. */
  default boolean isSound() {
    return true;
  }

  /** Says that no block will be read again. */
  default void discard() {}
}
