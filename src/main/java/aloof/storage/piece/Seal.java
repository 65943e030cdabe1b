package aloof.storage.piece;

import aloof.storage.piece.PieceShape.Section;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Binds each check in a piece's body to the piece, by an xor with the first 32 bits of its digest.
 * The digest is that of the body without them.
 */
final class Seal {
  private final byte[] file;
  private final PieceShape shape;

  private Seal(PieceShape shape, byte[] file) {
    this.shape = shape;
    this.file = file;
  }

  /** Seals a body, or takes its seal off. The header is left as it is. */
  static void toggle(PieceShape shape, byte[] file) {
    new Seal(shape, file).toggleAll();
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
      toggleCheck(shape.attributes() + words.getInt(ends + Integer.BYTES * row) - Integer.BYTES);
    }
  }

  /** Of an entry for each row, which ends in its check. */
  private void toggleEntries(int start, int entryBytes) {
    for (int row = 1; row <= shape.rows(); row++) {
      toggleCheck(start + row * entryBytes - Integer.BYTES);
    }
  }

  private void toggleCheck(int at) {
    for (int i = 0; i < Integer.BYTES; i++) {
      file[at + i] ^= (byte) (shape.seal() >>> (Byte.SIZE * i));
    }
  }
}
