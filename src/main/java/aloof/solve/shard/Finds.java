package aloof.solve.shard;

import aloof.index.search.Search;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records that a run's exact searches have found on a shard, so that the proofs which follow
 * needn't search again. A proof measures them anew, so no mix-up can make it wrong. Safe for many
 * threads.
 */
final class Finds {
  /** Past this, a proof gets its own search. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private static final int ENTRY_BYTES = 48;

  /** By the points' prints. Guarded by this. */
  private final LongObjectHashMap<int[]> refs = new LongObjectHashMap<>();

  private long bytes;

  synchronized void keep(double[] point, List<Search.Neighbor> near) {
    long print = print(point);
    int[] old = refs.get(print);
    // A later search may have had a shorter radius.
    if (bytes < MOST_BYTES && (old == null || old.length < near.size())) {
      int[] found = new int[near.size()];
      Arrays.setAll(found, i -> near.get(i).ref());
      bytes += bytes(found) - bytes(refs.put(print, found));
    }
  }

  /** Null unless this point was searched for since it was last asked. */
  synchronized int @Nullable [] take(double[] point) {
    int[] found = refs.remove(print(point));
    bytes -= bytes(found);
    return found;
  }

  private static long print(double[] point) {
    long print = 0;
    for (double value : point) {
      print =
          (Long.rotateLeft(print, 29) ^ Double.doubleToRawLongBits(value)) * 0x9e3779b97f4a7c15L;
    }
    return print;
  }

  private static long bytes(int @Nullable [] found) {
    return found == null ? 0 : ENTRY_BYTES + (long) Integer.BYTES * found.length;
  }
}
