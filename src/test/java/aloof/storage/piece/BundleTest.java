package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BundleTest {
  private static final Schema SCHEMA = Schema.numbered(1, false);

  private List<PieceFile> pieces = List.of(piece(0), piece(9), piece(239));
  private PieceFile bundle = Bundle.pack(pieces, 5);

  private static PieceFile piece(int partition) {
    PieceBuilder builder = new PieceBuilder(SCHEMA, false);
    builder.addId(partition, null, Rows.NO_TIME);
    builder.addValues(new float[] {partition}, 0);
    return builder.encode(partition, 7, 0);
  }

  private List<PieceFile> slices(ByteString file, IntPredicate wanted) {
    return Bundle.slices(
        PieceName.of(bundle.getRef()),
        file.size(),
        (at, length) -> file.substring(at, at + length),
        wanted);
  }

  @Test
  void givesItsPiecesBack() {
    assertEquals(pieces, slices(bundle.getBytes(), _ -> true));
    assertEquals(
        List.of(0, 9, 239),
        IntStream.range(0, 999).filter(p -> Bundle.spans(bundle.getRef(), p)).boxed().toList());
    assertEquals(
        "5-7-8180a22ef3377e0cd74e0e122781fbc0.bundle", PieceName.of(bundle.getRef()).file());
  }

  private void packSlices() {
    pieces = pieces.stream().map(Packing::pack).toList();
    bundle = Bundle.pack(pieces, 5);
  }

  /** The name depends on every packed byte, so it shows a change that would strand stored files. */
  @Test
  void keepsPackedPiecesAsTheyAre() {
    packSlices();
    assertEquals(pieces, slices(bundle.getBytes(), _ -> true));
    assertEquals(
        "5-7-8202cc1b5d5401443086e8b0b71dab4a.bundle", PieceName.of(bundle.getRef()).file());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyFlippedBitOrCutIsNoticedAndSpoilsNoOtherSlice(boolean packed) {
    if (packed) {
      packSlices();
    }
    PieceName name = PieceName.of(bundle.getRef());
    for (int bit = 0; bit < 8 * bundle.getBytes().size(); bit++) {
      byte[] bytes = bundle.getBytes().toByteArray();
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      ByteString flipped = ByteString.copyFrom(bytes);
      ByteString cut = bundle.getBytes().substring(0, bit / 8);
      assertThrows(Damage.class, () -> Bundle.verify(name, flipped));
      assertThrows(Damage.class, () -> Bundle.verify(name, cut));
      try {
        assertEquals(List.of(pieces.get(1)), slices(flipped, p -> p == 9));
      } catch (Damage noticed) {
        // The other acceptable outcome.
      }
    }
  }
}
