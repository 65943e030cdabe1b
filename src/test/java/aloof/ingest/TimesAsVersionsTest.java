package aloof.ingest;

import static aloof.ingest.Scanned.options;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.ingest.table.BadCell;
import aloof.ingest.table.Listener;
import aloof.ingest.table.NumberText;
import aloof.ingest.table.VersionCells;
import aloof.storage.piece.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that are spelled like the event times. */
class TimesAsVersionsTest {
  @TempDir Path dir;

  private List<Version> versions(String text, String format) throws IOException {
    return versions(text, format, "at", dir.resolve("rejects.csv"));
  }

  /** Of a column beside the time column. */
  private List<Version> beside(String format, String... cells) throws IOException {
    return versions("id,a,b,at,v\n1,2,3,," + String.join("\n1,2,3,,", cells), format, "v", null);
  }

  private List<Version> versions(String text, String format, String column, Path rejects)
      throws IOException {
    var input = new InputFiles(List.of(Files.writeString(dir.resolve("in.csv"), text)));
    var read = options("timeColumn", "at", "timeFormat", format, "timeZone", "America/New_York");
    var load = new LoadOptions(read, false, false, false, rejects);
    List<Version> versions = new ArrayList<>();
    try (var scan =
        new Scan(
            Scanned.AB, false, load.with(new Versioning(column, null, null)), Listener.SILENT)) {
      scan.read(
          input,
          batch -> versions.addAll(Arrays.asList(batch.versions()).subList(0, batch.rows())));
    }
    return versions;
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-09 10:00,",
    "2026-03-09T10:00:00.000250Z,",
    "1767225600, epoch-seconds",
    "03.09.2026, MM.dd.yyyy"
  })
  void aMendedRejectKeepsItsVersion(String cell, String format) throws IOException {
    List<Version> own = versions("id,a,b,at\n1,2,3," + cell + "\n", format);
    versions("id,a,b,at\n1,2,BAD," + cell + "\n", format);
    assertEquals(
        own, versions(Files.readString(dir.resolve("rejects.csv")).replace("BAD", "3"), format));
  }

  @ParameterizedTest
  @CsvSource({
    "MM.dd.yyyy HH:mm, 03.09.2026 12:00, 04.02.2026 12:00",
    "ddMMyyyy, 31012026, 11022026",
    "yyyy-dd-MM, 2026-09-03, 2026-02-04"
  })
  void theTimesFormatOrdersTheVersions(String format, String earlier, String later)
      throws IOException {
    List<Version> both =
        versions("id,a,b,at\n1,2,3,%s\n1,2,3,%s\n".formatted(earlier, later), format);
    assertTrue(both.getFirst().compareTo(both.getLast()) < 0);
  }

  @Test
  void digitsWithTheYearFirstStayANumber() throws IOException {
    assertEquals(
        List.of(Version.of(202603091000L)),
        versions("id,a,b,at\n1,2,3,202603091000\n", "yyyyMMddHHmm"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'1'yyMMdd", "1yyMMdd"})
  void alsoAfterAFixedDigit(String format) throws IOException {
    assertEquals(List.of(Version.of(1260309)), versions("id,a,b,at\n1,2,3,1260309\n", format));
  }

  @Test
  void javasSpellingOfAFloatLacksOnlyZeros() {
    assertEquals(Version.of(23_456_780), VersionCells.read("2.345678E7", NumberText.UNKNOWN));
    for (String rounded :
        List.of("2.34568E+07", "2.34568e+07", "2.345678E17", "9.007199254740992E15")) {
      assertThrows(BadCell.class, () -> VersionCells.read(rounded, NumberText.UNKNOWN));
    }
  }

  @Test
  void soIsAVersionInAColumnOfItsOwn() throws IOException {
    assertEquals(
        beside(null, "2026-03-09 12:00", "2026-04-02 12:00", "2026-05-06"),
        beside("MM.dd.yyyy HH:mm", "03.09.2026 12:00", "04.02.2026 12:00", "2026-05-06"));
    assertEquals(beside(null, "2026-09-03"), beside("dd.MM.yyyy HH:mm", "03.09.2026"));
    Scanned.assertRefused("order of day", () -> beside("MM.dd.yyyy HH:mm", "03.09.2026"));
  }

  @Test
  void digitsThatAreAllDatesAreNoCounter() throws IOException {
    Scanned.assertRefused("a number or a date", () -> beside("ddMMyyyy", "31012026", "1022026"));
    assertEquals(
        List.of(Version.of(31012026), Version.of(31012999)),
        beside("ddMMyyyy", "31012026", "31012999"));
  }
}
