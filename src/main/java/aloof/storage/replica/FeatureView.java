package aloof.storage.replica;

import aloof.model.RecordId;
import aloof.model.Rows;
import java.util.BitSet;

/**
 * A piece's rows with some of its columns, in another order. It has the piece's name, so whatever
 * is derived from it must be kept with its schema.
 */
final class FeatureView implements Rows {
  private final Rows piece;
  private final int width;
  private final int[] columns;

  /** Of a piece with {@code width} columns, those at these places. */
  FeatureView(Rows piece, int width, int[] columns) {
    this.piece = piece;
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

  @Override
  public String name() {
    return piece.name();
  }

  @Override
  public int count() {
    return piece.count();
  }

  @Override
  public boolean wide() {
    return piece.wide();
  }

  @Override
  public void expect(int row) {
    piece.expect(row);
  }

  @Override
  public void expectIds() {
    piece.expectIds();
  }

  @Override
  public RecordId id(int row) {
    return piece.id(row);
  }

  @Override
  public int find(RecordId id) {
    return piece.find(id);
  }

  @Override
  public long time(int row) {
    return piece.time(row);
  }

  @Override
  public BitSet between(long sinceMillis, long untilMillis) {
    return piece.between(sinceMillis, untilMillis);
  }

  @Override
  public long[] times() {
    return piece.times();
  }
}
