package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The seeds reach lost banks, abandoned requests and wrong clocks often enough to need each guard.
 */
@Tag("long")
class MissingGuardsTest {
  @Test
  void theSimulationFailsWithoutEach() throws IOException {
    String threads = Integer.toString(Math.min(8, Runtime.getRuntime().availableProcessors()));
    for (var bug : PlantedBugs.MISSING_GUARDS.entrySet()) {
      assertTrue(
          PlantedBugs.firstFailure(bug.getKey(), "2000", threads, bug.getValue()).isPresent(),
          bug.getKey()::name);
    }
  }
}
