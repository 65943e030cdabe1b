package aloof.storage.load;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import aloof.storage.piece.IdKeys;
import aloof.storage.piece.PieceBuilder;
import aloof.storage.piece.SlabPool;
import com.google.common.annotations.VisibleForTesting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Checks a load's rows and sorts them into pieces by partition, in bounded memory. Where a piece
 * ends depends only on the order of the rows, so a resumed load makes the same pieces again.
 *
 * <p>Many partitions leave each little of the memory. Their rows then wait on disk, so that only a
 * partition's last piece can be small.
 */
final class RowRouter implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 256 << 20;

  /** The largest of so many buffers has 2 MiB when the memory is full, which is worth a piece. */
  private static final int MOST_PARTITIONS_IN_MEMORY = 128;

  /** The rows of a finished piece. */
  record Draft(int partition, PieceBuilder rows) {}

  private final Schema schema;
  private final boolean deletion;
  private final Consumer<Draft> finished;
  private final SlabPool slabs;
  private final PieceBuilder[] buffers;
  private final int width;
  private SpooledRows spooled;
  private final long maxBufferedBytes;
  private long leastPieceBytes;
  private boolean hasSpooled;

  /** For each feature, a size up to which a value is surely within the limit after scaling. */
  private final float[] safeSizes;

  private long bufferedBytes;
  private long rows;

  RowRouter(Schema schema, int partitions, boolean deletion, Consumer<Draft> finished) {
    this(schema, partitions, deletion, MAX_BUFFERED_BYTES, finished);
  }

  @VisibleForTesting
  RowRouter(
      Schema schema,
      int partitions,
      boolean deletion,
      long maxBufferedBytes,
      Consumer<Draft> finished) {
    this.schema = schema;
    this.deletion = deletion;
    this.finished = finished;
    this.slabs = new SlabPool(schema);
    this.buffers = new PieceBuilder[partitions];
    Arrays.setAll(buffers, _ -> new PieceBuilder(schema, deletion, slabs));
    this.width = schema.size();
    this.maxBufferedBytes = maxBufferedBytes;
    this.leastPieceBytes = maxBufferedBytes / MOST_PARTITIONS_IN_MEMORY;
    this.spooled = new SpooledRows(partitions, Path.of(System.getProperty("java.io.tmpdir")));
    this.safeSizes = new float[width];
    for (int f = 0; f < width; f++) {
      safeSizes[f] =
          (float)
              Math.min(Float.MAX_VALUE, Limits.MAX_VALUE * schema.features().get(f).scale() / 4);
    }
  }

  /** Cuts pieces as releases before 0.7.0 did, and as any load does that never spools. */
  void neverSpool() {
    leastPieceBytes = 0;
  }

  /** Before the first row. */
  void spoolIn(Path folder) {
    spooled = new SpooledRows(buffers.length, folder);
  }

  boolean hasSpooled() {
    return hasSpooled;
  }

  /** How many rows were added since the last call. */
  long takeCount() {
    long count = rows;
    rows = 0;
    return count;
  }

  void add(Batch batch) {
    if ((schema.textIds() ? batch.textIds() : batch.ids()) == null) {
      throw new Refusal("This bank's ids are " + (schema.textIds() ? "text." : "integers."));
    }
    if (!deletion && (batch.floats() == null) == (batch.doubles() == null)) {
      throw new Refusal("A batch of rows needs either float32 or float64 values.");
    }
    for (int row = 0; row < batch.rows(); row++) {
      add(batch, row);
    }
  }

  private void add(Batch batch, int row) {
    rows++;
    byte[] text = schema.textIds() && batch.textIds() != null ? batch.textIds()[row] : null;
    if (text != null && (text.length == 0 || text.length > Limits.MAX_ID_BYTES)) {
      throw new Refusal("The id in row " + rows + " must have 1 to 64 bytes.");
    }
    long key = text != null ? IdKeys.of(text) : Objects.requireNonNull(batch.ids())[row];
    int partition = IdKeys.partition(key, buffers.length);
    PieceBuilder buffer = buffers[partition];
    bufferedBytes -= buffer.bytes();
    buffer.addId(key, text, deletion || batch.times() == null ? Batch.NO_TIME : batch.times()[row]);
    if (!deletion) {
      addValues(batch, row * width, buffer);
      if (!schema.attributes().isEmpty()) {
        buffer.addAttributes(batch.attributes(row));
      }
    }
    bufferedBytes += buffer.bytes();
    if (spooled.isFullWith(partition, buffer)) {
      finished.accept(take(partition));
    } else if (bufferedBytes > maxBufferedBytes) {
      makeRoom();
    }
  }

  private void makeRoom() {
    int largest = largest();
    if (!hasSpooled && buffers[largest].bytes() >= leastPieceBytes) {
      finished.accept(take(largest));
    } else {
      hasSpooled = true;
      spooled.add(largest, takeBuffer(largest));
    }
  }

  private void addValues(Batch batch, int from, PieceBuilder buffer) {
    float[] floats = batch.floats();
    double[] doubles = batch.doubles();
    if (floats != null) {
      for (int f = 0; f < width; f++) {
        if (!(Math.abs(floats[from + f]) <= safeSizes[f])) {
          check(floats[from + f], f);
        }
      }
      buffer.addValues(floats, from);
    } else if (doubles != null) {
      for (int f = 0; f < width; f++) {
        if (!(Math.abs(doubles[from + f]) <= safeSizes[f])) {
          check(doubles[from + f], f);
        }
      }
      buffer.addValues(doubles, from);
    }
  }

  private void check(double value, int feature) {
    if (!schema.features().get(feature).admits(value)) {
      throw new Refusal(
          "The value of '"
              + schema.features().get(feature).name()
              + "' in row "
              + rows
              + " is not a finite number up to 1e30 in size after scaling.");
    }
  }

  private int largest() {
    int largest = 0;
    for (int p = 1; p < buffers.length; p++) {
      largest = buffers[p].bytes() > buffers[largest].bytes() ? p : largest;
    }
    return largest;
  }

  private Draft take(int partition) {
    PieceBuilder piece = takeBuffer(partition);
    spooled.moveTo(piece, partition);
    return new Draft(partition, piece);
  }

  private PieceBuilder takeBuffer(int partition) {
    PieceBuilder buffer = buffers[partition];
    bufferedBytes -= buffer.bytes();
    buffers[partition] = new PieceBuilder(schema, deletion, slabs);
    return buffer;
  }

  /**
   * Finishes the pieces that have rows on disk, one at a time. Loaders that went round a bank in
   * the same order would gather behind its slowest machine, so each takes its own.
   */
  void finishSpooled(LongSupplier seed) {
    List<Integer> waiting = new ArrayList<>(spooled.partitions());
    if (!waiting.isEmpty()) {
      Collections.shuffle(waiting, new SplittableRandom(seed.getAsLong()));
      waiting.forEach(partition -> finished.accept(take(partition)));
    }
    // The commit may be minutes away, and a node on the same disk needs the room for its index.
    spooled.close();
  }

  @Override
  public void close() {
    spooled.close();
  }

  /** Takes what is still buffered, after {@link #finishSpooled}. */
  List<Draft> drain() {
    List<Draft> drafts = new ArrayList<>();
    for (int p = 0; p < buffers.length; p++) {
      if (buffers[p].rows() > 0) {
        drafts.add(take(p));
      }
    }
    return drafts;
  }
}
