package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.Schema;
import aloof.proto.PieceFile;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackingTest {
  private static final double[] EDGES = {
    0, -0.0, Float.MIN_VALUE, -Float.MIN_NORMAL, Float.MAX_VALUE, -Float.MAX_VALUE, 1, -1
  };

  private static double value(int kind, Random random) {
    return switch (kind) {
      case 0 -> 0;
      case 1 -> -0.0;
      case 2 -> random.nextInt(2);
      case 3 -> random.nextInt(-9, 9);
      case 4 -> (float) random.nextGaussian();
      case 5 -> EDGES[random.nextInt(EDGES.length)];
      case 6 -> Float.intBitsToFloat(random.nextInt() & ~(1 << random.nextInt(23, 31)));
      case 7 -> random.nextInt(100_000) / 100.0;
      default -> Double.longBitsToDouble(random.nextLong() & ~(1L << random.nextInt(52, 63)));
    };
  }

  private static PieceFile anyPiece(int partition, Random random) {
    Schema schema = Schema.numbered(random.nextInt(1, 12), random.nextBoolean());
    boolean tombstones = random.nextInt(5) == 0;
    boolean origins = random.nextBoolean();
    int[] kinds = random.ints(schema.size(), 0, random.nextBoolean() ? 7 : 9).toArray();
    int timeKind = random.nextInt(3);
    int keyShift = random.nextInt(64);
    var builder = new PieceBuilder(schema, tombstones);
    for (int row = random.nextInt(1 << random.nextInt(12)); row >= 0; row--) {
      long key = random.nextLong() >> keyShift;
      byte[] text = schema.textIds() ? ("T" + key).getBytes(StandardCharsets.UTF_8) : null;
      long time = random.nextInt(2) < timeKind ? random.nextLong() >> 20 : Batch.NO_TIME;
      builder.addId(text == null ? key : IdKeys.of(text), text, time);
      if (origins) {
        builder.addOrigin(row);
      }
      if (!tombstones) {
        builder.addValues(IntStream.of(kinds).mapToDouble(k -> value(k, random)).toArray(), 0);
      }
    }
    return builder.encodeHistory(partition, 7, 0);
  }

  private static PieceFile anyFile(Random random) {
    return random.nextInt(4) > 0
        ? anyPiece(0, random)
        : Bundle.pack(List.of(anyPiece(0, random), anyPiece(1, random), anyPiece(2, random)), 1);
  }

  @Test
  void everyByteComesBack() {
    for (int seed = 0; seed < 2000; seed++) {
      PieceFile file = anyFile(new Random(seed));
      assertEquals(file, Packing.unpack(Packing.pack(Packing.pack(file))), "seed " + seed);
    }
  }

  @Test
  void aPackedBundleIsCutIntoItsPackedSlices() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      List<PieceFile> slices = IntStream.range(0, 3).mapToObj(p -> anyPiece(p, random)).toList();
      List<PieceFile> packed = slices.stream().map(Packing::pack).toList();
      assertEquals(packed, Bundle.slices(Bundle.pack(packed, 1)));
    }
  }

  @Test
  void aFlippedBitIsCaughtOrChangesNothing() {
    int caught = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed);
      PieceFile file = anyFile(random);
      PieceFile packed = Packing.pack(file);
      byte[] bytes = packed.getBytes().toByteArray();
      bytes[random.nextInt(seed % 2 == 0 ? 40 : bytes.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        var got = Packing.unpack(packed.toBuilder().setBytes(ByteString.copyFrom(bytes)).build());
        PieceStore.verify(file.getRef(), got.getBytes());
        assertEquals(file, got);
      } catch (Damage _) {
        caught++;
      }
    }
    assertTrue(caught > 1900, caught + " caught");
  }

  @Test
  void cardsShrinkByTwoFifths() {
    var rows = new Slice.Span(new Generator(Workload.CARDS, 1, 1_000_000, 14, false), 0, 0, 10_000);
    long[] ids = rows.ids();
    long[] times = rows.times();
    float[] values = rows.values();
    var builder = new PieceBuilder(Generator.SCHEMA, false);
    for (int row = 0; row < ids.length; row++) {
      builder.addId(ids[row], null, times[row]);
      builder.addValues(values, row * Generator.FEATURES);
    }
    PieceFile file = builder.encode(0, 1, 0);
    double share = (double) Packing.pack(file).getBytes().size() / file.getBytes().size();
    assertTrue(share < 0.6, share + " of its size");
  }
}
