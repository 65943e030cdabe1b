package aloof.ingest;

import aloof.ingest.table.FileErrors;
import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.storage.piece.Batch;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A dry run's check for an id that comes twice, which in a real load the bank makes. Ids go by hash
 * into temporary files, so that only a 256th of them is in memory at a time.
 */
final class DuplicateIds implements AutoCloseable {
  private static final int BUCKETS = 256;

  private final Path folder;
  private final List<OutputStream> buckets = new ArrayList<>();

  DuplicateIds() {
    try {
      folder = Files.createTempDirectory("aloof-dry-run");
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        buckets.add(new BufferedOutputStream(Files.newOutputStream(file(bucket))));
      }
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  private Path file(int bucket) {
    return folder.resolve(Integer.toString(bucket));
  }

  void add(Batch batch) {
    long[] ids = batch.ids();
    try {
      for (int row = 0; row < batch.rows(); row++) {
        byte[] id =
            ids == null
                ? Objects.requireNonNull(batch.textIds())[row]
                : RecordId.of(ids[row]).bytes().toByteArray();
        OutputStream bucket =
            buckets.get(Hashing.murmur3_32_fixed().hashBytes(id).asInt() & (BUCKETS - 1));
        bucket.write(id.length);
        bucket.write(id);
      }
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  void check(Schema schema) {
    try {
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        buckets.get(bucket).close();
        Set<ByteString> seen = new HashSet<>();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file(bucket)))) {
          for (int length = in.read(); length > 0; length = in.read()) {
            ByteString id = ByteString.copyFrom(in.readNBytes(length));
            if (!seen.add(id)) {
              throw new Refusal(
                  "The id " + schema.format(new RecordId(id)) + " appears twice in this load.");
            }
          }
        }
      }
    } catch (IOException e) {
      throw noRoom(e);
    }
  }

  private static Unavailable noRoom(IOException error) {
    return new Unavailable(
        "A dry run needs room for the ids in the temporary folder: "
            + FileErrors.reason(error)
            + ".");
  }

  @Override
  public void close() {
    try {
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        Files.delete(file(bucket));
      }
      Files.delete(folder);
      for (OutputStream bucket : buckets) {
        bucket.close();
      }
    } catch (IOException e) {
      throw noRoom(e);
    }
  }
}
