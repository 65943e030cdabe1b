package aloof.solve.proof;

import aloof.model.LiveRows;
import aloof.model.Rows;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.LongHashSet;

/**
 * Digests of records' scaled values. A proof is about points, so any row with a witness's print can
 * take its place, as after a compaction or a reload.
 */
final class Prints {
  /** A row of a piece, and its print. */
  record Match(int row, long print) {}

  /** Rows that fit a core's first cache, and whose arrays a small slice can afford. */
  private static final int BATCH = 32;

  private Prints() {}

  static long of(double[] point) {
    byte[] bytes = new byte[Double.BYTES * point.length];
    doubles(bytes).put(point);
    return hash(bytes, 0, bytes.length);
  }

  private static DoubleBuffer doubles(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asDoubleBuffer();
  }

  private static long hash(byte[] bytes, int from, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, from, length).asLong();
  }

  /** A piece's live rows that have one of some prints. */
  static List<Match> find(LiveRows piece, double[] scales, LongHashSet wanted) {
    List<Match> found = new ArrayList<>();
    Rows rows = piece.rows();
    double[] chunk = new double[Math.min(BATCH, rows.count()) * scales.length];
    // Whole batches are scaled and copied at once, in loops that the compiler vectorizes.
    double[] divisors = new double[chunk.length];
    Arrays.setAll(divisors, i -> scales[i % scales.length]);
    byte[] bytes = new byte[Double.BYTES * chunk.length];
    DoubleBuffer view = doubles(bytes);
    int rowBytes = Double.BYTES * scales.length;
    for (int from = 0; from < rows.count(); from += BATCH) {
      int count = Math.min(BATCH, rows.count() - from);
      rows.read(from, count, chunk);
      for (int i = 0; i < count * scales.length; i++) {
        chunk[i] /= divisors[i];
      }
      view.put(0, chunk, 0, count * scales.length);
      for (int row = 0; row < count; row++) {
        long print = hash(bytes, row * rowBytes, rowBytes);
        if (wanted.contains(print) && !piece.dead().get(from + row)) {
          found.add(new Match(from + row, print));
        }
      }
    }
    return found;
  }
}
