package aloof.storage.piece;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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

  /** Two pieces under salts that give them the same {@link Seal}, so that their bodies compare. */
  static List<PieceFile> sealedAlike(Supplier<PieceBuilder> one, Supplier<PieceBuilder> other) {
    ByteString content = contentDigest(one.get());
    ByteString otherContent = contentDigest(other.get());
    Map<ByteString, Long> salts = new HashMap<>();
    for (long salt = 0; ; salt++) {
      salts.put(PieceBuilder.digest(salt, content).substring(0, Integer.BYTES), salt);
      Long match = salts.get(PieceBuilder.digest(salt, otherContent).substring(0, Integer.BYTES));
      if (match != null) {
        return List.of(one.get().encode(0, 1, match), other.get().encode(0, 1, salt));
      }
    }
  }

  private static ByteString contentDigest(PieceBuilder builder) {
    var _ = builder.encode(0, 1, 0);
    return builder.contentDigest();
  }

  static Piece open(PieceFile file) {
    return open(file, file.getBytes().toByteArray());
  }

  static Piece open(PieceFile file, byte[] bytes) {
    return Piece.open(
        new PieceBytes(PieceName.of(file.getRef()), MemorySegment.ofArray(bytes), _ -> {}));
  }
}
