package aloof.synthetic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedFilesTest {
  @Test
  void banksThatAreWrittenOneByOneKeepTheirPlantedIds(@TempDir Path whole, @TempDir Path single)
      throws IOException {
    var data = new Generator(Workload.PLANTED, 1, 10_000, 2, false);
    GeneratedFiles.write(data, whole);
    for (int bank : List.of(1, 0, 1)) {
      GeneratedFiles.write(List.of(data.wholeBanks().get(bank)), 1, false, single, _ -> {});
    }
    String planted = Files.readString(whole.resolve("planted.txt"));
    assertTrue(planted.contains("bank-01,") && planted.contains("bank-02,"), planted);
    assertEquals(planted, Files.readString(single.resolve("planted.txt")));
  }
}
