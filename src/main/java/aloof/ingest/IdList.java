package aloof.ingest;

import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** Reads the ids in a table, as a deletion would. */
public final class IdList {
  private IdList() {}

  /** The distinct ids in a file, or in a folder's files. Refuses more than {@code most}. */
  public static Set<RecordId> read(
      Path path, Schema schema, ReadOptions options, int most, Listener listener) {
    Set<RecordId> ids = new LinkedHashSet<>();
    try (Scan scan = new Scan(schema, true, options, null, listener)) {
      scan.read(
          InputFiles.of(List.of(path), listener::note),
          batch -> {
            IntStream.range(0, batch.rows()).forEach(row -> ids.add(id(batch, row)));
            if (ids.size() > most) {
              throw new Refusal(
                  String.format(Locale.ROOT, "%s holds more than %,d ids.", path, most));
            }
          });
      scan.warnings(new Profile(0)).forEach(warning -> listener.note("Warning: " + warning));
    }
    return ids;
  }

  private static RecordId id(Batch batch, int row) {
    return batch.textIds() != null
        ? new RecordId(ByteString.copyFrom(batch.textIds()[row]))
        : RecordId.of(Objects.requireNonNull(batch.ids())[row]);
  }
}
