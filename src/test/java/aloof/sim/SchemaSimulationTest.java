package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The promises hold while the schema changes in the storms. */
@Tag("long")
class SchemaSimulationTest {
  @Test
  void everyListIsThePooledOneUnderItsSnapshotsSchema() {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    Sweep sweep = new Sweep(0, 40, threads, seed -> Trial.run(seed, Trial.Kind.SCHEMAS));
    assertEquals(Map.of(), sweep.failures);
    for (String mark : List.of("list of a later schema", "load without a dropped feature")) {
      assertTrue(sweep.marks.containsKey(mark), "Never happened: " + mark);
    }
  }
}
