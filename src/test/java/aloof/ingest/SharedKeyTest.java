package aloof.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.storage.replica.TestBank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedKeyTest {
  @ParameterizedTest
  @CsvSource({"'2,BAD,2', not a number", "'1,2,2', twice"})
  void aRefusedLoadLeavesAnotherOfItsKeyAlone(String row, String cause, @TempDir Path dir)
      throws IOException {
    var bank = new TestBank(Scanned.AB);
    var bad =
        new InputFiles(List.of(Files.writeString(dir.resolve("a.csv"), "id,a,b\n1,1,1\n" + row)));
    var loader = new Loader(bank.client(), LoadKeys.given("monday"), Listener.SILENT);
    Scanned.assertRefused(cause, () -> loader.files(bad, LoadOptions.INGEST));
    assertEquals(List.of(), bank.client().openLoads());
    try (Load good = bank.client().load("monday")) {
      good.add(Batch.of(new long[] {7}, new double[] {1, 2}));
      Scanned.assertRefused(cause, () -> loader.files(bad, LoadOptions.INGEST));
      good.commit();
    }
    assertEquals(Set.of(7), bank.records().keySet());
  }
}
