package aloof.storage.piece;

import static aloof.storage.piece.PieceShape.INT;

import aloof.storage.piece.PieceShape.Section;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Binds each check in a piece's body to the piece, by an xor with the first 32 bits of its digest.
 * The digest is that of the body without them.
 */
final class Seal {
  private final byte[] file;
  private final PieceShape shape;

  /** Their checks stay zeros. */
  private final BitSet erased;

  private Seal(PieceShape shape, byte[] file, BitSet erased) {
    this.erased = erased;
    this.shape = shape;
    this.file = file;
  }

  /** Seals a body, or takes its seal off. The header is left as it is. */
  static void toggle(PieceShape shape, byte[] file) {
    new Seal(shape, file, new BitSet()).toggleAll();
  }

  /**
   * A verified piece or bundle, with a seal wherever it has format 2. Names and sizes stay, so each
   * holder can do this alone, and indexes and proofs still fit.
   */
  static ByteString supply(PieceName name, ByteString file) {
    if (!isMissing(name, (at, length) -> file.substring(at, at + length))) {
      return file;
    }
    if (name.bundle()) {
      return Bundle.withSlices(
          name, file, slice -> supply(PieceName.of(slice.getRef()), slice.getBytes()));
    }
    Piece piece = Piece.over(name, file);
    byte[] bytes = file.toByteArray();
    MemorySegment fields = MemorySegment.ofArray(bytes);
    PieceShape shape = piece.shape().sealedWith(fields.get(INT, PieceShape.DIGEST));
    shape.writeTo(fields);
    new Seal(shape, bytes, piece.erased()).toggleAll();
    // The header's checksums are those of rows that each pass their check, whatever their values.
    piece.erased().stream().forEach(row -> shape.writeRowChecks(bytes, row, 1));
    PieceBuilder.writeChecksums(shape, bytes);
    shape
        .ranges(piece.erased())
        .forEach(range -> Arrays.fill(bytes, range.at(), range.at() + range.length(), (byte) 0));
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** By a few bytes, which it doesn't verify. One loader has written all of a bundle's slices. */
  static boolean isMissing(PieceName name, Bundle.Source file) {
    int start = name.bundle() ? (int) Bundle.tableBytes(file) : 0;
    return Bundle.littleEndian(file.read(start + Integer.BYTES, Integer.BYTES)).getInt()
        == PieceShape.UNSEALED_FORMAT;
  }

  private void toggleAll() {
    toggleEntries(shape.keys(), CheckedColumn.ENTRY_BYTES);
    if (shape.features() > 0) {
      toggleEntries(shape.values(), shape.stride());
    }
    if (shape.has(PieceShape.TIMED)) {
      toggleEntries(shape.times(), CheckedColumn.ENTRY_BYTES);
    }
    if (shape.has(PieceShape.ORIGINS)) {
      toggleCheck(shape.origins() + Long.BYTES * shape.rows());
    }
    if (shape.stamps() >= 0) {
      toggleEntries(shape.stamps(), Stamp.BYTES);
    }
    int ends = shape.section(Section.ATTRIBUTES);
    ByteBuffer words = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; ends >= 0 && row < shape.rows(); row++) {
      if (!erased.get(row)) {
        toggleCheck(shape.attributes() + words.getInt(ends + Integer.BYTES * row) - Integer.BYTES);
      }
    }
  }

  /** Of an entry for each row, which ends in its check. */
  private void toggleEntries(int start, int entryBytes) {
    for (int row = 0; row < shape.rows(); row++) {
      if (!erased.get(row)) {
        toggleCheck(start + (row + 1) * entryBytes - Integer.BYTES);
      }
    }
  }

  private void toggleCheck(int at) {
    for (int i = 0; i < Integer.BYTES; i++) {
      file[at + i] ^= (byte) (shape.seal() >>> (Byte.SIZE * i));
    }
  }
}
