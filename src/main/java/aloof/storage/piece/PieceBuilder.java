package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.DOUBLE;
import static aloof.storage.piece.PieceShape.FLOAT;
import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;
import static aloof.storage.piece.PieceShape.crc;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.storage.piece.PieceShape.Section;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Gathers rows, tombstones or stamps, and encodes them as one piece. For one thread at a time. */
public final class PieceBuilder {
  /** A piece ends about here, so that it fits a message and a repair or rewrite is small. */
  public static final int MAX_BYTES = 8 << 20;

  public static final int FORMAT = PieceShape.FORMAT;

  public static final int ROWS_HEADER_BYTES = 5;

  private final Schema schema;
  private final int features;
  private final SlabPool pool;
  private final int slabRows;

  // Values sit in slabs, so that growing copies nothing. They stay float32 until one can't.
  private final List<float[]> narrowSlabs = new ArrayList<>();
  private final List<double[]> wideSlabs = new ArrayList<>();
  private final List<byte[]> texts = new ArrayList<>();
  private final List<byte[]> attributes = new ArrayList<>();
  private float[] lastNarrow = new float[0];
  private int narrowRows;
  private long[] keys = new long[16];

  /** Empty until a row has a time. */
  private long[] times = new long[0];

  private long[] origins = new long[0];
  private final List<Stamp> stamps = new ArrayList<>();
  private boolean voided;
  private boolean wide;

  private int rows;

  /**
   * Of texts, stamps and the lists' entries. Asking the lists would miss the cache for each row.
   */
  private int otherBytes;

  private int attributeBytes;
  private ByteString contentDigest = ByteString.EMPTY;

  public PieceBuilder(Schema schema, boolean tombstones) {
    this(schema, tombstones, new SlabPool(schema));
  }

  public PieceBuilder(Schema schema, boolean tombstones, SlabPool pool) {
    this.schema = schema;
    this.features = tombstones ? 0 : schema.size();
    this.pool = pool;
    this.slabRows = pool.slabRows;
  }

  public static Refusal repeated(Schema schema, RecordId id) {
    return new Refusal("The id " + schema.formatMasked(id) + " appears twice in this load.");
  }

  public int rows() {
    return rows;
  }

  /** About the memory held, which is a little more than the encoded size. */
  public int bytes() {
    return rows * (features * (wide ? 8 : 4) + 24) + otherBytes + attributeBytes;
  }

  public boolean full() {
    return isFull(rows, bytes());
  }

  /** Whether a builder with this many {@link #rows} and {@link #bytes} would be full. */
  public static boolean isFull(int rows, int bytes) {
    return rows == PieceShape.MAX_ROWS || bytes >= MAX_BYTES;
  }

  /** Starts a row. Unless this is a piece of tombstones, its values must follow. */
  public void addId(long key, byte @Nullable [] text, long time) {
    if (rows == keys.length) {
      keys = Arrays.copyOf(keys, 2 * rows);
    }
    if (time != Batch.NO_TIME || times.length > 0) {
      setTime(time);
    }
    keys[rows++] = key;
    if (text != null) {
      texts.add(text.clone());
      otherBytes += 24 + text.length;
    }
  }

  /**
   * In place of {@link #addId}, for every row of a builder for tombstones.
   *
   * @param withdrawn the same for all: whether they only hide earlier stamps
   */
  public void addStamp(Stamp stamp, boolean withdrawn) {
    addId(stamp.id().head(), null, Batch.NO_TIME);
    stamps.add(stamp);
    otherBytes += Stamp.BYTES;
    voided = withdrawn;
  }

  private boolean hasTexts() {
    return !texts.isEmpty();
  }

  private void setTime(long time) {
    if (times.length <= rows) {
      int had = times.length;
      times = Arrays.copyOf(times, keys.length);
      Arrays.fill(times, had, rows, Batch.NO_TIME);
    }
    times[rows] = time;
  }

  /**
   * For every row or for none: the position of the load that wrote it. See {@link Piece#origins}.
   */
  public void addOrigin(long position) {
    if (origins.length < rows) {
      origins = Arrays.copyOf(origins, keys.length);
    }
    origins[rows - 1] = position;
  }

  /** For every row, if the schema has attributes. The array is kept. */
  public void addAttributes(byte[] encoded) {
    attributes.add(encoded);
    otherBytes += 24;
    attributeBytes += encoded.length;
  }

  public void addValues(float[] values, int from) {
    int at = (rows - 1) % slabRows * features;
    if (wide) {
      double[] slab = wideSlab(rows - 1);
      for (int f = 0; f < features; f++) {
        slab[at + f] = values[from + f];
      }
    } else {
      System.arraycopy(values, from, narrowSlab(rows - 1), at, features);
    }
  }

  public void addValues(double[] values, int from) {
    int at = (rows - 1) % slabRows * features;
    if (!wide) {
      float[] slab = narrowSlab(rows - 1);
      boolean exact = true;
      for (int f = 0; f < features; f++) {
        slab[at + f] = (float) values[from + f];
        exact &= slab[at + f] == values[from + f] || Double.isNaN(values[from + f]);
      }
      if (exact) {
        return;
      }
      widen();
    }
    System.arraycopy(values, from, wideSlab(rows - 1), at, features);
  }

  /** That of this row, before which all rows have their values. */
  private float[] narrowSlab(int row) {
    if (row >= narrowRows) {
      lastNarrow = pool.takeNarrow();
      narrowSlabs.add(lastNarrow);
      narrowRows += slabRows;
    }
    return lastNarrow;
  }

  private double[] wideSlab(int row) {
    if (row >= wideSlabs.size() * slabRows) {
      wideSlabs.add(pool.takeWide());
    }
    return wideSlabs.getLast();
  }

  private void widen() {
    for (float[] narrow : narrowSlabs) {
      double[] slab = pool.takeWide();
      Arrays.setAll(slab, i -> narrow[i]);
      wideSlabs.add(slab);
    }
    narrowSlabs.clear();
    wide = true;
  }

  /**
   * Writes a load's rows for {@link #readRows}, in at most {@link #bytes} and {@link
   * #ROWS_HEADER_BYTES}. That ends the builder.
   */
  public void writeRows(ByteBuffer out) {
    out.putInt(rows).put((byte) (wide ? 1 : 0));
    for (int row = 0; row < rows; row++) {
      out.putLong(keys[row]).putLong(row < times.length ? times[row] : Batch.NO_TIME);
      if (schema.textIds()) {
        out.putInt(texts.get(row).length).put(texts.get(row));
      }
      if (hasAttributes()) {
        out.putInt(attributes.get(row).length).put(attributes.get(row));
      }
    }
    for (int first = 0; features > 0 && first < rows; first += slabRows) {
      int count = Math.min(slabRows, rows - first) * features;
      if (wide) {
        out.asDoubleBuffer().put(wideSlabs.get(first / slabRows), 0, count);
      } else {
        out.asFloatBuffer().put(narrowSlabs.get(first / slabRows), 0, count);
      }
      out.position(out.position() + count * (wide ? Double.BYTES : Float.BYTES));
    }
    pool.giveBack(narrowSlabs, wideSlabs);
  }

  /** Adds the rows that a builder like this one has written. */
  public void readRows(ByteBuffer in) {
    int count = in.getInt();
    boolean doubles = in.get() == 1;
    int first = rows;
    for (int row = 0; row < count; row++) {
      long key = in.getLong();
      long time = in.getLong();
      addId(key, schema.textIds() ? readBytes(in) : null, time);
      if (hasAttributes()) {
        addAttributes(readBytes(in));
      }
    }
    if (doubles && !wide) {
      widen();
    }
    for (int row = first; features > 0 && row < rows; ) {
      int taken = Math.min(rows - row, slabRows - row % slabRows);
      readValues(in, doubles, row, taken * features);
      row += taken;
    }
  }

  /** From this row on, within its slab. */
  private void readValues(ByteBuffer in, boolean doubles, int row, int count) {
    int at = row % slabRows * features;
    if (doubles) {
      in.asDoubleBuffer().get(wideSlab(row), at, count);
    } else if (wide) {
      double[] slab = wideSlab(row);
      for (int i = 0; i < count; i++) {
        slab[at + i] = in.getFloat(in.position() + i * Float.BYTES);
      }
    } else {
      in.asFloatBuffer().get(narrowSlab(row), at, count);
    }
    in.position(in.position() + count * (doubles ? Double.BYTES : Float.BYTES));
  }

  private boolean hasAttributes() {
    return features > 0 && !schema.attributes().isEmpty();
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }

  /**
   * Encodes at least one row, once. Refuses an id that two rows share; tombstones may repeat.
   *
   * @param salt of the piece's name. It must be forgotten, or the name would confirm a guess at an
   *     erased row
   */
  public PieceFile encode(int partition, long ticket, long salt) {
    return encode(partition, ticket, salt, orderByKey(false));
  }

  /** The same for past versions, of which an id may have many. */
  public PieceFile encodeHistory(int partition, long ticket, long salt) {
    return encode(partition, ticket, salt, orderByKey(true));
  }

  /** Of the encoded rows. Unlike the piece's name, it is the same under any salt. */
  public ByteString contentDigest() {
    return contentDigest;
  }

  private PieceFile encode(int partition, long ticket, long salt, int[] order) {
    long[] timeColumn = times.length > 0 ? gather(times, order) : times;
    int flags =
        (wide ? PieceShape.WIDE : 0)
            | (hasTexts() ? PieceShape.TEXT : 0)
            | (times.length > 0 ? PieceShape.TIMED : 0)
            | (times.length > 0 && !Longs.contains(timeColumn, Batch.NO_TIME)
                ? PieceShape.ALL_TIMED
                : 0)
            | (origins.length > 0 ? PieceShape.ORIGINS : 0);
    int keptTextBytes = texts.isEmpty() ? 0 : Arrays.stream(order).map(this::textLength).sum();
    int tag = voided ? Section.VOID_STAMPS : Section.STAMPS;
    List<Section> sections =
        attributeBytes > 0
            ? List.of(new Section(Section.ATTRIBUTES, PieceAttributes.bytes(rows, attributeBytes)))
            : stamps.isEmpty() ? List.of() : List.of(new Section(tag, Stamp.BYTES * order.length));
    var shape =
        new PieceShape(
            PieceShape.UNSEALED_FORMAT, flags, order.length, features, keptTextBytes, sections, 0);
    byte[] file = new byte[shape.size()];
    for (int row = 0, at = shape.section(tag); at >= 0 && row < order.length; row++) {
      stamps.get(order[row]).write(file, at, row);
    }
    writeKeys(shape, order, file);
    CheckedColumn.write(file, shape.times(), 0, timeColumn, timeColumn.length, shape.seal());
    PieceTimes.writeRange(timeColumn, MemorySegment.ofArray(file));
    if (hasTexts()) {
      writeTexts(shape, order, file);
    }
    if (features > 0) {
      writeValues(shape, order, file);
      pool.giveBack(narrowSlabs, wideSlabs);
    }
    if (attributeBytes > 0) {
      PieceAttributes.write(attributes, order, shape, file);
    }
    if (origins.length > 0) {
      writeOrigins(shape, order, file);
    }
    var ref =
        PieceRef.newBuilder()
            .setPartition(partition)
            .setTicket(ticket)
            .setDigest(nameAndSeal(shape, file, salt))
            .setRows(order.length)
            .setStamps(!stamps.isEmpty())
            .setBytes(file.length);
    return PieceFile.newBuilder()
        .setRef(ref)
        .setBytes(UnsafeByteOperations.unsafeWrap(file))
        .build();
  }

  private int textLength(int row) {
    return texts.get(row).length;
  }

  /** The rows' numbers by rising key, one for each id unless {@code keepRepeats}. */
  private int[] orderByKey(boolean keepRepeats) {
    int[] order = KeyOrder.of(keys, rows);
    if (keepRepeats) {
      return order;
    }
    int kept = 0;
    for (int i = 0, firstOfKey = 0; i < rows; i++) {
      int row = order[i];
      firstOfKey = keys[order[firstOfKey]] == keys[row] ? firstOfKey : kept;
      int at = firstOfKey;
      while (at < kept && !sameId(order[at], row)) {
        at++;
      }
      if (at < kept && features > 0) {
        throw repeated(
            schema,
            schema.textIds()
                ? new RecordId(ByteString.copyFrom(texts.get(row)))
                : RecordId.of(keys[row]));
      }
      order[at] = row;
      kept = Math.max(kept, at + 1);
    }
    return kept == rows ? order : Arrays.copyOf(order, kept);
  }

  /** For two rows with the same key. */
  private boolean sameId(int row, int other) {
    return hasTexts()
        ? Arrays.equals(texts.get(row), texts.get(other))
        : stamps.isEmpty() || stamps.get(row).id().equals(stamps.get(other).id());
  }

  // Columns are gathered in arrays and copied whole, since a short command ends before the compiler
  // makes single accesses to a segment quick.

  private void writeKeys(PieceShape shape, int[] order, byte[] bytes) {
    long[] sorted = gather(keys, order);
    CheckedColumn.write(bytes, shape.keys(), 0, sorted, sorted.length, shape.seal());
    MemorySegment file = MemorySegment.ofArray(bytes);
    file.set(LONG, PieceShape.MIN_KEY, sorted[0]);
    file.set(LONG, PieceShape.MAX_KEY, sorted[sorted.length - 1]);
  }

  private void writeTexts(PieceShape shape, int[] order, byte[] bytes) {
    int[] ends = new int[order.length];
    int end = 0;
    for (int row = 0; row < order.length; row++) {
      byte[] text = texts.get(order[row]);
      System.arraycopy(text, 0, bytes, shape.text() + end, text.length);
      end += text.length;
      ends[row] = end;
    }
    MemorySegment.copy(ends, 0, MemorySegment.ofArray(bytes), INT, shape.textEnds(), ends.length);
  }

  private static long[] gather(long[] column, int[] order) {
    long[] gathered = new long[order.length];
    for (int row = 0; row < order.length; row++) {
      gathered[row] = column[order[row]];
    }
    return gathered;
  }

  private void writeValues(PieceShape shape, int[] order, byte[] bytes) {
    MemorySegment file = MemorySegment.ofArray(bytes);
    int stride = shape.stride();
    float[] narrow = new float[wide ? 0 : Math.min(order.length, Rows.CHUNK) * (features + 1)];
    for (int chunk = 0; chunk < shape.chunks(); chunk++) {
      int first = chunk * Rows.CHUNK;
      int count = Math.min(order.length - first, Rows.CHUNK);
      int at = shape.values() + first * stride;
      if (wide) {
        writeWide(order, first, count, file.asSlice(at), stride);
      } else {
        gatherNarrow(order, first, count, narrow);
        MemorySegment.copy(narrow, 0, file, FLOAT, at, count * (features + 1));
      }
      shape.writeRowChecks(bytes, first, count);
    }
  }

  /** Leaves room for each row's check. */
  private void gatherNarrow(int[] order, int first, int count, float[] into) {
    for (int i = 0; i < count; i++) {
      int row = order[first + i];
      float[] slab = narrowSlabs.get(row / slabRows);
      System.arraycopy(slab, row % slabRows * features, into, i * (features + 1), features);
    }
  }

  private void writeWide(int[] order, int first, int count, MemorySegment into, long stride) {
    for (int i = 0; i < count; i++) {
      int row = order[first + i];
      double[] slab = wideSlabs.get(row / slabRows);
      MemorySegment.copy(slab, row % slabRows * features, into, DOUBLE, i * stride, features);
    }
  }

  private void writeOrigins(PieceShape shape, int[] order, byte[] bytes) {
    MemorySegment column = MemorySegment.ofArray(bytes).asSlice(shape.origins());
    MemorySegment.copy(gather(origins, order), 0, column, LONG, 0, order.length);
    column.set(INT, 8L * order.length, crc(bytes, shape.origins(), 8 * order.length));
  }

  /**
   * Completes an unsealed file, and returns its digest. The content's digest is as in format 2, so
   * a load's repeat is known across releases. The name differs, since the bytes do.
   */
  private ByteString nameAndSeal(PieceShape unsealed, byte[] bytes, long salt) {
    MemorySegment file = MemorySegment.ofArray(bytes);
    unsealed.writeTo(file);
    contentDigest = unsealed.contentDigest(bytes);
    ByteString digest = digest(salt, contentDigest);
    digest.copyTo(bytes, PieceShape.DIGEST);
    PieceShape shape = unsealed.sealedWith(file.get(INT, PieceShape.DIGEST));
    shape.writeTo(file);
    Seal.toggle(shape, bytes);
    writeChecksums(shape, bytes);
    return digest;
  }

  static ByteString digest(long salt, ByteString contentDigest) {
    byte[] hash =
        Hashing.sha256()
            .newHasher()
            .putInt(FORMAT)
            .putLong(salt)
            .putBytes(contentDigest.toByteArray())
            .hash()
            .asBytes();
    return ByteString.copyFrom(hash, 0, PieceShape.DIGEST_BYTES);
  }

  static void writeChecksums(PieceShape shape, byte[] bytes) {
    MemorySegment file = MemorySegment.ofArray(bytes);
    for (int chunk = 0; chunk < shape.chunks(); chunk++) {
      int at = shape.values() + chunk * Rows.CHUNK * shape.stride();
      int length = Math.min(Rows.CHUNK * shape.stride(), shape.keys() - at);
      file.set(INT, shape.chunkChecksums() + 4L * chunk, crc(bytes, at, length));
    }
    int map = shape.erasedMap();
    CRC32C tail = new CRC32C();
    tail.update(bytes, shape.textEnds(), shape.text() - shape.textEnds());
    tail.update(bytes, shape.origins(), shape.attributes() - shape.origins());
    file.set(INT, PieceShape.MAP_CHECKSUM, crc(bytes, map, shape.values() - map));
    file.set(INT, PieceShape.TAIL_CHECKSUM, (int) tail.getValue());
    file.set(INT, shape.headerChecksum(), crc(bytes, 0, shape.headerChecksum()));
  }
}
