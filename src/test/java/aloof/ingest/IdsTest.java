package aloof.ingest;

import static aloof.ingest.Scanned.AB;
import static aloof.ingest.Scanned.TEXT;
import static aloof.ingest.Scanned.assertRefused;
import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.ReadOptions;
import aloof.model.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An id arrives as it was at its source, or not at all. */
class IdsTest {
  @TempDir Path dir;

  private List<String> ids(Schema schema, ReadOptions options, String... cells) throws IOException {
    return scan(schema, options, cells).rows.stream()
        .map(row -> row.substring(0, row.lastIndexOf(':')))
        .toList();
  }

  private Scanned scan(Schema schema, ReadOptions options, String... cells) throws IOException {
    String text = "a,b,id\n1,1," + String.join("\n1,1,", cells);
    return Scanned.of(schema, Files.writeString(dir.resolve("in.csv"), text), options);
  }

  @ParameterizedTest
  @CsvSource({
    "1.010000000000000000e+02, 101",
    "1.0000001E7, 10000001",
    "1e+05, 100000",
    "9007199254740991.0, 9007199254740991",
    "9223372036854775807, 9223372036854775807"
  })
  void anIntegerWithAllItsDigitsIsRead(String cell, String id) throws IOException {
    assertEquals(List.of(id), ids(AB, options(), cell));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9100000000001012.0",
        "-9007199254740992.00",
        "9.100000000001012000e+15",
        "1.23457e+06",
        "1E+15",
        "1e999999999"
      })
  void anIntegerThatMayBeRoundedIsRefused(String cell) {
    assertRefused("lost digits", () -> ids(AB, options(), cell));
  }

  @ParameterizedTest
  @ValueSource(strings = {"101.0", "101.0000000000", "\"101   \"", "1.01E2", "1.23400E+15", "\\N"})
  void aTextIdThatAnExportChangedIsRefusedUnlessVerbatim(String cell) throws IOException {
    assertRefused("in.csv", () -> ids(TEXT, options(), cell));
    assertEquals(List.of(cell.replace("\"", "")), ids(TEXT, options("verbatimIds", ""), cell));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7f", "#1005", "{3F25}", "-Nx", "DEC-003", "true", "'a"})
  void oneIdThatIsGuardedForASpreadsheetIsRefusedUnlessVerbatim(String id) throws IOException {
    String text = "id,a,b\nab,1,2\n'" + id + ",1,2\ncd,1,2\n";
    Path file = Files.writeString(dir.resolve("in.csv"), text);
    assertRefused("apostrophe", () -> Scanned.of(TEXT, file));
    assertEquals(3, Scanned.of(TEXT, file, options("verbatimIds", "")).rows.size());
  }

  @Test
  void aListOfIdsDrawsTheSameWarning() throws IOException {
    List<String> notes = new ArrayList<>();
    Path file = Files.writeString(dir.resolve("in.csv"), "id\n101\n102\n104.0\n");
    IdList.read(file, TEXT, options(), 10, notes::add);
    assertTrue(notes.getFirst().startsWith("Warning: 1 of the ids"));
  }

  @Test
  void aBareListOfIdsMayHaveWordsButNoTotals() throws IOException {
    Path file = Files.writeString(dir.resolve("in.csv"), "id\nalice\nbob\n");
    assertEquals(2, IdList.read(file, TEXT, options(), 10, _ -> {}).size());
    Files.writeString(file, "id\nalice\nSubtotal\nbob\n");
    assertRefused("line of totals", () -> IdList.read(file, TEXT, options(), 10, _ -> {}));
  }

  @Test
  void aFewOddTextIdsAreKeptWithAWarning() throws IOException {
    String[] cells = {"1.0", "1.1", "1.10", "12e45", "NULL"};
    ReadOptions anyId = options("idPattern", ".*");
    assertEquals(List.of(cells), ids(TEXT, anyId, cells));
    assertTrue(scan(TEXT, anyId, cells).warnings.getFirst().startsWith("1 of the ids"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=\"007\"", "\"=\"\"007\"\"\""})
  void oneIdThatIsAFormulaIsRefusedUnlessVerbatim(String cell) throws IOException {
    assertRefused("export for spreadsheets", () -> ids(TEXT, options(), "a1", cell, "a2"));
    assertEquals(List.of("=\"007\""), ids(TEXT, options("verbatimIds", ""), cell));
  }
}
