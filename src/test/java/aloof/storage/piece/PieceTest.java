package aloof.storage.piece;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Refusal;
import aloof.model.Rows;
import aloof.model.Schema;
import aloof.proto.PieceFile;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PieceTest {
  private static RecordId id(Schema schema, long number) {
    return schema.textIds() ? RecordId.of("tx-é" + number) : RecordId.of(number);
  }

  /** Only the last row of a wide piece needs float64, so the builder has to widen the rest. */
  private static Map<RecordId, double[]> rows(Schema schema, int count, boolean wide) {
    Random random = new Random(count);
    Map<RecordId, double[]> rows = new LinkedHashMap<>();
    for (int row = 0; row < count; row++) {
      double[] values = new double[schema.size()];
      Arrays.setAll(values, _ -> (float) random.nextGaussian());
      values[0] = wide && row == count - 1 ? 0.1 : row % 2 == 0 ? -0.0 : Float.MIN_VALUE;
      long number = row == 0 ? Long.MIN_VALUE : row == 1 ? Long.MAX_VALUE : random.nextLong() & ~1;
      rows.put(id(schema, number), values);
    }
    return rows;
  }

  /** Or holders would take each other's bad copies for sound, and fetch them without end. */
  @Test
  void aRowThatWasWrittenWithAWrongCheckFailsTheWholeFile() {
    Schema schema = Schema.numbered(3, false);
    PieceFile file = TestPieces.encode(schema, rows(schema, 9, false));
    PieceShape shape = TestPieces.open(file).shape();
    byte[] bytes = file.getBytes().toByteArray();
    bytes[shape.values() + shape.rowBytes()]++;
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(shape.chunkChecksums(), PieceShape.crc(bytes, shape.values(), 9 * shape.stride()))
        .putInt(shape.headerChecksum(), PieceShape.crc(bytes, 0, shape.headerChecksum()));
    Piece piece = TestPieces.open(file, bytes);
    assertThrows(Damage.class, () -> values(piece, 0, 1));
    assertThrows(Damage.class, piece::verify);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, false, false", "1, 512, true, false", "7, 1500, false, false",
    "7, 1500, true, true", "41, 513, false, true", "1024, 9, true, false"
  })
  void keepsEveryBit(int features, int count, boolean wide, boolean text) {
    Schema schema = Schema.numbered(features, text);
    Map<RecordId, double[]> rows = rows(schema, count, wide);
    Piece piece = TestPieces.open(TestPieces.encode(schema, rows));
    assertEquals(wide, piece.wide());
    assertEquals(count, piece.count());
    double[] all = new double[count * features];
    piece.read(0, count, all);
    long[] times = piece.times();
    int place = 0;
    for (var given : rows.entrySet()) {
      int row = piece.find(given.getKey());
      assertEquals(given.getKey(), piece.id(row));
      assertEquals(place++, times[row]);
      assertEquals(times[row], piece.time(row));
      double[] one = new double[features];
      piece.read(row, 1, one);
      assertArrayEquals(given.getValue(), one);
      assertArrayEquals(one, Arrays.copyOfRange(all, row * features, (row + 1) * features));
      assertEquals(-1, piece.find(id(schema, 2L * place + 1)));
    }
    assertEquals(count / 2, piece.olderThan(count / 2).cardinality());
    if (!wide) {
      int from = count / 3;
      float[] rest = new float[(count - from) * features];
      piece.read(from, count - from, rest);
      for (int i = 0; i < rest.length; i++) {
        assertEquals(all[from * features + i], rest[i]);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 3", "false, 2", "true, 2", "false, 1", "true, 1"})
  void aFlippedBitAnywhereIsNoticedOrHarmless(boolean text, int format) throws IOException {
    Schema schema = Schema.numbered(3, text);
    Map<RecordId, double[]> rows = rows(schema, 9, text);
    PieceFile now = TestPieces.encode(schema, rows);
    PieceFile file = format < PieceShape.FORMAT ? asWrittenBefore(now, text, format) : now;
    List<Function<Piece, Object>> reads = new ArrayList<>();
    reads.add(piece -> values(piece, 0, 9));
    reads.add(piece -> Arrays.toString(piece.times()));
    reads.add(
        piece -> {
          long[] keys = new long[9];
          piece.keys().read(keys);
          return Arrays.toString(keys);
        });
    int next = 0;
    for (RecordId id : rows.keySet()) {
      int row = next++;
      reads.add(piece -> values(piece, row, 1));
      reads.add(piece -> piece.id(row));
      reads.add(piece -> piece.time(row));
      reads.add(piece -> piece.between(row, row + 3));
      reads.add(piece -> piece.find(id));
      reads.add(piece -> piece.find(id(schema, 2L * row + 1)));
    }
    List<Object> expected = reads.stream().map(read -> read.apply(TestPieces.open(now))).toList();
    assertEquals(expected, reads.stream().map(read -> read.apply(Piece.of(file))).toList());
    for (int bit = 0; bit < 8 * file.getBytes().size(); bit++) {
      byte[] bytes = file.getBytes().toByteArray();
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      assertThrows(
          Damage.class, () -> PieceStore.verify(file.getRef(), ByteString.copyFrom(bytes)));
      for (int i = 0; i < reads.size(); i++) {
        try {
          assertEquals(
              expected.get(i), reads.get(i).apply(TestPieces.open(file, bytes)), "bit " + bit);
        } catch (Damage noticed) {
          // The other acceptable outcome.
        }
      }
    }
  }

  @Test
  void anotherPiecesRowIsNoticedInFormat2(@TempDir Path folder) throws IOException {
    Schema schema = Schema.numbered(3, false);
    PieceFile file = asWrittenBefore(TestPieces.encode(schema, rows(schema, 9, false)), false, 2);
    PieceShape shape = TestPieces.open(file).shape();
    Path stored = folder.resolve(PieceName.of(file.getRef()).file());
    Files.write(stored, file.getBytes().toByteArray());
    new PieceStore(new FileDisk(folder)).sealOldFiles();
    byte[] bytes = Files.readAllBytes(stored);
    TestPieces.open(file, bytes).verify();
    bytes[shape.values()]++;
    shape.writeRowChecks(bytes, 0, 1);
    assertThrows(Damage.class, TestPieces.open(file, bytes)::verify);
  }

  /** Release 0.4.0's or 0.5.0's file of the same rows. */
  private static PieceFile asWrittenBefore(PieceFile file, boolean text, int format)
      throws IOException {
    String name = "format-" + format + "-" + (text ? "text" : "integer") + ".piece";
    ByteString digest = format == 1 ? FirstFormat.digest(file) : digestInFormat2(file);
    try (var in = PieceTest.class.getResourceAsStream(name)) {
      return PieceFile.newBuilder()
          .setRef(file.getRef().toBuilder().setDigest(digest))
          .setBytes(ByteString.readFrom(in))
          .build();
    }
  }

  /** Under a salt of 0. */
  private static ByteString digestInFormat2(PieceFile file) {
    PieceShape shape = TestPieces.open(file).shape();
    byte[] bytes = file.getBytes().toByteArray();
    Seal.toggle(shape, bytes);
    bytes[4] = PieceShape.UNSEALED_FORMAT;
    byte[] content = shape.contentDigest(bytes).toByteArray();
    byte[] hash = Hashing.sha256().newHasher().putLong(0).putBytes(content).hash().asBytes();
    return ByteString.copyFrom(hash, 0, PieceShape.DIGEST_BYTES);
  }

  @Test
  void aRangeOfTimesIsHalfOpenAndSkipsAPieceOutsideIt() {
    long[] times = {5000, Rows.NO_TIME, -1, 7999, 8000};
    PieceBuilder builder = new PieceBuilder(Schema.numbered(1, false), false);
    for (int row = 0; row < times.length; row++) {
      builder.addId(row, null, times[row]);
      builder.addValues(new float[1], 0);
    }
    PieceFile file = builder.encode(0, 1, 0);
    Piece piece = TestPieces.open(file);
    assertEquals("{0, 3}", piece.between(5000, 8000).toString());
    assertEquals("{4}", piece.between(8000, Long.MAX_VALUE).toString());
    assertEquals("{0, 2, 3, 4}", piece.between(Long.MIN_VALUE, Long.MAX_VALUE).toString());

    byte[] headerOnly = file.getBytes().toByteArray();
    Arrays.fill(headerOnly, 128, headerOnly.length, (byte) 0);
    Piece unreadable = TestPieces.open(file, headerOnly);
    assertTrue(unreadable.between(9000, 20_000).isEmpty());
    assertTrue(unreadable.between(-5, -1).isEmpty());
    assertThrows(Damage.class, () -> unreadable.between(8000, 8001));
  }

  @Test
  void anAbsentIdAndAWholeRangeOfTimesNeedNoRead() {
    Schema schema = Schema.numbered(1, false);
    Map<RecordId, double[]> rows = rows(schema, 500, false);
    PieceFile file = TestPieces.encode(schema, rows);
    byte[] bytes = file.getBytes().toByteArray();
    Piece joined = TestPieces.open(file, bytes);
    var _ = joined.keys().prints();
    Piece placed = TestPieces.open(file, bytes);
    placed.setPartitions(240);
    Arrays.fill(bytes, (byte) 0);
    assertEquals(-1, joined.find(RecordId.of(123456789)));
    assertEquals(-1, placed.find(RecordId.of(123456789)));
    assertEquals(500, placed.between(0, 500).cardinality());
    assertThrows(Damage.class, () -> joined.find(Iterables.getLast(rows.keySet())));
  }

  private static String values(Piece piece, int from, int rows) {
    double[] values = new double[3 * rows];
    piece.read(from, rows, values);
    return Arrays.toString(values);
  }

  @Test
  void refusesAnotherPiecesFileAndAShortOne() {
    Schema schema = Schema.numbered(2, false);
    PieceFile file = TestPieces.encode(schema, rows(schema, 5, false));
    byte[] other = TestPieces.encode(schema, rows(schema, 6, false)).getBytes().toByteArray();
    assertThrows(Damage.class, () -> TestPieces.open(file, other));
    for (int length = 0; length < file.getBytes().size(); length++) {
      byte[] start = file.getBytes().substring(0, length).toByteArray();
      assertThrows(Damage.class, () -> TestPieces.open(file, start));
    }
  }

  @Test
  void refusesARepeatedIdButNotARepeatedTombstone() {
    Schema schema = Schema.numbered(1, false);
    PieceBuilder rows = new PieceBuilder(schema, false);
    PieceBuilder tombstones = new PieceBuilder(schema, true);
    for (long id : new long[] {5, -3, 9, 5}) {
      rows.addId(id, null, Batch.NO_TIME);
      rows.addValues(new float[] {1}, 0);
      tombstones.addId(id, null, Batch.NO_TIME);
    }
    assertEquals(
        "The id 5 appears twice in this load.",
        assertThrows(Refusal.class, () -> rows.encode(0, 1, 0)).getMessage());
    Piece piece = TestPieces.open(tombstones.encode(0, 1, 0));
    assertTrue(piece.tombstones());
    assertEquals(3, piece.count());
  }

  @Test
  void textsThatShareAKeyAreNotRepeats() {
    PieceBuilder builder = new PieceBuilder(Schema.numbered(1, true), false);
    for (byte letter : new byte[] {'a', 'b', 'c'}) {
      builder.addId(42, new byte[] {letter}, Batch.NO_TIME);
      builder.addValues(new float[] {1}, 0);
    }
    assertEquals(3, builder.encode(0, 1, 0).getRef().getRows());
  }

  /** Stored files outlive versions. A change to any of these needs a new format number. */
  @Test
  void theFormatIsStable() {
    Schema schema = Schema.numbered(2, true);
    PieceFile file = TestPieces.encode(schema, rows(schema, 3, false));
    assertEquals(
        "968e12cd5573e8a6b4a964d8755343c2",
        HexFormat.of().formatHex(FirstFormat.digest(file).toByteArray()));
    assertEquals(
        "0d57ce523f5b865800024fbd7c7aa713",
        HexFormat.of().formatHex(digestInFormat2(file).toByteArray()));
    assertEquals(
        "71a2c0e250caa2d38603fbbfe74a1a5f",
        HexFormat.of().formatHex(file.getRef().getDigest().toByteArray()));
    assertEquals(226, IdKeys.partition(123456789, 240));
  }
}
