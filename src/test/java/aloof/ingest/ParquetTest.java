package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.storage.piece.Batch;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The small files beside this test were written by Apache Arrow, an independent implementation. */
class ParquetTest {
  @TempDir Path dir;

  private Path fixture(String name) throws IOException {
    try (var in = ParquetTest.class.getResourceAsStream(name + ".parquet")) {
      return Files.write(dir.resolve(name + ".parquet"), in.readAllBytes());
    }
  }

  private static ReadOptions options(String id, String time) {
    return new ReadOptions(id, null, time, null, ZoneOffset.ofHours(1), null, UTF_8, false);
  }

  @Test
  void everyNumericTypeKeepsItsValue() throws IOException {
    var schema =
        Scanned.schema(
            false, "i8 u8 i16 u32 i64 u64 f16 f32 f64 d9 d18 d38 flag text card.limit".split(" "));
    double[] first = {
      -128,
      255,
      -300,
      4e9,
      -0x1p53,
      0x1p64,
      1.5,
      0.1f,
      0.1,
      -12.34,
      Double.parseDouble("123456789012.345678"),
      Double.parseDouble("-1234567890123456789012.1"),
      1,
      1.25,
      7.5
    };
    double[] second = {127, 0, 1, 1, 1, 1, -0.25, 2, 2, 0.01, -1e-6, 0.3, 0, -300, 8};
    assertEquals(
        List.of("1:" + Arrays.toString(first), Long.MAX_VALUE + ":" + Arrays.toString(second)),
        Scanned.of(schema, fixture("types")).rows);
  }

  @Test
  void readsTextIdsAndEveryKindOfTime() throws IOException {
    var schema = Scanned.schema(true, "u8");
    Path file = fixture("types");
    Scanned zoned = Scanned.of(schema, file, options("name", "zoned"), null);
    assertEquals(List.of("å:[255.0]", "b:[0.0]"), zoned.rows);
    assertEquals(List.of(1700000000123L, Batch.NO_TIME), zoned.times);
    assertEquals(
        List.of(1699996400123L, -3600000L),
        Scanned.of(schema, file, options("name", "local"), null).times);
    assertEquals(
        List.of(1709161200000L, -3600000L),
        Scanned.of(schema, file, options("name", "day"), null).times);
  }

  @Test
  void refusesAnIdPastTheSignedRangeAndATimeAsAFeature() throws IOException {
    Path file = fixture("types");
    assertThrows(
        Refusal.class,
        () -> Scanned.of(Scanned.schema(false, "u8"), file, options("u64", null), null));
    assertThrows(Refusal.class, () -> Scanned.of(Scanned.schema(false, "local"), file));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "snappy", "gzip", "zstd", "lz4", "brotli"})
  void readsTheCodec(String codec) throws IOException {
    Scanned scanned = Scanned.of(AB, fixture("codec-" + codec), options("id", "at"), null);
    assertEquals(List.of("1:[0.5, 4.0]", "2:[1.5, 5.0]", "3:[2.5, 6.0]"), scanned.rows);
    assertEquals(1700000000123L, scanned.times.getLast());
  }

  @Test
  void aListColumnHoldsTheFeatures() throws IOException {
    Path rejects = dir.resolve("rejects.csv");
    assertEquals(
        List.of("1:[1.0, 2.0]", "6:[" + (double) 0.1f + ", 6.0]"),
        Scanned.of(AB, fixture("list"), ReadOptions.DEFAULT, rejects).rows);
    assertEquals(
        List.of(
            "the value is empty",
            "the value has 1 items where the schema has 2 features",
            "item 2 is empty",
            "the value has 0 items where the schema has 2 features"),
        Files.readAllLines(rejects).stream().skip(1).map(line -> line.split(",", -1)[3]).toList());
  }

  @Test
  void nullsAndNaNsAreBadRows() throws IOException {
    Path file = fixture("gaps");
    assertEquals(
        file + ", row 2, column 'id': the value is empty.",
        assertThrows(Refusal.class, () -> Scanned.of(AB, file)).getMessage());
    assertEquals(
        List.of("1:[1.0, 1.0]", "5:[5.0, 5.0]"),
        Scanned.of(AB, file, ReadOptions.DEFAULT, dir.resolve("rejects.csv")).rows);
  }

  @Test
  void aColumnsNameMayHoldADot() throws IOException {
    assertEquals(
        List.of("1:[1.5, 1.0]", "2:[2.5, 3.0]"),
        Scanned.of(Scanned.schema(false, "sepal.length", "a b"), fixture("dots")).rows);
  }

  @Test
  void aFileWithNoRowsIsFine() throws IOException {
    assertEquals(List.of(), Scanned.of(AB, fixture("no-rows")).rows);
  }

  @Test
  void aCutOrDamagedFileIsRefused() throws IOException {
    GeneratedFiles.write(new Generator(Workload.GAUSS, 1, 1000, 1, false), dir);
    Path file = dir.resolve("bank-01.parquet");
    byte[] whole = Files.readAllBytes(file);
    byte[] flipped = whole.clone();
    flipped[whole.length / 2] ^= 1;
    for (byte[] bad : List.of(Arrays.copyOf(whole, whole.length / 2), flipped)) {
      Path copy = Files.write(dir.resolve(bad.length + ".parquet"), bad);
      String message =
          assertThrows(Refusal.class, () -> Scanned.of(Generator.SCHEMA, copy)).getMessage();
      assertTrue(message.contains("damaged"), message);
    }
  }

  @Test
  void generatedFilesHoldTheGeneratorsRecordsOnBothNights() {
    var data = new Generator(Workload.CARDS, 3, 300_123, 2, true);
    for (int night : new int[] {1, 2}) {
      GeneratedFiles.write(data.wholeBanks(), night, night > 1, dir, _ -> {});
      var rows = LongStream.iterate(data.firstRow(0, night), row -> row + 1).iterator();
      float[] expected = new float[Generator.FEATURES];
      try (var scan =
          new Scan(Generator.SCHEMA, false, ReadOptions.DEFAULT, null, Listener.SILENT)) {
        scan.read(
            new InputFiles(List.of(dir.resolve("bank-01.parquet"))),
            batch -> {
              for (int at = 0; at < batch.rows(); at++) {
                long row = rows.nextLong();
                data.fill(0, row, 1, expected);
                assertEquals(data.id(0, row), batch.ids()[at]);
                assertArrayEquals(
                    expected, Arrays.copyOfRange(batch.floats(), at * 40, at * 40 + 40));
              }
            });
        assertEquals(data.count(0), scan.accepted());
      }
    }
  }
}
