package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.CardNumber;
import aloof.model.Pseudonyms;
import aloof.model.Schema;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CardNumbersTest {
  @Test
  void anIntegerIsJudgedLikeItsText() {
    var random = new Random(1);
    for (int i = 0; i < 100_000; i++) {
      long zeros = LongMath.pow(10, random.nextInt(5));
      long id = i == 0 ? Long.MIN_VALUE : (random.nextLong() >> random.nextInt(28)) / zeros * zeros;
      String text = Long.toString(id);
      assertEquals(CardNumber.couldBe(text), CardNumber.couldBe(id), text);
      assertEquals(CardNumber.couldBeCut(text), CardNumber.couldBeCut(id), text);
      if (id < 0) {
        assertEquals(!CardNumber.shapeInside(text).isEmpty(), CardNumber.hasShape(id), text);
      }
    }
  }

  /** The card schemes' published test numbers. */
  private static final List<String> CARDS =
      List.of(
          "4111111111111111",
          "4012888888881881",
          "5555555555554444",
          "5105105105105100",
          "378282246310005",
          "6011111111111117");

  @TempDir Path dir;

  private Scanned scan(Schema schema, Stream<?> ids) throws IOException {
    return Scanned.of(
        schema,
        Files.writeString(
            dir.resolve("a.csv"),
            ids.map(id -> id + ",1,2\n").collect(Collectors.joining("", "id,a,b\n", ""))));
  }

  @Test
  void cardNumbersLoadOnlyUnderPseudonyms() throws IOException {
    Scanned.assertRefused("card numbers", () -> scan(Scanned.AB, CARDS.stream()));
    Scanned.assertRefused(
        "card numbers",
        () ->
            scan(Scanned.TEXT, CARDS.stream().map(card -> card.replaceAll("(....)(?=.)", "$1-"))));
    var pseudonyms = Pseudonyms.of(ByteString.copyFrom(new byte[Pseudonyms.KEY_BYTES]));
    for (Schema schema : List.of(Scanned.AB, Scanned.TEXT)) {
      List<String> rows = scan(schema.with(pseudonyms), CARDS.stream()).rows;
      assertEquals(CARDS.size(), rows.size());
      assertTrue(CARDS.stream().noneMatch(rows.toString()::contains));
    }
  }

  @Test
  void cardNumbersAreFoundBehindOtherIds() {
    Stream<?> sorted =
        Stream.concat(
            LongStream.range(0, 300).boxed(),
            Stream.generate(() -> CARDS).limit(200).flatMap(List::stream));
    Scanned.assertRefused("card numbers", () -> scan(Scanned.AB, sorted));
  }

  @Test
  void randomAndCountedIdsLoadThoughATenthPassTheCheck() throws IOException {
    assertEquals(
        20_000,
        scan(Scanned.AB, LongStream.range(0, 20_000).mapToObj(n -> 4_000_000_000_000_000L + n))
            .rows
            .size());
    var dice = new SplittableRandom(1);
    for (int load = 0; load < 20_000; load++) {
      var ids = new CardNumbers();
      dice.longs(1 + load % 40, 0, Long.MAX_VALUE).mapToObj(Long::toString).forEach(ids::add);
      assertDoesNotThrow(() -> ids.refuseIfMany("a.csv"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"=\"%s\"", "'%s", "\"%s\"", "%s.0", "%s,00", "000%s", "\t%s", "`%s\u200b"})
  void whatAnExportPutsAroundThemHidesNone(String spelling) throws IOException {
    String rows =
        CARDS.stream()
            .map(card -> "\"" + spelling.formatted(card).replace("\"", "\"\"") + "\",1,2\n")
            .collect(Collectors.joining("", "id,a,b\n", ""));
    Path file = Files.writeString(dir.resolve("a.csv"), rows);
    Scanned.assertRefused(
        "card numbers", () -> Scanned.of(Scanned.TEXT, file, Scanned.options("verbatimIds", "")));
  }

  @Test
  void norDoesAnExponentOrAZeroedCheckDigit() {
    assertTrue(CardNumber.couldBe("4.111111111111111E15"));
    assertTrue(CardNumber.couldBe("5.1051051051051e+15"));
    assertFalse(CardNumber.couldBeCut("4500001234-000010"));
    Stream<?> zeroed = LongStream.range(0, 10).mapToObj(n -> 4_111_111_111_111_100L + 10 * n);
    Scanned.assertRefused("card numbers", () -> scan(Scanned.TEXT, zeroed));
  }

  @Test
  void smallFilesDoNotOutweighALargeOne() throws IOException {
    for (int file = 0; file < 8; file++) {
      Files.writeString(dir.resolve(file + ".csv"), "id,a,b\n" + "7,1,2\n".repeat(250));
    }
    Files.writeString(
        dir.resolve("z.csv"), "id,a,b\n" + (CARDS.getFirst() + ",1,2\n").repeat(2000));
    Scanned.assertRefused("card numbers", () -> Scanned.of(Scanned.AB, dir));
  }

  @ParameterizedTest
  @ValueSource(strings = {"PAN-%s", "%sA", "visa_%s_7", "%s-20260101", "17:%s"})
  void norDoLettersOrOtherNumbersBesideThem(String spelling) {
    Scanned.assertRefused(
        "card numbers", () -> scan(Scanned.TEXT, CARDS.stream().map(spelling::formatted)));
    assertFalse(
        Scanned.TEXT
            .formatMasked(Scanned.TEXT.parseId(spelling.formatted(CARDS.getFirst())))
            .contains("41111"));
  }

  @Test
  void aBatchsNumberInAllIdsPassesTheCheckOnlyOnce() throws IOException {
    Stream<?> ids = LongStream.range(0, 500).mapToObj(n -> "B" + CARDS.getFirst() + "-" + n);
    assertEquals(500, scan(Scanned.TEXT, ids).rows.size());
    Stream<?> counted = LongStream.range(0, 5000).mapToObj(n -> "T" + (4_000_000_000_000L + n));
    assertEquals(5000, scan(Scanned.TEXT, counted).rows.size());
  }
}
