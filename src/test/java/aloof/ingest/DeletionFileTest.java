package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
}
