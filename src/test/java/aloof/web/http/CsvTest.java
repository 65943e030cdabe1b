package aloof.web.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.SpreadsheetGuard;
import de.siegmar.fastcsv.reader.CsvReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  private static String cell(Object value, boolean forSpreadsheet) {
    var columns = List.of(new Csv.Column<Object>("cell", row -> row));
    byte[] file = Csv.write(columns, List.of(value), forSpreadsheet);
    return CsvReader.builder().ofCsvRecord(new String(file, StandardCharsets.UTF_8)).stream()
        .toList()
        .getLast()
        .getField(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+2",
        "+1",
        "-1+2",
        "@SUM(A1)",
        " =1",
        "\uFF1D1",
        "'quoted",
        "007",
        "1E5",
        "1-2",
        "1.50",
        "12:30",
        "(5)",
        "$5",
        "#N/A",
        "TRUE",
        "MARCH1",
        "sep-2",
        "123456789012",
        "9007199254740993",
        "-9223372036854775808",
        "=a\nb"
      })
  void textThatASpreadsheetWouldRunOrChangeIsGuarded(String text) {
    assertEquals("'" + text, cell(text, true));
    assertEquals(text, cell(text, false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-5",
        "12345678901",
        "bank-01",
        "T-17",
        "é, \"a\"\nb",
        "may be fraud",
        "a; b-c"
      })
  void otherTextIsLeftAlone(String text) {
    assertEquals(text, cell(text, true));
  }

  @Test
  void scoresKeepEveryBit() {
    assertEquals(0.1 + 0.2, Double.parseDouble(cell(0.1 + 0.2, true)));
  }

  @Test
  void aFormulaIsGuardedWhereverAnotherSeparatorWouldBeginACell() {
    Map.of(
            "Shop;=1+1", "Shop;'=1+1",
            "a; +1;\"@b", "a;' +1;'\"@b",
            "a\r\n-1+2", "a\r\n'-1+2",
            "\t=1", "'\t'=1",
            "\r=1", "'\r'=1")
        .forEach(
            (text, guarded) -> {
              assertEquals(guarded, cell(text, true));
              assertEquals(text, cell(text, false));
              assertTrue(SpreadsheetGuard.isGuarded(guarded), guarded);
            });
  }
}
