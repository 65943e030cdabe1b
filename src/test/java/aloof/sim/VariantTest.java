package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** If this fails, code that an edit names has changed: point the edit at the new code. */
class VariantTest {
  static Stream<Variant> variants() {
    return Streams.concat(
        PlantedBugs.BUGS.stream(),
        SolverBugs.ALL.stream(),
        PlantedBugs.STAGED.stream().map(PlantedBugs.Staged::bug),
        InWaves.BUGS.keySet().stream(),
        Stream.of(SmallCells.VARIANT, InWaves.FULL_GATEWAYS));
  }

  @ParameterizedTest
  @MethodSource("variants")
  void itsEditsStillApply(Variant variant, @TempDir Path folder) throws IOException {
    assertTrue(Files.isDirectory(variant.compile(folder).resolve("aloof")));
  }
}
