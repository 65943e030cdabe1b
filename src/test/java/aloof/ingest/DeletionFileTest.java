package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.storage.replica.TestBank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deletion reads only ids, so no other cell shows that they are the right ones. */
class DeletionFileTest {
  private final TestBank bank = new TestBank(Scanned.AB);

  @TempDir Path dir;

  @Test
  void rowNamesAreNoIdsToDelete() throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "id,note\n\"1\",1001,\n\"2\",1002,\n");
    try (var scan = new Scan(Scanned.AB, true, LoadOptions.DELETE, _ -> {})) {
      Scanned.assertRefused("row names", () -> scan.read(new InputFiles(List.of(file)), _ -> {}));
      Files.writeString(file, "id,note\n1001,closed,\n1002,,\n");
      scan.read(new InputFiles(List.of(file)), _ -> {});
      assertEquals(2, scan.accepted());
    }
  }

  /** The deletion is of 2 January, and so older than the row. */
  @Test
  void aDeletionGuessesNoOrderOfDayAndMonth() throws IOException {
    ingest("MM.dd.yyyy", "01.15.2025");
    for (String version : List.of("01.02.2025", "1.2.2025 09:30", " 12.11.2025", "1/2/2025")) {
      Scanned.assertRefused("--time-format", () -> delete(ReadOptions.DEFAULT, version));
    }
    assertEquals(1, bank.records().size());
  }

  @ParameterizedTest
  @CsvSource({"13.01.2025, 1", "01.01.2025, 1", "2025.01.02, 1", "02.02.2025, 0", "16.1.2025, 0"})
  void aVersionWithOneReadingNeedsNoFormat(String version, int left) throws IOException {
    ingest("MM.dd.yyyy", "01.15.2025");
    delete(ReadOptions.DEFAULT, version);
    assertEquals(left, bank.records().size());
  }

  @ParameterizedTest
  @CsvSource({
    "MM.dd.yyyy, 01.15.2025, 01.02.2025, 02.01.2025",
    "dd.MM.yyyy, 15.01.2025, 02.01.2025, 01.02.2025",
    "M/d/yyyy, 1/15/2025, 1/2/2025, 2/1/2025",
    "yyyy-dd-MM, 2025-15-01, 2025-02-01, 2025-01-02",
    "ddMMyyyy, 15012025, 31122024, 01022025"
  })
  void aDeletionsVersionIsReadAsTheIngestsAre(
      String format, String stored, String older, String newer) throws IOException {
    ingest(format, stored);
    ReadOptions read = Scanned.given("timeFormat", format).parseForDeletion("at");
    delete(read, older);
    assertEquals(1, bank.records().size());
    delete(read, newer);
    assertEquals(0, bank.records().size());
  }

  @ParameterizedTest
  @CsvSource({"epoch-seconds", "yyyyMMdd", "yyyy-MM-dd", "MM.dd.yyyy HH:mm"})
  void aFormatThatDoesNotReadTheVersionSettlesNothing(String format) throws IOException {
    ingest("MM.dd.yyyy", "01.15.2025");
    ReadOptions read = Scanned.given("timeFormat", format).parseForDeletion("at");
    Scanned.assertRefused("--time-format", () -> delete(read, "01.02.2025"));
  }

  @Test
  void aFormatNeedsItsColumn() {
    ReadOptions.Given alone = Scanned.given("timeFormat", "MM.dd.yyyy");
    Scanned.assertRefused("needs --version-column", () -> alone.parseForDeletion(null));
    Scanned.assertRefused("need --time-column", alone::parse);
  }

  private void ingest(String format, String version) throws IOException {
    var read = Scanned.options("timeColumn", "at", "timeFormat", format);
    load("id,a,b,at\n1,1,1," + version, read, false);
  }

  private void delete(ReadOptions read, String version) throws IOException {
    load("id,at\n1," + version, read, true);
  }

  private void load(String text, ReadOptions read, boolean delete) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), text + "\n");
    new Loader(bank.client(), LoadKeys.random(), Listener.SILENT)
        .files(
            new InputFiles(List.of(file)),
            dir,
            new LoadOptions(read, delete, false, false, null, new Versioning("at", null, null)));
  }
}
