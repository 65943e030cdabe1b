package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;

/** What tests require of a {@link Sweep}. */
final class Sweeps {
  private static final int MOST_TURNS = 5;

  private Sweeps() {}

  static Sweep pass(Trial.Kind kind, long first, int count, int threads) {
    Sweep sweep = new Sweep(first, count, threads, seed -> Trial.run(seed, kind));
    if (!sweep.failures.isEmpty()) {
      fail(
          "Seeds " + sweep.failures.keySet() + " failed",
          sweep.failures.values().iterator().next());
    }
    return sweep;
  }

  /** Every change deals the seeds anew, so it takes further ones while a rare event is missing. */
  static void passUntilAllHappened(
      Trial.Kind kind, long first, int count, int threads, List<String> marks) {
    List<String> missing = new ArrayList<>(marks);
    for (long turn = 0; turn < MOST_TURNS && !missing.isEmpty(); turn++) {
      missing.removeAll(pass(kind, first + turn * count, count, threads).marks.keySet());
    }
    assertEquals(List.of(), missing, "Never happened");
  }
}
