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

/** A load resumes only under the key that it died with, which is kept under its options. */
class EarlierKeptKeyTest {
  /** As release 0.5.0 spells {@link LoadOptions#INGEST}. */
  private static final String EARLIER_OPTIONS =
      "LoadOptions[read=ReadOptions[idColumn=id, listColumn=null, timeColumn=null, timeFormat=null, zone=Z, decimalComma=null, encoding=UTF-8, verbatimIds=false, declared=Declared[multiline=false, unquoted=false, singleHeader=false, idPattern=null, rows=null]], delete=false, dryRun=false, strict=false, rejects=null, versioning=Versioning[versionColumn=null, opColumn=null, scope=null], accepted=Accepted[drift=false, cardIds=false]]";

  @TempDir Path dir;

  @Test
  void aLoadTakesTheKeyThatThisReleaseHasLeft() throws IOException {
    assertTakesTheKeyLeftUnder(LoadOptions.INGEST.toString());
  }

  @Test
  @KnownBug("loads-dead-load-is-not-resumed-after-the-upgrade")
  void alsoOneThatTheReleaseBeforeHasLeft() throws IOException {
    assertTakesTheKeyLeftUnder(EARLIER_OPTIONS);
  }

  private void assertTakesTheKeyLeftUnder(String options) throws IOException {
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n1,1,2\n");
    var input = new InputFiles(List.of(file));
    LoadKeys keys = LoadKeys.keptIn(dir.resolve("keys"), "north", Listener.SILENT);
    String left;
    try (LoadKeys.Key key = keys.take(input.fingerprint() + options)) {
      left = key.value();
    }
    var loader = new Loader(new TestBank(Scanned.AB).client(), keys, Listener.SILENT);
    assertEquals(left, loader.files(input, LoadOptions.INGEST).stored().getKey());
  }
}
