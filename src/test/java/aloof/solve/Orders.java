package aloof.solve;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Counts of rounds and candidates depend on the order of replies, which a seed fixes. */
final class Orders {
  private Orders() {}

  static void inSeveralOrders(Consumer<Scheduler> test) {
    inOrders(4, test);
  }

  static void inOrders(int seeds, Consumer<Scheduler> test) {
    for (int seed = 1; seed <= seeds; seed++) {
      Simulation sim = new Simulation(seed);
      SimProcess process = sim.process("all");
      var ended = process.fork("test", () -> failure(() -> test.accept(process)));
      assertTrue(sim.runUntil(ended::isDone, Duration.ofHours(1)));
      Optional<AssertionError> failure = ended.join();
      if (failure.isPresent()) {
        throw new AssertionError("seed " + seed + ": " + failure.get(), failure.get());
      }
    }
  }

  private static Optional<AssertionError> failure(Runnable test) {
    try {
      test.run();
      return Optional.empty();
    } catch (AssertionError e) {
      return Optional.of(e);
    }
  }
}
