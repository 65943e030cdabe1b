package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.EventTimes;
import aloof.ingest.table.Operations;
import aloof.model.Schema;
import aloof.model.Transform;
import aloof.storage.piece.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the tools and standards that the manual names write only now and then. */
class RareSpellingsTest {
  private static final EventTimes TIMES = new EventTimes(null, ZoneOffset.UTC);

  @ParameterizedTest
  @CsvSource({
    "20260701T120000Z, 2026-07-01T12:00:00Z",
    "20260701T1230+0200, 2026-07-01T10:30:00Z",
    "20260701T120000.25, 2026-07-01T12:00:00.250Z",
    "2026-07-01T12Z, 2026-07-01T12:00:00Z",
    "2026-07-01T24:00:00, 2026-07-02T00:00:00Z"
  })
  void theShortFormsOfIso8601AreTimes(String cell, Instant time) {
    assertEquals(time.toEpochMilli(), TIMES.millis(cell));
  }

  @ParameterizedTest
  @CsvSource({
    "2026-07-01T24:00:01",
    "2026-07-01T12.5Z",
    "2026-07-01T12.50Z",
    "20260701T1230.5Z",
    "20260701T123Z"
  })
  void butNotAPartOfAnHourOrAMinute(String cell) {
    assertThrows(BadCell.class, () -> TIMES.millis(cell));
  }

  /** pandas turns a column with a gap into floats. */
  @Test
  void aFlagMayHaveBecomeAFloat() {
    Operations.Reader flags = Operations.reader("deleted", "lsn", TIMES);
    assertEquals(Operation.DELETE, flags.read(1.0, null));
    assertEquals(Operation.STORE, flags.read("0.0", null));
    assertEquals(
        Operation.DELETE, Operations.reader("__$operation", "lsn", TIMES).read("1.0", null));
    assertThrows(BadCell.class, () -> flags.read("0.5", null));
  }

  @Test
  void sqlcmdsRuleIsAsShortAsItsNames(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n--,-,-\n1,2,3\n");
    assertEquals(List.of("1:[2.0, 3.0]"), Scanned.of(Scanned.AB, file).rows);
  }

  @Test
  void rQuotesItsRowNamesAndNoNumber(@TempDir Path dir) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("a.csv"), "\"id\",\"a\",\"b\"\n\"1\",1001,1.5,\n\"2\",1002,3,\n");
    Scanned.assertRefused("row names", () -> Scanned.of(Scanned.AB, file));
    Files.writeString(file, "id,a,b\n\"1\",\"2\",\"3\",\n");
    assertEquals(List.of("1:[2.0, 3.0]"), Scanned.of(Scanned.AB, file).rows);
  }

  @Test
  void rowNamesWithoutQuotesAreSeenBeforeAnEmptyFeature(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n1,1001,1.5,\n2,1002,3,\n");
    Scanned.assertRefused("row names", () -> Scanned.of(Scanned.AB, file));
  }

  @Test
  void theyAreIfTheSchemaLetsThatFeatureBeEmpty(@TempDir Path dir) throws IOException {
    var empty = new Schema.Feature("b", 1, new Transform(0.0, null, false));
    var schema = new Schema(List.of(Scanned.AB.features().getFirst(), empty), false, List.of());
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n7,1001,1.5,\n3,1002,3,\n");
    Scanned.assertRefused("row names", () -> Scanned.of(schema, file));
    Files.writeString(file, "id,a,b\n7,1.5,2,\n3,4,3,\n");
    assertEquals(2, Scanned.of(schema, file).rows.size());
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true", "2, 1, false", "1, 2, false"})
  void orIfTheyCountTenRowsWhoseIdsDiffer(
      int first, int repeats, boolean refused, @TempDir Path dir) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("a.csv"),
            IntStream.range(0, 10)
                .mapToObj(row -> (first + row) + "," + (1000 + row / repeats * 7) + ",1.5,\n")
                .collect(Collectors.joining("", "id,a,b\n", "")));
    if (refused) {
      Scanned.assertRefused("row names", () -> Scanned.of(Scanned.AB, file));
    } else {
      assertEquals(10, Scanned.of(Scanned.AB, file).rows.size());
    }
  }
}
