package aloof.storage.piece;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.model.Attributes;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A disk may put one file's block at the same place of another, which is laid out alike. */
class MisplacedBytesTest {
  private static final int ROWS = 3;
  private static final Schema SCHEMA =
      new Schema(Schema.numbered(1, false).features(), false, List.of("card"));

  private static PieceFile records(int from) {
    var builder = new PieceBuilder(SCHEMA, false);
    for (int id = from; id < from + ROWS; id++) {
      builder.addId(id, null, id);
      builder.addValues(new float[] {id}, 0);
      builder.addAttributes(Attributes.encode(("c" + id).getBytes(UTF_8)));
      builder.addOrigin(id);
    }
    return builder.encode(0, 1, 0);
  }

  private static PieceFile stamps(int from) {
    var builder = new PieceBuilder(SCHEMA, true);
    for (int id = from; id < from + ROWS; id++) {
      builder.addStamp(new Stamp(new IdDigest(id, id), Version.of(id), id, 0), false);
    }
    return builder.encode(0, 1, 0);
  }

  private static String values(Piece piece, int from, int rows) {
    double[] values = new double[rows];
    piece.read(from, rows, values);
    return Arrays.toString(values);
  }

  @Test
  void noPartOfAnotherPiecePassesForARecord() {
    List<Function<Piece, Object>> reads = new ArrayList<>();
    reads.add(piece -> values(piece, 0, ROWS));
    reads.add(piece -> Arrays.toString(piece.times()));
    reads.add(piece -> Arrays.toString(piece.origins().orElseThrow()));
    for (int row : IntStream.range(0, ROWS).toArray()) {
      reads.add(piece -> values(piece, row, 1));
      reads.add(piece -> piece.id(row));
      reads.add(piece -> piece.time(row));
      reads.add(piece -> Arrays.toString(piece.attributes(row)));
    }
    assertEveryMixIsNoticed(records(10), records(20), reads);
  }

  @Test
  void noPartOfAnotherPiecePassesForAStamp() {
    assertEveryMixIsNoticed(stamps(10), stamps(20), List.of(piece -> piece.stamp(1)));
  }

  private static void assertEveryMixIsNoticed(
      PieceFile file, PieceFile other, List<Function<Piece, Object>> reads) {
    int size = file.getBytes().size();
    assertEquals(size, other.getBytes().size());
    Piece sound = Piece.of(file);
    for (int from = 0; from < size; from += 4) {
      for (int to = from + 4; to <= size; to += 4) {
        byte[] bytes = file.getBytes().toByteArray();
        other.getBytes().substring(from, to).copyTo(bytes, from);
        ByteString mixed = ByteString.copyFrom(bytes);
        String where = "bytes " + from + " to " + to;
        if (!mixed.equals(file.getBytes())) {
          assertThrows(Damage.class, () -> PieceStore.verify(file.getRef(), mixed), where);
        }
        for (Function<Piece, Object> read : reads) {
          try {
            assertEquals(read.apply(sound), read.apply(TestPieces.open(file, bytes)), where);
          } catch (Damage _) {
            // The other right outcome.
          }
        }
      }
    }
  }
}
