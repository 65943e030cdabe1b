package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.DOUBLE;
import static aloof.storage.piece.PieceShape.FLOAT;
import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import aloof.model.RecordId;
import aloof.model.Rows;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A stored piece, laid out as {@link PieceShape} says. Every read first copies the bytes out of the
 * file and then checks the copy, so nothing is verified ahead and nothing unverified is returned.
 */
public final class Piece implements Rows {
  private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[0]);
  private static final int CHUNKS_AHEAD = 16;
  private static final int SAMPLE_BYTES = 64 << 10;

  private final PieceName name;
  private final String label;
  private final PieceShape shape;
  private final MemorySegment header;
  private final Consumer<Damage> onDamage;
  private final long minKey;
  private final long maxKey;
  private final long keysAt;
  private final long valuesAt;
  private final long rowChecksAt;
  private volatile MemorySegment file;
  private volatile boolean resident = true;

  /** Checks only the header. */
  public Piece(PieceName name, MemorySegment file, Consumer<Damage> onDamage) {
    byte[] headerBytes = PieceShape.copyHeader(file);
    this.name = name;
    this.label = name.toString();
    this.shape = PieceShape.read(name, headerBytes, file.byteSize());
    this.header = MemorySegment.ofArray(headerBytes);
    this.onDamage = onDamage;
    this.minKey = header.get(LONG, PieceShape.MIN_KEY);
    this.maxKey = header.get(LONG, PieceShape.MAX_KEY);
    this.keysAt = shape.keys();
    this.valuesAt = shape.values();
    this.rowChecksAt = shape.rowChecks();
    this.file = file;
  }

  /** Moves to a repaired copy, so that an index built on this object stays valid. */
  void repoint(MemorySegment repaired) {
    file = repaired;
  }

  @Override
  public String name() {
    return label;
  }

  @Override
  public int count() {
    return shape.rows();
  }

  @Override
  public boolean wide() {
    return shape.has(PieceShape.WIDE);
  }

  public boolean tombstones() {
    return shape.features() == 0;
  }

  boolean textIds() {
    return shape.has(PieceShape.TEXT);
  }

  long minKey() {
    return minKey;
  }

  long maxKey() {
    return maxKey;
  }

  @Override
  public void read(int from, int rows, float[] into) {
    if (wide()) {
      throw new IllegalStateException("The piece " + label + " holds float64 values.");
    }
    Objects.checkFromIndexSize(from, rows, count());
    int features = shape.features();
    for (int done = 0, step; done < rows; done += step) {
      step = step(from + done, rows - done);
      MemorySegment.copy(
          values(from + done, step), FLOAT, 0, into, done * features, step * features);
    }
  }

  @Override
  public void read(int from, int rows, double[] into) {
    Objects.checkFromIndexSize(from, rows, count());
    int features = shape.features();
    for (int done = 0, step; done < rows; done += step) {
      step = step(from + done, rows - done);
      MemorySegment values = values(from + done, step);
      int at = done * features;
      int length = step * features;
      if (wide()) {
        MemorySegment.copy(values, DOUBLE, 0, into, at, length);
      } else {
        for (int i = 0; i < length; i++) {
          into[at + i] = values.getAtIndex(FLOAT, i);
        }
      }
    }
  }

  private static int step(int row, int left) {
    return Math.min(left, CHUNK - row % CHUNK);
  }

  /** Verified values from within one chunk. They last until this thread's next read. */
  private MemorySegment values(int from, int rows) {
    int rowBytes = shape.rowBytes();
    boolean wholeChunk = from % CHUNK == 0 && rows == Math.min(CHUNK, count() - from);
    // Asked for first, so that its cache miss overlaps that of the values.
    int firstCheck = wholeChunk ? 0 : intAt(rowChecksAt + 4L * from);
    if (from % CHUNK == 0) {
      readAhead(from);
    }
    byte[] copy = copy(valuesAt + (long) from * rowBytes, rows * rowBytes);
    if (wholeChunk) {
      check(copy, rows * rowBytes, PieceShape.CHUNK_CHECKSUMS + 4 * (from / CHUNK));
    } else {
      for (int i = 0; i < rows; i++) {
        int checksum = PieceShape.crc(copy, i * rowBytes, rowBytes) ^ (from + i);
        if (checksum != (i == 0 ? firstCheck : intAt(rowChecksAt + 4L * (from + i)))) {
          throw damage("a row fails its checksum");
        }
      }
    }
    return MemorySegment.ofArray(copy);
  }

  /** A read of a chunk's first row is taken for a scan, and the disk is kept some chunks ahead. */
  private void readAhead(int from) {
    expectChunk(from);
    for (int ahead = from == 0 ? 1 : CHUNKS_AHEAD; ahead <= CHUNKS_AHEAD; ahead++) {
      expectChunk(from + ahead * CHUNK);
    }
  }

  private void expectChunk(int from) {
    if (from < count()) {
      long rowBytes = shape.rowBytes();
      Paging.expect(file, valuesAt + from * rowBytes, Math.min(CHUNK, count() - from) * rowBytes);
    }
  }

  @Override
  public void expect(int row) {
    if (!resident) {
      Paging.expect(file, valuesAt + (long) row * shape.rowBytes(), shape.rowBytes());
      Paging.expect(file, rowChecksAt + 4L * row, 4);
    }
  }

  /** Looks whether the values are in memory now, judging by a few in the middle. */
  public void checkResidence() {
    long half = (long) count() * shape.rowBytes() / 2;
    resident = Paging.isResident(file, valuesAt + half, Math.min(half, SAMPLE_BYTES));
  }

  @Override
  public RecordId id(int row) {
    long key = key(Objects.checkIndex(row, count()));
    if (!textIds()) {
      return RecordId.of(key);
    }
    int start = row == 0 ? 0 : intAt(shape.textEnds() + 4L * (row - 1));
    int end = intAt(shape.textEnds() + 4L * row);
    if (start < 0 || end < start || end > shape.textBytes()) {
      throw damage("an id is out of place");
    }
    byte[] text = new byte[end - start];
    System.arraycopy(copy((long) shape.text() + start, text.length), 0, text, 0, text.length);
    if (IdKeys.of(text) != key) {
      throw damage("an id fails its check");
    }
    return new RecordId(UnsafeByteOperations.unsafeWrap(text));
  }

  /**
   * The search itself runs on unverified keys. The true keys are sorted, so two verified neighbors
   * on either side of the key prove its result, also that an id is absent.
   */
  @Override
  public int find(RecordId id) {
    long key = IdKeys.of(id, textIds());
    if (key < minKey || key > maxKey) {
      return -1;
    }
    int row = firstAtLeast(key);
    if ((row > 0 && key(row - 1) >= key) || key(row) < key) {
      throw damage("its keys are out of order");
    }
    for (; row < count() && key(row) == key; row++) {
      if (!textIds() || id(row).equals(id)) {
        return row;
      }
    }
    return -1;
  }

  /**
   * Keys are mostly spread evenly, so two guesses land near the place, with far fewer cache misses
   * than halving. From there the search widens and then halves, which is right for any keys.
   */
  private int firstAtLeast(long key) {
    int last = count() - 1;
    double rowsPerKey = last / Math.max(1, (double) maxKey - minKey);
    int low = Math.clamp((long) (((double) key - minKey) * rowsPerKey), 0, last);
    low = Math.clamp(low + (long) (((double) key - rawKey(low)) * rowsPerKey), 0, last);
    int high = low;
    for (int step = 4; low > 0 && rawKey(low) >= key; step *= 2) {
      high = low;
      low = Math.max(0, low - step);
    }
    for (int step = 4; high < last && rawKey(high) < key; step *= 2) {
      low = high;
      high = Math.min(last, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rawKey(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long rawKey(int row) {
    return longAt(keysAt + 8L * row);
  }

  private long key(int row) {
    long key = rawKey(row);
    if (IdKeys.check(key, row) != intAt(shape.keyChecks() + 4L * row)) {
      throw damage("a key fails its check");
    }
    return key;
  }

  /** Copies all keys to the start of {@code into}. */
  void readKeys(long[] into) {
    readLongs(keysAt, PieceShape.KEYS_CHECKSUM, into);
  }

  /** Each row's event time. */
  public long[] times() {
    long[] times = new long[count()];
    if (shape.has(PieceShape.TIMED)) {
      readLongs(shape.times(), PieceShape.TIMES_CHECKSUM, times);
    } else {
      Arrays.fill(times, Batch.NO_TIME);
    }
    return times;
  }

  /** The rows whose event time is earlier than this. */
  public BitSet olderThan(long millis) {
    BitSet older = new BitSet();
    if (header.get(LONG, PieceShape.MIN_TIME) < millis) {
      long[] times = times();
      for (int row = 0; row < times.length; row++) {
        if (times[row] < millis) {
          older.set(row);
        }
      }
    }
    return older;
  }

  private void readLongs(long at, int checksumField, long[] into) {
    Paging.expect(file, at, 8L * count());
    byte[] copy = copy(at, 8 * count());
    check(copy, 8 * count(), checksumField);
    MemorySegment.copy(MemorySegment.ofArray(copy), LONG, 0, into, 0, count());
  }

  private void check(byte[] copy, int length, int checksumField) {
    if (PieceShape.crc(copy, 0, length) != header.get(INT, checksumField)) {
      throw damage("a block fails its checksum");
    }
  }

  // A mapped file that was cut short, or that the disk can't read, raises InternalError.

  private byte[] copy(long at, int length) {
    byte[] scratch = SCRATCH.get();
    if (scratch.length < length) {
      scratch = new byte[length];
      SCRATCH.set(scratch);
    }
    try {
      MemorySegment.copy(file, JAVA_BYTE, at, scratch, 0, length);
    } catch (InternalError e) {
      throw damage("the disk failed");
    }
    return scratch;
  }

  private int intAt(long at) {
    try {
      return file.get(INT, at);
    } catch (InternalError e) {
      throw damage("the disk failed");
    }
  }

  private long longAt(long at) {
    try {
      return file.get(LONG, at);
    } catch (InternalError e) {
      throw damage("the disk failed");
    }
  }

  private Damage damage(String why) {
    Damage damage = new Damage(name, why);
    onDamage.accept(damage);
    return damage;
  }
}
