package aloof.storage.piece;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PieceAttributesTest {
  private static final Schema SCHEMA =
      new Schema(Schema.numbered(1, false).features(), false, List.of("card", "merchant"));

  private static byte[] attributes(int row, String card) {
    return row % 3 == 0
        ? Attributes.NONE
        : Attributes.encode((card + row).getBytes(UTF_8), "é".repeat(row % 128).getBytes(UTF_8));
  }

  private static PieceFile encode(int rows, IntFunction<String> card) {
    return builder(rows, card).encode(0, 1, 0);
  }

  private static PieceBuilder builder(int rows, IntFunction<String> card) {
    var builder = new PieceBuilder(SCHEMA, false);
    for (int row = rows - 1; row >= 0; row--) {
      builder.addId(row, null, row);
      builder.addValues(new float[] {row}, 0);
      builder.addAttributes(attributes(row, card.apply(row)));
      builder.addOrigin(7);
    }
    return builder;
  }

  private static PieceFile wiped(PieceFile file, BitSet rows) {
    var listed =
        file.toBuilder().setRef(file.getRef().toBuilder().setErased(ErasedRows.of(rows).encoded()));
    return listed.setBytes(Wipe.apply(listed.build())).build();
  }

  @Test
  void theyFollowTheirRowsThroughSortingAndPacking() {
    Piece piece = Piece.of(Packing.unpack(Packing.pack(encode(1500, _ -> "card "))));
    for (int row = 0; row < piece.count(); row++) {
      assertArrayEquals(attributes(row, "card "), piece.attributes(row));
    }
    assertEquals(
        Map.of("card", "card 128"), Attributes.decode(SCHEMA.attributes(), piece.attributes(128)));
  }

  @Test
  void aWipedBodyIsTheSameWhateverTheErasedAttributesWere() {
    BitSet erased = new BitSet();
    IntStream.of(0, 1, 511, 512, 1499).forEach(erased::set);
    PieceFile other = wiped(encode(1500, row -> erased.get(row) ? "4111 " : "card "), erased);
    assertEquals(wiped(TestPieces.renamed(encode(1500, _ -> "card "), other), erased), other);
    Piece piece = Piece.of(other);
    piece.present().stream()
        .forEach(row -> assertArrayEquals(attributes(row, "card "), piece.attributes(row)));
    erased.stream().forEach(row -> assertThrows(Damage.class, () -> piece.attributes(row)));
  }

  @Test
  void aFlippedBitAnywhereIsNoticedOrHarmless() {
    PieceFile file = encode(6, _ -> "card ");
    for (int bit = 0; bit < 8 * file.getBytes().size(); bit++) {
      byte[] bytes = file.getBytes().toByteArray();
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThrows(
          Damage.class, () -> PieceStore.verify(file.getRef(), ByteString.copyFrom(bytes)));
      for (int row = 0; row < 6; row++) {
        try {
          assertArrayEquals(attributes(row, "card "), TestPieces.open(file, bytes).attributes(row));
        } catch (Damage noticed) {
          // The other acceptable outcome.
        }
      }
    }
  }
}
