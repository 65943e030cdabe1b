package aloof.storage.piece;

import aloof.model.Schema;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The arrays in which builders of one schema gather values. A large load's rows wait long enough to
 * reach the old generation, so without reuse each would be copied there and collected there. Safe
 * for many threads.
 */
public final class SlabPool {
  private static final int SLAB_VALUES = 4096;

  /** What {@link #setAside} has made, for whichever pool needs it. */
  private static final Queue<float[]> SET_ASIDE = new ConcurrentLinkedQueue<>();

  final int slabRows;
  private final int slabValues;
  private final Deque<float[]> narrow = new ArrayDeque<>();
  private final Deque<double[]> wide = new ArrayDeque<>();

  public SlabPool(Schema schema) {
    slabRows = SLAB_VALUES / schema.size();
    slabValues = slabRows * schema.size();
  }

  /**
   * For a loader that waits. Its load then needs no fresh pages for so many bytes of values, and no
   * collection copies them.
   */
  public static void setAside(int bytes) {
    for (int made = 0; made < bytes; made += Float.BYTES * SLAB_VALUES) {
      SET_ASIDE.add(new float[SLAB_VALUES]);
    }
  }

  /** With any contents. */
  synchronized float[] takeNarrow() {
    float[] used = narrow.isEmpty() ? SET_ASIDE.poll() : narrow.pop();
    return used == null ? new float[slabValues] : used;
  }

  /** With any contents. */
  synchronized double[] takeWide() {
    // A load that turns wide would otherwise keep both kinds.
    narrow.poll();
    return wide.isEmpty() ? new double[slabValues] : wide.pop();
  }

  synchronized void giveBack(List<float[]> narrowSlabs, List<double[]> wideSlabs) {
    narrow.addAll(narrowSlabs);
    wide.addAll(wideSlabs);
    narrowSlabs.clear();
    wideSlabs.clear();
  }
}
