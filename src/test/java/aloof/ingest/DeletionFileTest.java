package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.storage.replica.TestBank;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deletion reads only ids, so no other cell shows that they are the right ones. */
class DeletionFileTest {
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
  @KnownBug("loads-deletion-reads-dotted-versions-day-first")
  void aDeletionsVersionIsReadAsTheIngestsAre() throws IOException {
    var bank = new TestBank(Scanned.AB);
    var loader = new Loader(bank.client(), LoadKeys.random(), Listener.SILENT);
    var versioning = new Versioning("at", null, null);
    var monthFirst = Scanned.options("timeColumn", "at", "timeFormat", "MM.dd.yyyy");
    Path rows = Files.writeString(dir.resolve("a.csv"), "id,a,b,at\n1,1,1,01.15.2025\n");
    loader.files(
        new InputFiles(List.of(rows)),
        dir,
        new LoadOptions(monthFirst, false, false, false, null, versioning));
    Path ids = Files.writeString(dir.resolve("b.csv"), "id,at\n1,01.02.2025\n");
    loader.files(new InputFiles(List.of(ids)), dir, LoadOptions.DELETE.with(versioning));
    assertEquals(1, bank.records().size());
  }
}
