package aloof.sim;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A load or a deletion, as its client means it. */
record Change(String key, boolean deletion, List<Row> rows) {
  /** The values are as given, and empty in a deletion. */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(RecordId id, double[] values, long time) {}

  /** With only a schema's features. */
  Change select(Schema founding, Schema schema) {
    return deletion
        ? this
        : new Change(
            key,
            false,
            rows.stream()
                .map(
                    row ->
                        new Row(
                            row.id, SchemaChanges.select(row.values, founding, schema), row.time))
                .toList());
  }

  Batch batch(Schema schema, int from, int to) {
    List<Row> part = rows.subList(from, to);
    double[] values = part.stream().flatMapToDouble(row -> Arrays.stream(row.values)).toArray();
    float[] floats = new float[values.length];
    IntStream.range(0, values.length).forEach(i -> floats[i] = (float) values[i]);
    boolean narrow = IntStream.range(0, values.length).allMatch(i -> floats[i] == values[i]);
    boolean timed = part.stream().anyMatch(row -> row.time != Batch.NO_TIME);
    return new Batch(
        part.size(),
        schema.textIds() ? null : part.stream().mapToLong(row -> row.id.asLong()).toArray(),
        schema.textIds()
            ? part.stream().map(row -> row.id.bytes().toByteArray()).toArray(byte[][]::new)
            : null,
        !deletion && narrow ? floats : null,
        !deletion && !narrow ? values : null,
        timed ? part.stream().mapToLong(Row::time).toArray() : null);
  }
}
