package aloof.backup;

import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Repeats long work that a running site can interrupt. */
final class Attempts {
  interface Attempt<T> {
    T run() throws IOException;
  }

  /** How long attempts may go on failing without progress. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private Attempts() {}

  /** The time counts from a failure, since an attempt may spend hours checking what it has. */
  static <T> T whileProgressing(Scheduler scheduler, LongSupplier progress, Attempt<T> attempt)
      throws IOException {
    OptionalLong stuckSince = OptionalLong.empty();
    while (true) {
      long before = progress.getAsLong();
      try {
        return attempt.run();
      } catch (Unavailable e) {
        if (stuckSince.isEmpty() || progress.getAsLong() > before) {
          stuckSince = OptionalLong.of(scheduler.nanos());
        }
        if (scheduler.nanos() - stuckSince.orElseThrow() > PATIENCE.toNanos()) {
          throw e;
        }
        scheduler.sleep(RETRY_PAUSE);
      }
    }
  }
}
