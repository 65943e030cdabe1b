package aloof.solve.protocol;

import aloof.index.search.Ranking;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/** What gateways agree on about the records that leave their banks. */
public final class Candidates {
  private static final long WINDOW_BYTES = RunHeap.BYTES / 16;

  private Candidates() {}

  /** How many judged candidates fit a window, with the copy and the tree that search them. */
  public static int window(int features) {
    return Math.clamp(WINDOW_BYTES / (12L * features + 128), 1, 1 << 28);
  }

  /** Without the signs of zeros, which an index doesn't keep apart among equal records. */
  public static long print(double[] point) {
    ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * point.length);
    for (double value : point) {
      bytes.putDouble(value + 0.0);
    }
    return Hashing.sha256().hashBytes(bytes.array()).asLong();
  }

  /**
   * A bound as other sites may see it. The classic method's stand-ins for no bound are fingerprints
   * of their records.
   */
  public static double blurred(double bound) {
    return bound == Double.POSITIVE_INFINITY ? bound : Math.min(bound, Ranking.NO_BOUND);
  }
}
