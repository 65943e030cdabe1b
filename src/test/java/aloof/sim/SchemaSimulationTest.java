package aloof.sim;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The promises hold while the schema changes in the storms. */
@Tag("long")
class SchemaSimulationTest {
  @Test
  void everyListIsThePooledOneUnderItsSnapshotsSchema() {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    Sweeps.passUntilAllHappened(
        Trial.Kind.SCHEMAS,
        0,
        40,
        threads,
        List.of("list of a later schema", "load without a dropped feature"));
  }
}
