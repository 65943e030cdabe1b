package aloof.solve.shard;

import static aloof.kernel.Kernel.NEAR_WIDTH;
import static aloof.model.Rows.CHUNK;

import aloof.model.LiveRows;
import java.util.function.Consumer;

/** A few live records of a plain scan, which stay in the first-level cache. For one thread. */
final class ScanTile {
  /** Their scaled values. */
  final double[][] points;

  /** The same in float32, column-major. The places past the count hold earlier rows, or zeros. */
  final float[] columns;

  /** For whoever measures them. */
  final float[] squares = new float[NEAR_WIDTH];

  int count;

  private ScanTile(int features) {
    points = new double[NEAR_WIDTH][features];
    columns = new float[NEAR_WIDTH * features];
  }

  /** Shows each live record of a piece in one tile. */
  static void forEach(LiveRows piece, double[] scales, Consumer<ScanTile> each) {
    var tile = new ScanTile(scales.length);
    int rows = piece.rows().count();
    double[] chunk = new double[Math.min(CHUNK, rows) * scales.length];
    int from = -CHUNK;
    for (int row = piece.dead().nextClearBit(0);
        row < rows;
        row = piece.dead().nextClearBit(row + 1)) {
      if (row >= from + CHUNK) {
        from = row - row % CHUNK;
        piece.rows().read(from, Math.min(CHUNK, rows - from), chunk);
      }
      tile.add(chunk, (row - from) * scales.length, scales);
      if (tile.count == NEAR_WIDTH) {
        each.accept(tile);
        tile.count = 0;
      }
    }
    if (tile.count > 0) {
      each.accept(tile);
    }
  }

  private void add(double[] chunk, int at, double[] scales) {
    double[] point = points[count];
    System.arraycopy(chunk, at, point, 0, point.length);
    for (int f = 0; f < point.length; f++) {
      point[f] /= scales[f];
    }
    for (int f = 0; f < point.length; f++) {
      columns[f * NEAR_WIDTH + count] = (float) point[f];
    }
    count++;
  }
}
