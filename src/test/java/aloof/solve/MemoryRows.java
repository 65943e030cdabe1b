package aloof.solve;

import aloof.model.RecordId;
import aloof.model.Rows;
import java.util.stream.IntStream;

/** A piece held in an array. Values are float32 if {@code narrow} is given. */
public record MemoryRows(
    String name, int features, long[] ids, float[] narrow, double[] values, long[] eventTimes)
    implements Rows {
  public MemoryRows(String name, int features, long[] ids, float[] narrow, double[] values) {
    this(name, features, ids, narrow, values, null);
  }

  MemoryRows at(long[] times) {
    return new MemoryRows(name, features, ids, narrow, values, times);
  }

  @Override
  public long time(int row) {
    return eventTimes == null ? NO_TIME : eventTimes[row];
  }

  @Override
  public int count() {
    return ids.length;
  }

  @Override
  public boolean wide() {
    return narrow == null;
  }

  @Override
  public void read(int from, int rows, float[] into) {
    System.arraycopy(narrow, from * features, into, 0, rows * features);
  }

  @Override
  public void read(int from, int rows, double[] into) {
    for (int i = 0; i < rows * features; i++) {
      into[i] = wide() ? values[from * features + i] : narrow[from * features + i];
    }
  }

  @Override
  public RecordId id(int row) {
    return RecordId.of(ids[row]);
  }

  @Override
  public int find(RecordId id) {
    return com.google.common.primitives.Longs.indexOf(ids, id.asLong());
  }

  public static MemoryRows of(String name, int features, long[] ids, double[] values) {
    float[] narrow = new float[values.length];
    for (int i = 0; i < values.length; i++) {
      narrow[i] = (float) values[i];
    }
    boolean fits = IntStream.range(0, values.length).allMatch(i -> narrow[i] == values[i]);
    return new MemoryRows(name, features, ids, fits ? narrow : null, fits ? null : values);
  }
}
