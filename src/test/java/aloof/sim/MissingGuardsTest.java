package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.sim.PlantedBugs.Staged;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each scene passes with the product's guards, and fails without the one that it is about. */
class MissingGuardsTest {
  @ParameterizedTest
  @EnumSource
  void theProductPasses(Scene scene) {
    assertEquals(Map.of(), new Sweep(0, 1, 1, scene::play).failures);
  }

  static Stream<Named<Staged>> staged() {
    return PlantedBugs.STAGED.stream().map(staged -> Named.of(staged.bug().name(), staged));
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("staged")
  void theSimulationFailsWithoutAGuard(Staged staged) throws IOException {
    assertTrue(
        PlantedBugs.firstFailure(staged.bug(), staged.scene(), "10", "1", staged.failure())
            .isPresent());
  }
}
