package aloof.storage.piece;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;

/** Small pieces for tests. */
final class TestPieces {
  private TestPieces() {}

  /** Each row's event time is its place in the map. */
  static PieceFile encode(Schema schema, Map<RecordId, double[]> rows) {
    PieceBuilder builder = new PieceBuilder(schema, false);
    rows.forEach(
        (id, values) -> {
          byte[] text = schema.textIds() ? id.bytes().toByteArray() : null;
          builder.addId(IdKeys.of(id, schema.textIds()), text, builder.rows());
          builder.addValues(values, 0);
        });
    return builder.encode(3, 7, 0);
  }

  /** The piece as it would be under another's name, and so with that one's {@link Seal}. */
  static PieceFile renamed(PieceFile piece, PieceFile namesake) {
    byte[] file = piece.getBytes().toByteArray();
    Seal.toggle(open(piece).shape(), file);
    namesake.getRef().getDigest().copyTo(file, PieceShape.DIGEST);
    PieceShape shape = PieceShape.unchecked(ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN));
    Seal.toggle(shape, file);
    PieceBuilder.writeChecksums(shape, file);
    return namesake.toBuilder().setBytes(ByteString.copyFrom(file)).build();
  }

  /** The piece as release 0.5.0 would have written it under this name. */
  static PieceFile unsealed(PieceFile piece) {
    byte[] file = piece.getBytes().toByteArray();
    Seal.toggle(open(piece).shape(), file);
    file[4] = PieceShape.UNSEALED_FORMAT;
    PieceBuilder.writeChecksums(
        PieceShape.unchecked(ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN)), file);
    return piece.toBuilder().setBytes(ByteString.copyFrom(file)).build();
  }

  static Piece open(PieceFile file) {
    return open(file, file.getBytes().toByteArray());
  }

  static Piece open(PieceFile file, byte[] bytes) {
    return Piece.open(
        new PieceBytes(PieceName.of(file.getRef()), MemorySegment.ofArray(bytes), _ -> {}));
  }
}
