package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class DryRunTest {
  @TempDir Path dir;
  private final TestBank bank = new TestBank(Scanned.AB);

  private Receipt load(String rows, Versioning versioning, boolean dry) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n" + rows);
    return new Loader(bank.client(), LoadKeys.given("monday"), Listener.SILENT)
        .files(
            new InputFiles(List.of(file)),
            new LoadOptions(ReadOptions.DEFAULT, false, dry, false, null, versioning));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "a")
  void otherRowsUnderAUsedKeyAreRefused(String versionColumn) throws IOException {
    var versioning = new Versioning(versionColumn, null, null);
    load("1,1,1\n", versioning, false);
    String etag = bank.client().etag();
    assertRefused("other rows", () -> load("2,2,2\n", versioning, true));
    Receipt same = load("1,1,1\n", versioning, true);
    assertTrue(same.repeated());
    assertNull(same.stored());
    assertEquals(etag, bank.client().etag());
    bank.client().undo("monday");
    assertRefused("was undone", () -> load("1,1,1\n", versioning, true));
  }

  @Test
  void soAreTheSameRowsInAnotherScope() throws IOException {
    load("1,1,1\n", new Versioning("a", null, "cards"), false);
    assertTrue(load("1,1,1\n", new Versioning("a", null, "cards"), false).repeated());
    for (boolean dry : List.of(false, true)) {
      assertRefused("other rows", () -> load("1,1,1\n", new Versioning("a", null, "loans"), dry));
    }
  }
}
