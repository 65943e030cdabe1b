package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.storage.piece.Batch;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  private static final String CLEAN = "id,a,b\n1,1234.5,-0.1\n2,1.234,7\n";
  private static final List<String> RECORDS = List.of("1:[1234.5, -0.1]", "2:[1.234, 7.0]");
  private static final Schema TEXT = Scanned.schema(true, "a", "b");

  @TempDir Path dir;

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("in.csv"), text);
  }

  private static String refusal(Schema schema, Path file) {
    return assertThrows(Refusal.class, () -> Scanned.of(schema, file)).getMessage();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN,
        "\ufeffid,a,b\r\n1,1234.5,-0.1\r\n2,1.234,7",
        "id,a,b\r1,1234.5,-0.1\r2,1.234,7\r",
        "id;a;b\n1;1234,5;-0,1\n2;1,234;7\n",
        "sep=;\nid;a;b\n1;1.234,5;-0,1\n2;1,234;7\n",
        "id\ta\tb\n1\t1234.5\t-0.1\n2\t1.234\t7\n",
        "id|a|b\n1|1 234,5|\u22120,1\n2|1,234|7\n",
        "id,a,b\n1,\"1234,5\",\"-0,1\"\n2,\"1,234\",7\n",
        "id,a,b\n1,\"1,234.50\",(0.1)\n2,1.234,+7\n",
        "id;a;b\n1;1'234.5;0.1-\n2;1.234;7.\n",
        "\"Cards\" by id, \"May\n\nExport;;\nid;a;b\n\n1;1234,5;-0,1\n;;\n2;1,234;7\n  \n",
        "B,note,A,Id\n-0.1,\"x,\ny\",1234.5,1\n7,5\" disk,1.234,2\n",
        "\"id\", \"a\", \"b\"\n1, \"1234.5\" , -0.1\n 2 , 1.234, 7\n",
        ",id,a,b\n0,1.0,1.2345E3,-1e-1\n1,2.0,1.234,7.0\n",
        "id,a,b\n1,1234.5,-.1,\n2,1.234,7,\n",
        "id,a,b\n1,１２３４.５,－０.１\n2,1.234,7\n",
        "id,a,b,,\n1,1234.5,-0.1\n2,1.234,7\n",
        "id,a,b\n1,1234.5,-0.1\n\ufeffid,a,b\n2,1.234,7\n",
      })
  void everyOrdinarySpellingGivesTheSameRecords(String text) throws IOException {
    assertEquals(RECORDS, Scanned.of(AB, file(text)).rows);
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        arguments(
            "id,a,b\n1,2,3\n\n2,NaN,3\n", "row 2 (line 4), column 'a': the value is not a finite"),
        arguments("id,a,b\n1,2,-Infinity\n", "column 'b': the value is not a finite"),
        arguments("id,a,b\n1,2,1e999\n", "column 'b': the value is not a finite"),
        arguments("id,a,b\n1,2,1.1e30\n", "limit of 1e30"),
        arguments("id,a,b\n1,,3\n", "row 1 (line 2), column 'a': the value is empty"),
        arguments("id,a,b\n1,2\n", "column 'b': the row has 2 fields where the header has 3"),
        arguments("id,a,b\n1,2,5,3\n", "4 fields"),
        arguments("id,a,b,note\n1,2,3,\n2,2,5,3,\n", "row 2 (line 3)"),
        arguments("id,a,b\n1,2f,3\n", "not a number"),
        arguments("id,a,b\n1,0x1p3,3\n", "not a number"),
        arguments("id,a,b\n1,10²,3\n", "not a number"),
        arguments("id,a,b\n1,1-2,3\n", "not a number"),
        arguments("id,a,b\n1,12 kg,3\n", "unit"),
        arguments("id,a,b\n1,1e,3\n", "not a number"),
        arguments("id,a,b\n1,-,3\n", "not a number"),
        arguments("id,a,b\n1,\"12,34.5\",3\n", "not a number"),
        arguments("id,a,b\n1.5,2,3\n", "column 'id'"),
        arguments("id,a,b\n1.23457E+15,2,3\n", "column 'id'"),
        arguments("id,a,b\n9223372036854775808,2,3\n", "column 'id'"),
        arguments("id;a;b\n1;1.234;3\n", "--decimal"),
        arguments("id;a;b\n1;1,234;3\n", "--decimal"),
        arguments("id,a,b\n1,\"1,234\",3\n", "--decimal"),
        arguments(
            "id;a;b\n1;1,5;2,5\n2;1.5;3\n",
            "row 2 (line 3), column 'a': the value has a decimal point"),
        arguments("id,a,b\n1,2,3\n2,\"2,3\n3,4,5\n", "line 3: a quoted field is not closed"),
        arguments("id,a\n1,2\n", "lacks the schema's column 'b'"),
        arguments("key,a,b\n1,2,3\n", "--id-column"),
        arguments("id,a,b,A\n1,2,3,4\n", "more than one column named 'a'"),
        arguments("1,2,3\n", "header"),
        arguments("", "is empty"));
  }

  @ParameterizedTest
  @MethodSource("badFiles")
  void badInputIsRefusedByFileAndCause(String text, String cause) throws IOException {
    String message = refusal(AB, file(text));
    assertTrue(message.contains("in.csv") && message.contains(cause), message);
  }

  @Test
  void theDecimalOptionSettlesAnAmbiguousFile() throws IOException {
    Path file = file("key;a;b\n1;1.234;3\n");
    for (boolean comma : new boolean[] {true, false}) {
      var options = new ReadOptions("KEY", null, null, null, ZoneOffset.UTC, comma, UTF_8, false);
      assertEquals(
          List.of(comma ? "1:[1234.0, 3.0]" : "1:[1.234, 3.0]"),
          Scanned.of(AB, file, options, null).rows);
    }
  }

  @Test
  void readsGzipAndUtf16AndRefusesACutArchive() throws IOException {
    Path file = dir.resolve("in");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(("\ufeff" + CLEAN).getBytes(UTF_16LE));
    }
    assertEquals(RECORDS, Scanned.of(AB, file).rows);
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 6));
    assertTrue(refusal(AB, file).contains("ends too early"));
  }

  @Test
  void decimalsBecomeTheNearestFloat64InOrderAcrossBlocks() throws IOException {
    var random = new SplittableRandom(5);
    var text = new StringBuilder("id;a;b\n");
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 50_000; id++) {
      double a = random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20));
      // Halfway between two float64s, the hardest case for a parser.
      var b = new BigDecimal(a).add(new BigDecimal(Math.nextUp(a))).divide(BigDecimal.TWO);
      text.append((id + ";" + a + ";" + b + "\n").replace('.', ','));
      expected.add(id + ":" + List.of(a, Double.parseDouble(b.toString())));
    }
    assertEquals(expected, Scanned.of(AB, file(text.toString())).rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void quotedLineBreaksSurviveTheCutsBetweenChunks(String end) throws IOException {
    String inner = end + "9,9,9,x" + end;
    List<String> notes =
        List.of(
            "\"" + inner + "\"", "5\" disk", " \"\"\"" + inner + "\"\"\"", "\"\"", "plain" + end);
    var random = new SplittableRandom(1);
    var text = new StringBuilder("Title" + end + "id,a,b,\"no" + end + "te\"" + end);
    int rows = 300_000;
    for (int id = 0; id < rows; id++) {
      text.append(id + ",1,2," + notes.get(random.nextInt(notes.size())) + end);
    }
    List<String> expected = IntStream.range(0, rows).mapToObj(id -> id + ":[1.0, 2.0]").toList();
    assertEquals(expected, Scanned.of(AB, file(text.toString())).rows);
    String place = "row " + (rows + 1) + " (line " + (text.toString().lines().count() + 1) + ")";
    String message = refusal(AB, file(text + "1,,2,x"));
    assertTrue(message.contains(place), message);
  }

  @Test
  void aQuoteLeftOpenInALargeFileIsRefused() throws IOException {
    assertTrue(
        refusal(AB, file("id,a,b\n1,\"2,3\n" + "1,2,3\n".repeat(4_000_000))).contains("quote"));
  }

  @Test
  void textIdsStayAsGivenOrAreRefused() throws IOException {
    assertEquals(
        List.of("007:[1.0, 0.0]", " é,:[3.0, 4.0]"),
        Scanned.of(TEXT, file("id,a,b\n007,TRUE,false\n\" é,\",3,4\n")).rows);
    assertTrue(refusal(TEXT, file("id,a,b\n" + "é".repeat(33) + ",1,2\n")).contains("64 bytes"));
    Path latin = Files.writeString(dir.resolve("latin.csv"), "id,a,b\né,1,2\n", ISO_8859_1);
    assertTrue(refusal(TEXT, latin).contains("--encoding"));
    var options = new ReadOptions("id", null, null, null, ZoneOffset.UTC, null, ISO_8859_1, false);
    assertEquals(List.of("é:[1.0, 2.0]"), Scanned.of(TEXT, latin, options, null).rows);
  }

  @Test
  void aLineOfTotalsDrawsAWarning() throws IOException {
    List<String> warnings = Scanned.of(TEXT, file("id,a,b\nx,1,2\nTotal,1,2\n")).warnings;
    assertTrue(warnings.getFirst().contains("line of totals"));
  }

  @Test
  void theLimitAppliesAfterScaling() throws IOException {
    var scaled =
        new Schema(List.of(new Schema.Feature("a", 1e10), new Schema.Feature("b", 1e-10)), false);
    assertEquals(List.of("1:[1.0E35, 1.0]"), Scanned.of(scaled, file("id,a,b\n1,1e35,1\n")).rows);
    assertTrue(refusal(scaled, file("id,a,b\n1,1,1e25\n")).contains("column 'b'"));
  }

  @Test
  void rejectsHoldEveryBadRowAndLoadOnceMended() throws IOException {
    Path rejects = dir.resolve("rejects.csv");
    Path file = file("id;a;b;note\n1;0,5;2;x\n2;=1+1;-1,234;x\n3;4\n4;1;1;x\n");
    Scanned scanned = Scanned.of(AB, file, ReadOptions.DEFAULT, rejects);
    assertEquals(List.of("1:[0.5, 2.0]", "4:[1.0, 1.0]"), scanned.rows);
    assertEquals(List.of("Note: ignoring the column 'note'."), scanned.notes);
    List<String> lines = Files.readAllLines(rejects);
    assertEquals(
        List.of(
            "reject_source,reject_row,reject_column,reject_reason,reject_text,id,a,b",
            file
                + ",row 2 (line 3),a,the value is not a number: it has a unit or a stray character,,2,'=1+1,-1.234",
            file + ",row 3 (line 4),b,the row has 2 fields where the header has 4,3;4,,,"),
        lines);
    Path mended = file(lines.get(0) + "\n" + lines.get(1).replace("'=1+1", "2"));
    assertEquals(List.of("2:[2.0, -1.234]"), Scanned.of(AB, mended).rows);
  }

  private List<Long> times(String format, String... cells) throws IOException {
    var options =
        new ReadOptions("id", null, "at", format, ZoneId.of("Europe/Rome"), null, UTF_8, false);
    Path file = file("id,a,b,at\n1,1,1," + String.join("\n1,1,1,", cells));
    return Scanned.of(AB, file, options, null).times;
  }

  @Test
  void eventTimesAreReadOrRefusedButNeverGuessed() throws IOException {
    long t = Instant.parse("2024-01-31T23:00:00Z").toEpochMilli();
    assertEquals(
        List.of(t, t, t, t + 500, t, t, t, Batch.NO_TIME),
        times(
            null,
            "2024-01-31T23:00:00Z",
            "2024-02-01",
            "2024-02-01 00:00",
            "2024-02-01 01:00:00.5+02",
            "2024-02-01T04:30:00+05:30",
            "2024-01-31 18:00:00 -0500",
            "2024-01-31 23:00:00 UTC",
            ""));
    assertEquals(
        List.of(t, t, t, t),
        times(null, "2024/02/01", "01.02.2024 00:00", "1 Feb 2024", "01-FEB-2024"));
    assertEquals(List.of(t), times("dd.MM.yyyy HH:mm", "01.02.2024 00:00"));
    assertEquals(List.of(t), times("epoch-seconds", "" + t / 1000));
    assertThrows(Refusal.class, () -> times("epoch-seconds", "" + t));
    assertThrows(Refusal.class, () -> times(null, "01/02/2024"));
    assertThrows(Refusal.class, () -> times(null, "2023-02-29"));
    assertThrows(Refusal.class, () -> times(null, "" + t));
  }

  @Test
  void foldersAreReadInNameOrderWithoutBookkeepingFiles() throws IOException {
    Files.createDirectories(dir.resolve("day=2"));
    assertTrue(refusal(AB, dir).contains("holds no Parquet or CSV"));
    Files.writeString(dir.resolve("day=2/part-0.csv"), "b,a,id\n7,1.234,2\n");
    Files.writeString(dir.resolve("a.csv"), "id,a,b\n1,1234.5,-0.1\n");
    for (String other : List.of("_SUCCESS", ".a.csv.crc", "README.md")) {
      Files.writeString(dir.resolve(other), "not data");
    }
    Scanned scanned = Scanned.of(AB, dir);
    assertEquals(RECORDS, scanned.rows);
    assertEquals(1, scanned.notes.size());
  }
}
