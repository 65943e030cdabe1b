package aloof.storage.replica;

import aloof.model.Rows;
import aloof.model.RowsView;

/** A piece's rows with some of its columns, in another order. */
final class FeatureView extends RowsView {
  private final int width;
  private final int[] columns;

  /** Of a piece with {@code width} columns, those at these places. */
  FeatureView(Rows piece, int width, int[] columns) {
    super(piece);
    this.width = width;
    this.columns = columns;
  }

  @Override
  public void read(int from, int rows, float[] into) {
    float[] stored = new float[Math.min(rows, CHUNK) * width];
    for (int done = 0; done < rows; done += CHUNK) {
      int step = Math.min(CHUNK, rows - done);
      piece.read(from + done, step, stored);
      for (int row = 0, at = done * columns.length; row < step; row++) {
        for (int column : columns) {
          into[at++] = stored[row * width + column];
        }
      }
    }
  }

  @Override
  public void read(int from, int rows, double[] into) {
    double[] stored = new double[Math.min(rows, CHUNK) * width];
    for (int done = 0; done < rows; done += CHUNK) {
      int step = Math.min(CHUNK, rows - done);
      piece.read(from + done, step, stored);
      for (int row = 0, at = done * columns.length; row < step; row++) {
        for (int column : columns) {
          into[at++] = stored[row * width + column];
        }
      }
    }
  }
}
