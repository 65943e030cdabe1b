package aloof.storage.piece;

import aloof.model.Attributes;
import aloof.model.Rows;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Where everything lies in a piece's file. All numbers are little-endian, and checksums are CRC32C.
 *
 * <pre>
 *  0  "ALOF", format, flags, rows, features, text bytes: int32
 * 24  checksums of the map of erased rows, and of the text ends, origins and sections: int32
 * 32  latest time, smallest key, largest key, earliest time: int64
 * 64  digest, 16 bytes: the piece's name
 * 80  a table: the number of sections, then each one's tag and bytes: int32
 *     a checksum for each 512 rows with their checks, then the checksum of the header up to here
 * body:
 *     erased      a bit for each row
 *     rows        float32 or float64 values, then their checksum xor the row's number
 *     keys        int64, rising, each with an int32 check of it and its row's number
 *     times       the same, if flagged
 *     text ends   int32, then the text ids' bytes, if flagged
 *     origins     int64, then their checksum, if flagged
 *     sections    in the table's order, each with checksums of its own
 * </pre>
 *
 * Values are as given: float32 if that is exact, and NaN for empty. Keys are {@link IdKeys}, times
 * are milliseconds since 1970 with the largest for none, and an origin is the position of the row's
 * load. The digest is 16 bytes of the SHA-256 of the format, a salt and the {@link #contentDigest}.
 *
 * <p>An erased row is zeros in its row, key, time, text and attributes, which fail their checks. No
 * other checksum depends on it: a CRC over bytes and their own CRC is the same whatever the bytes
 * are.
 *
 * <p>So the header can't vouch for a row, and a block of another piece would pass. Each check in
 * the body is therefore xored with the piece's {@link Seal}, which format 2 lacks until a node
 * stores it again.
 *
 * <p>A piece without features holds tombstones or stamps. See also {@link FirstFormat}.
 */
record PieceShape(
    int format,
    int flags,
    int rows,
    int features,
    int textBytes,
    List<Section> sections,
    int seal) {
  record Section(int tag, int bytes) {
    /** A {@link Stamp} for each row. */
    static final int STAMPS = 1;

    /** The same, of stamps that an undo has withdrawn. */
    static final int VOID_STAMPS = 2;

    /** See {@link PieceAttributes}. */
    static final int ATTRIBUTES = 3;

    boolean suits(int rows) {
      return tag == ATTRIBUTES
          ? bytes >= PieceAttributes.bytes(rows, 0)
              && bytes <= PieceAttributes.bytes(rows, rows * Attributes.MAX_BYTES)
          : (tag == STAMPS || tag == VOID_STAMPS) && bytes == Stamp.BYTES * rows;
    }
  }

  record Range(int at, int length) {}

  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfDouble DOUBLE =
      ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  static final int MAX_ROWS = 1 << 16;
  static final int WIDE = 1;
  static final int TEXT = 2;
  static final int TIMED = 4;
  static final int ORIGINS = 8;

  /** No row was loaded without a time. */
  static final int ALL_TIMED = 16;

  /** Some row is erased. */
  static final int ERASED = 32;

  static final int FORMAT = 3;
  static final int UNSEALED_FORMAT = 2;
  static final int FLAGS = 8;
  static final int MAP_CHECKSUM = 24;
  static final int TAIL_CHECKSUM = 28;
  static final int MAX_TIME = 32;
  static final int MIN_KEY = 40;
  static final int MAX_KEY = 48;
  static final int MIN_TIME = 56;
  static final int DIGEST = 64;
  static final int DIGEST_BYTES = 16;
  static final int TABLE = 80;

  private static final int MAGIC = 0x464f4c41;
  private static final int KNOWN_FLAGS = WIDE | TEXT | TIMED | ORIGINS | ALL_TIMED | ERASED;
  private static final int MAX_SECTIONS = 16;
  static final int MAX_HEADER_BYTES = 768;

  /** The same in the newest format. */
  PieceShape sealedWith(int seal) {
    return new PieceShape(FORMAT, flags, rows, features, textBytes, sections, seal);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  int rowBytes() {
    return features * (has(WIDE) ? 8 : 4);
  }

  boolean isFirstFormat() {
    return format == 1;
  }

  /** From one row's values to the next one's. */
  int stride() {
    return rowBytes() + (isFirstFormat() || features == 0 ? 0 : 4);
  }

  int chunks() {
    return Math.ceilDiv(rows, Rows.CHUNK);
  }

  int chunkChecksums() {
    return TABLE + (isFirstFormat() ? 0 : 4 + 8 * sections.size());
  }

  int headerChecksum() {
    return chunkChecksums() + 4 * chunks();
  }

  int erasedMap() {
    return headerChecksum() + 4;
  }

  int values() {
    return isFirstFormat() ? (erasedMap() + 63) & ~63 : erasedMap() + 4 * Math.ceilDiv(rows, 32);
  }

  int keys() {
    int end = values() + rows * stride();
    return isFirstFormat() ? (end + 7) & ~7 : end;
  }

  int times() {
    return keys() + (isFirstFormat() ? 8 : CheckedColumn.ENTRY_BYTES) * rows;
  }

  int textEnds() {
    return isFirstFormat()
        ? FirstFormat.rowChecks(this) + 4 * rows
        : times() + (has(TIMED) ? CheckedColumn.ENTRY_BYTES * rows : 0);
  }

  int text() {
    return textEnds() + (has(TEXT) ? 4 * rows : 0);
  }

  int origins() {
    return text() + textBytes;
  }

  private int firstSection() {
    return origins() + (has(ORIGINS) ? 8 * rows + 4 : 0);
  }

  /** Where the one with this tag begins, or -1. */
  int section(int tag) {
    int at = firstSection();
    for (Section section : sections) {
      if (section.tag == tag) {
        return at;
      }
      at += section.bytes;
    }
    return -1;
  }

  /** Where the stamps begin, withdrawn or not, or -1. */
  int stamps() {
    return Math.max(section(Section.STAMPS), section(Section.VOID_STAMPS));
  }

  /** Where the attributes' entries begin, or else the file's end. */
  int attributes() {
    int ends = section(Section.ATTRIBUTES);
    return ends < 0 ? size() : ends + 4 * rows;
  }

  int size() {
    return firstSection() + sections.stream().mapToInt(Section::bytes).sum();
  }

  /** Where these rows' values, keys and times lie, with their checks. */
  List<Range> ranges(BitSet some) {
    List<Range> ranges = new ArrayList<>();
    int entry = CheckedColumn.ENTRY_BYTES;
    for (int from = some.nextSetBit(0), to; from >= 0; from = some.nextSetBit(to)) {
      to = some.nextClearBit(from);
      ranges.add(new Range(values() + stride() * from, stride() * (to - from)));
      ranges.add(new Range(keys() + entry * from, entry * (to - from)));
      if (has(TIMED)) {
        ranges.add(new Range(times() + entry * from, entry * (to - from)));
      }
    }
    return ranges;
  }

  void writeTo(MemorySegment file) {
    int[] fields = {MAGIC, format, flags, rows, features, textBytes};
    MemorySegment.copy(fields, 0, file, INT, 0, fields.length);
    if (!isFirstFormat()) {
      file.set(INT, TABLE, sections.size());
    }
    for (int i = 0; i < sections.size(); i++) {
      file.set(INT, TABLE + 4 + 8L * i, sections.get(i).tag);
      file.set(INT, TABLE + 8 + 8L * i, sections.get(i).bytes);
    }
  }

  /** Makes the checks of these rows, whose values are in the file. */
  void writeRowChecks(byte[] file, int first, int count) {
    int rowBytes = rowBytes();
    int at = values() + first * stride();
    for (int row = first; row < first + count && features > 0; row++) {
      int check = crc(file, at, rowBytes) ^ row ^ seal;
      at += rowBytes;
      for (int shift = 0; shift < 32; shift += 8) {
        file[at++] = (byte) (check >>> shift);
      }
    }
  }

  /** The first 16 bytes of the SHA-256 of bytes 0 to 23, the table and the body. */
  ByteString contentDigest(byte[] file) {
    byte[] hash =
        Hashing.sha256()
            .newHasher()
            .putBytes(file, 0, MAP_CHECKSUM)
            .putBytes(file, TABLE, chunkChecksums() - TABLE)
            .putBytes(file, erasedMap(), file.length - erasedMap())
            .hash()
            .asBytes();
    return ByteString.copyFrom(hash, 0, DIGEST_BYTES);
  }

  /** What a little-endian header says, right or wrong. */
  static PieceShape unchecked(ByteBuffer header) {
    int format = header.getInt(4);
    int count = format >= UNSEALED_FORMAT ? Math.clamp(header.getInt(TABLE), 0, MAX_SECTIONS) : 0;
    List<Section> sections = new ArrayList<>();
    for (int at = TABLE + 4; sections.size() < count && at + 8 <= header.limit(); at += 8) {
      sections.add(new Section(header.getInt(at), header.getInt(at + 4)));
    }
    return new PieceShape(
        format,
        header.getInt(FLAGS),
        header.getInt(12),
        header.getInt(16),
        header.getInt(20),
        List.copyOf(sections),
        format > UNSEALED_FORMAT ? header.getInt(DIGEST) : 0);
  }

  /** Whether a piece of at most this size can have this shape. */
  boolean fits(int bytes) {
    return rows >= 1
        && rows <= MAX_ROWS
        && features >= 0
        && textBytes >= 0
        && isKnown()
        && 4L * rows * features + textBytes <= bytes
        && size() <= bytes;
  }

  private boolean isKnown() {
    return (flags & ~KNOWN_FLAGS) == 0 && sections.stream().allMatch(each -> each.suits(rows));
  }

  /** Reads a header, and throws unless it is sound and belongs to the named piece. */
  static PieceShape read(PieceName name, byte[] header, long fileBytes) {
    MemorySegment fields = MemorySegment.ofArray(header);
    if (header.length < TABLE + 4 || fields.get(INT, 0) != MAGIC) {
      throw new Damage(name, "it is not a piece");
    }
    if (fields.get(INT, 4) < 1 || fields.get(INT, 4) > FORMAT) {
      throw new Damage(name, "its format is " + fields.get(INT, 4) + ", not 1 to " + FORMAT);
    }
    PieceShape shape = unchecked(ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN));
    int end = shape.headerChecksum();
    if (shape.rows < 1 || end + 4 > header.length || fields.get(INT, end) != crc(header, 0, end)) {
      throw new Damage(name, "its header fails its checksum");
    }
    if (!shape.isKnown()) {
      throw new Damage(name, "it has a flag or a section of a later release");
    }
    if (!ByteString.copyFrom(header, DIGEST, DIGEST_BYTES).equals(name.digest())) {
      throw new Damage(name, "it holds another piece");
    }
    if (fileBytes != shape.size()) {
      throw new Damage(name, "it has " + fileBytes + " bytes, not " + shape.size());
    }
    return shape;
  }

  static int crc(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
