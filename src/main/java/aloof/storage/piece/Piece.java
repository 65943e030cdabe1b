package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;
import static aloof.storage.piece.PieceShape.LONG;

import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.proto.PieceFile;
import aloof.storage.piece.PieceShape.Section;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stored piece, laid out as {@link PieceShape} says. Every read first copies the bytes out of the
 * file and then checks the copy, so nothing is verified ahead and nothing unverified is returned.
 *
 * <p>Each object has its own erased rows, those of one state of the catalog. If the file has lost
 * more, reading them fails, so nobody takes a wiped row for a record.
 */
public final class Piece implements Rows {
  private final PieceBytes bytes;
  private final String label;
  private final PieceShape shape;
  private final MemorySegment header;
  private final ErasedRows erased;
  private final PieceValues values;
  private final PieceKeys keys;
  private final PieceTimes times;
  private final PieceAttributes attributes;
  private final int stampsAt;
  private final boolean tombstones;

  private volatile @Nullable Extent extent;

  /** The bank's number of partitions, or 0 if it is not known. */
  private volatile int partitions;

  private Piece(
      PieceBytes bytes,
      PieceShape shape,
      MemorySegment header,
      ErasedRows erased,
      @Nullable Piece earlier) {
    this.bytes = bytes;
    this.label = bytes.name().toString();
    this.shape = shape;
    this.header = header;
    this.erased = erased;
    values = new PieceValues(bytes, shape, header, erased);
    keys =
        new PieceKeys(bytes, shape, header, erased.rows(), earlier == null ? null : earlier.keys);
    times = new PieceTimes(bytes, shape, header, erased.rows());
    attributes = new PieceAttributes(bytes, shape);
    stampsAt = shape.stamps();
    tombstones = shape.features() == 0 && shape.section(Section.STAMPS) < 0;
    extent = earlier == null ? null : earlier.extent;
  }

  /** The piece as its file has it. Checks only the header and the map of erased rows. */
  static Piece open(PieceBytes bytes) {
    byte[] start = bytes.ownCopy(0, (int) Math.min(bytes.size(), PieceShape.MAX_HEADER_BYTES));
    PieceShape shape = PieceShape.read(bytes.name(), start, bytes.size());
    MemorySegment header = MemorySegment.ofArray(start);
    BitSet erased = shape.has(PieceShape.ERASED) ? readMap(bytes, shape, header) : new BitSet();
    return new Piece(bytes, shape, header, ErasedRows.of(erased), null);
  }

  private static BitSet readMap(PieceBytes bytes, PieceShape shape, MemorySegment header) {
    int length = shape.values() - shape.erasedMap();
    int checksum = header.get(INT, PieceShape.MAP_CHECKSUM);
    return BitSet.valueOf(
        ByteBuffer.wrap(bytes.checkedCopy(shape.erasedMap(), length, checksum), 0, length));
  }

  static Piece over(PieceName name, ByteString file) {
    return open(new PieceBytes(name, MemorySegment.ofBuffer(file.asReadOnlyByteBuffer()), _ -> {}));
  }

  /** A piece that is verified, and kept on the heap. It may come packed. */
  public static Piece of(PieceFile file) {
    // A copy, since the bytes may be part of a much larger message.
    var bytes = MemorySegment.ofArray(Packing.ownBytes(file));
    Piece piece = open(new PieceBytes(PieceName.of(file.getRef()), bytes, _ -> {}));
    piece.verify();
    return piece;
  }

  /** Reads all of a piece that was just opened, and throws unless it is sound. */
  void verify() {
    if (shape.isFirstFormat()) {
      verifyParts(FirstFormat.BODY_CHECKSUM, shape.erasedMap(), shape.size());
      return;
    }
    var _ = readMap(bytes, shape, header);
    values.verify();
    long[] column = new long[count()];
    times.read(column);
    keys.read(column);
    verifyParts(
        PieceShape.TAIL_CHECKSUM,
        shape.textEnds(),
        shape.text(),
        shape.origins(),
        shape.attributes());
    if (attributes.present()) {
      attributes.verify(erased());
    }
    if (textIds()) {
      verifyTexts(column);
    }
    for (PieceShape.Range range : shape.ranges(erased())) {
      verifyWiped(bytes.ownCopy(range.at(), range.length()), 0, range.length());
    }
  }

  private void verifyWiped(byte[] copy, int from, int to) {
    for (int at = from; at < to; at++) {
      if (copy[at] != 0) {
        throw bytes.damage("an erased row is not blank");
      }
    }
  }

  /** Takes the start and the end of each part that this field of the header covers. */
  private void verifyParts(int checksumAt, int... bounds) {
    CRC32C crc = new CRC32C();
    for (int part = 0; part < bounds.length; part += 2) {
      for (int at = bounds[part], step; at < bounds[part + 1]; at += step) {
        step = Math.min(64 << 10, bounds[part + 1] - at);
        crc.update(bytes.copy(at, step), 0, step);
      }
    }
    if ((int) crc.getValue() != header.get(INT, checksumAt)) {
      throw bytes.damage("its body fails its checksum");
    }
  }

  private void verifyTexts(long[] keys) {
    int[] ends = new int[count()];
    bytes.readInts(shape.textEnds(), ends.length, ends);
    byte[] texts = bytes.ownCopy(shape.text(), shape.textBytes());
    for (int row = 0, start = 0; row < ends.length; start = ends[row++]) {
      if (start < 0 || ends[row] < start || ends[row] > texts.length) {
        throw bytes.damage("an id is out of place");
      } else if (erased().get(row)) {
        verifyWiped(texts, start, ends[row]);
      } else if (IdKeys.of(texts, start, ends[row] - start) != keys[row]) {
        throw bytes.damage("an id fails its check");
      }
    }
  }

  /** The same piece with more rows erased, whether or not its file still has them. */
  Piece without(ErasedRows rows, Consumer<Damage> onDamage) {
    if (rows.rows().length() > (erasable() ? count() : 0) || rows.rows().cardinality() == count()) {
      throw new Damage(bytes.name(), "the rows that are listed as erased don't fit it");
    }
    return new Piece(bytes.reportingTo(onDamage), shape, header, rows, this);
  }

  /** Whether no piece has more rows. */
  public boolean isFull() {
    return count() == PieceShape.MAX_ROWS;
  }

  /** Whether rows can be erased without a rewrite. */
  public boolean erasable() {
    return !shape.isFirstFormat() && !stamps();
  }

  @Override
  public BitSet erased() {
    return erased.rows();
  }

  ErasedRows erasedRows() {
    return erased;
  }

  /** A new set of the rows that are not erased. */
  public BitSet present() {
    BitSet rows = new BitSet();
    rows.set(0, count());
    rows.andNot(erased());
    return rows;
  }

  PieceBytes bytes() {
    return bytes;
  }

  PieceShape shape() {
    return shape;
  }

  PieceKeys keys() {
    return keys;
  }

  /** Lets {@link #find} pass over the ids of other partitions. */
  public void setPartitions(int count) {
    partitions = count;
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

  public int features() {
    return shape.features();
  }

  /** What the columns hold, dead rows included. */
  public static final class Extent {
    private final double[] largest;
    private final boolean[] empty;

    private Extent(int columns) {
      largest = new double[columns];
      empty = new boolean[columns];
    }

    /** The size of the column's largest value. */
    public double largest(int column) {
      return largest[column];
    }

    public boolean hasEmpty(int column) {
      return empty[column];
    }

    private void add(double[] values, int from) {
      for (int f = 0; f < largest.length; f++) {
        double size = Math.abs(values[from + f]);
        empty[f] |= Double.isNaN(size);
        if (size > largest[f]) {
          largest[f] = size;
        }
      }
    }
  }

  /** The first call reads all values. */
  public Extent extent() {
    Extent known = extent;
    if (known == null) {
      known = new Extent(features());
      double[] values = new double[CHUNK * features()];
      for (int from = 0; from < count(); from += CHUNK) {
        int rows = Math.min(CHUNK, count() - from);
        read(from, rows, values);
        for (int row = 0; row < rows; row++) {
          known.add(values, row * features());
        }
      }
      extent = known;
    }
    return known;
  }

  /** Whether its rows only hide earlier ones, be they records or stamps. */
  public boolean tombstones() {
    return tombstones;
  }

  /** Whether its rows are {@link Stamp}s, or their tombstones. */
  public boolean stamps() {
    return stampsAt >= 0;
  }

  /** Of a piece of {@link #stamps}. */
  public Stamp stamp(int row) {
    return Stamp.read(
        bytes, stampsAt, shape.seal(), row, keys.get(Objects.checkIndex(row, count())));
  }

  /** For two rows with the same key. */
  boolean sameId(int row, Piece other, int otherRow) {
    if (stamps() || other.stamps()) {
      return stamps() && other.stamps() && stamp(row).id().equals(other.stamp(otherRow).id());
    }
    return !textIds() || id(row).equals(other.id(otherRow));
  }

  /** The keys of these rows, and any stamps, are about to be read. */
  void expectKeys(BitSet rows) {
    keys.expect(rows);
    if (stamps()) {
      PieceKeys.inRuns(
          rows,
          (from, to) ->
              bytes.expect(stampsAt + (long) Stamp.BYTES * from, (long) Stamp.BYTES * (to - from)));
    }
  }

  boolean textIds() {
    return shape.has(PieceShape.TEXT);
  }

  @Override
  public void read(int from, int rows, float[] into) {
    if (wide()) {
      throw new IllegalStateException("The piece " + label + " holds float64 values.");
    }
    values.read(Objects.checkFromIndexSize(from, rows, count()), rows, into);
  }

  @Override
  public void read(int from, int rows, double[] into) {
    values.read(Objects.checkFromIndexSize(from, rows, count()), rows, into);
  }

  @Override
  public void expect(int row) {
    values.expect(row);
  }

  @Override
  public void expectIds() {
    keys.expectAll();
  }

  @Override
  public void preload() {
    bytes.preload();
  }

  /** Looks whether the values are in memory now, judging by a few in the middle. */
  public void checkResidence() {
    values.checkResidence();
  }

  @Override
  public RecordId id(int row) {
    if (erased().get(Objects.checkIndex(row, count()))) {
      return RecordId.of(0);
    }
    long key = keys.get(row);
    if (!textIds()) {
      return RecordId.of(key);
    }
    int start = textAt(row);
    int end = textAt(row + 1);
    if (start < shape.text() || end < start || end > shape.origins()) {
      throw bytes.damage("an id is out of place");
    }
    byte[] text = bytes.ownCopy(start, end - start);
    if (IdKeys.of(text) != key) {
      throw bytes.damage("an id fails its check");
    }
    return new RecordId(UnsafeByteOperations.unsafeWrap(text));
  }

  /** Of a row that is not erased, as {@link aloof.model.Attributes} encodes them. */
  public byte[] attributes(int row) {
    return attributes.read(Objects.checkIndex(row, count()));
  }

  /** Starts to fetch what {@link #having} reads. */
  public void expectAttributes() {
    attributes.expect();
  }

  /** The rows that are not erased, and whose attribute at this place has one of the values. */
  public BitSet having(int place, List<byte[]> values) {
    return attributes.having(place, values, erased());
  }

  PieceAttributes attributes() {
    return attributes;
  }

  /** Where a text id begins in the file, not verified. */
  int textAt(int row) {
    return shape.text() + (row == 0 ? 0 : bytes.intAt(shape.textEnds() + 4L * (row - 1)));
  }

  @Override
  public int find(RecordId id) {
    long key = IdKeys.of(id, textIds());
    int known = partitions;
    if (known > 0 && IdKeys.partition(key, known) != bytes.name().partition()) {
      return -1;
    }
    return keys.find(key, row -> !textIds() || id(row).equals(id));
  }

  /**
   * For each row, the position of the load that wrote it, or some later one before its id's next
   * version. Only a compaction that may merge loads that can be undone stores these.
   */
  public Optional<long[]> origins() {
    if (!shape.has(PieceShape.ORIGINS)) {
      return Optional.empty();
    }
    long[] origins = new long[count()];
    int length = 8 * count();
    bytes.expect(shape.origins(), length);
    int checksum = bytes.intAt((long) shape.origins() + length) ^ shape.seal();
    byte[] copy = bytes.checkedCopy(shape.origins(), length, checksum);
    MemorySegment.copy(MemorySegment.ofArray(copy), LONG, 0, origins, 0, origins.length);
    return Optional.of(origins);
  }

  @Override
  public long[] times() {
    return times.all();
  }

  @Override
  public long time(int row) {
    return times.of(Objects.checkIndex(row, count()));
  }

  @Override
  public BitSet between(long sinceMillis, long untilMillis) {
    return times.between(sinceMillis, untilMillis);
  }

  @Override
  public long earliest() {
    return times.earliest;
  }

  /** No row's event time is later. */
  public long latest() {
    return times.latest;
  }

  /** The rows whose event time is earlier than this. */
  public BitSet olderThan(long millis) {
    return between(Long.MIN_VALUE, millis);
  }
}
