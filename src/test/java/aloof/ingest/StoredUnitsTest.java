package aloof.ingest;

import static aloof.ingest.Scanned.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.ingest.table.Listener;
import aloof.storage.load.EarlySample;
import aloof.storage.replica.TestBank;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load's units are compared with those of the records that its bank really holds. */
class StoredUnitsTest {
  private final TestBank bank = new TestBank(Scanned.schema(false, "amount"));
  private final SplittableRandom dice = new SplittableRandom(1);

  @TempDir Path dir;
  private int nextId;
  private Optional<EarlySample> early = Optional.empty();

  private double euros() {
    return Math.exp(3 + dice.nextGaussian());
  }

  private long load(int files, int rowsEach, IntToDoubleFunction ofRow) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (int file = 0; file < files; file++) {
      String text =
          IntStream.range(file * rowsEach, (file + 1) * rowsEach)
              .mapToObj(row -> nextId++ + "," + ofRow.applyAsDouble(row) + "\n")
              .collect(Collectors.joining("", "id,amount\n", ""));
      paths.add(Files.writeString(dir.resolve(file + ".csv"), text));
    }
    var loader = new Loader(bank.client(), LoadKeys.random(), Listener.SILENT);
    early.ifPresent(loader::use);
    return loader.files(new InputFiles(paths), LoadOptions.INGEST).accepted();
  }

  @Test
  void aFeatureThatIsMostlyZeroIsChecked() throws IOException {
    IntToDoubleFunction fee = _ -> dice.nextInt(100) == 0 ? dice.nextDouble(0.5, 3) : 0;
    load(1, 20_000, fee);
    assertRefused("100 times larger", () -> load(1, 20_000, row -> 100 * fee.applyAsDouble(row)));
  }

  @Test
  void soIsOneThatRisesWithTheId() throws IOException {
    load(1, 5000, row -> 1000 + row);
    assertRefused("times larger", () -> load(1, 3000, row -> 100 * (1000 + row)));
  }

  @Test
  void deletedRecordsExcuseNothing() throws IOException {
    load(1, 6000, _ -> 100 * euros());
    bank.delete(IntStream.range(0, 6000).boxed().toArray(Integer[]::new));
    load(1, 1000, _ -> euros());
    assertRefused("100 times larger", () -> load(1, 500, _ -> 100 * euros()));
  }

  @Test
  void anEarlySampleServesOnlyTheRecordsThatItWasTakenOf() throws IOException {
    load(1, 400, _ -> 100 * euros());
    early = Optional.of(EarlySample.of(bank.client()));
    assertRefused("100 times smaller", () -> load(1, 400, _ -> euros()));

    bank.delete(IntStream.range(0, 400).boxed().toArray(Integer[]::new));
    assertEquals(400, load(1, 400, _ -> euros()));
    assertRefused("100 times larger", () -> load(1, 400, _ -> 100 * euros()));
  }

  @Test
  void oneWrongFileOfTenIsNamed() throws IOException {
    load(1, 2000, _ -> euros());
    assertRefused(
        "7.csv are about 100 times larger",
        () -> load(10, 500, row -> euros() * (row / 500 == 7 ? 100 : 1)));
    assertRefused(
        "0.csv are about 100 times smaller",
        () -> load(10, 500, row -> euros() / (row < 500 ? 100 : 1)));
  }

  @Test
  void aFolderThatIsSortedByAFeatureLoads() throws IOException {
    IntToDoubleFunction wide = _ -> Math.exp(2.5 * dice.nextGaussian());
    load(1, 3000, wide);
    double[] sorted = IntStream.range(0, 20_000).mapToDouble(wide).sorted().toArray();
    for (int files : List.of(4, 20, 100, 200)) {
      assertEquals(sorted.length, load(files, sorted.length / files, row -> sorted[row]));
    }
  }
}
