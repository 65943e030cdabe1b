package aloof.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import aloof.model.Entry;
import aloof.solve.MemoryRows;
import aloof.solve.coordinator.Outcome;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  private static final int ROWS = 8000;

  @Test
  void goesThroughWholeRunsOfBothNights() {
    try (var scheduler = new ThreadScheduler(1)) {
      var rehearsal = new Rehearsal(Generator.SCHEMA, pieces("cards"), scheduler);
      List<Entry> first = list(rehearsal.run(1, true));
      List<Entry> second = list(rehearsal.run(2, false));
      assertNotEquals(first, second);
      assertEquals(second, list(rehearsal.run(2, true)));
    }
  }

  @Test
  void givesUpOnHardData() {
    try (var scheduler = new ThreadScheduler(1)) {
      var rehearsal = new Rehearsal(Generator.SCHEMA, pieces("uniform"), scheduler);
      assertFalse(rehearsal.run(1, true) instanceof Outcome.Proposal);
    }
  }

  private static List<Entry> list(Outcome outcome) {
    return assertInstanceOf(Outcome.Proposal.class, outcome).list();
  }

  private static List<MemoryRows> pieces(String workload) {
    var generator = new Generator(Workload.named(workload), 1, 5L * ROWS, 1, false);
    return IntStream.range(0, 5)
        .mapToObj(
            p -> {
              float[] values = new float[ROWS * Generator.FEATURES];
              generator.fill(0, (long) p * ROWS, ROWS, values);
              long[] ids = LongStream.range((long) p * ROWS, (p + 1L) * ROWS).toArray();
              return new MemoryRows("piece " + p, Generator.FEATURES, ids, values, null);
            })
        .toList();
  }
}
