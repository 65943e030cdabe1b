package aloof.ingest;

import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.storage.replica.TestBank;
import aloof.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DryRunTest {
  @Test
  @KnownBug("clients-dry-run-ignores-key")
  void otherRowsUnderAUsedKeyAreRefused(@TempDir Path dir) throws IOException {
    var loader =
        new Loader(new TestBank(Scanned.AB).client(), LoadKeys.given("monday"), Listener.SILENT);
    Path file = Files.writeString(dir.resolve("a.csv"), "id,a,b\n1,1,1\n");
    var input = new InputFiles(List.of(file));
    loader.files(input, LoadOptions.INGEST);
    Files.writeString(file, "id,a,b\n2,2,2\n");
    var dry = new LoadOptions(ReadOptions.DEFAULT, false, true, false, null);
    Scanned.assertRefused("other rows", () -> loader.files(input, dry));
  }
}
