package aloof.history;

import aloof.model.Unavailable;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waiting on the real clock. */
final class Waits {
  /** How long a cluster gets to do something once no fault is in its way. */
  static final Duration PATIENCE = Duration.ofMinutes(3);

  private Waits() {}

  static void sleep(long millis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
  }

  /** Whether a condition comes true in time. A cluster that is unavailable counts as "not yet". */
  static boolean until(Duration patience, BooleanSupplier condition) {
    long end = System.nanoTime() + patience.toNanos();
    do {
      try {
        if (condition.getAsBoolean()) {
          return true;
        }
      } catch (Unavailable _) {
        // Asked again below.
      }
      sleep(200);
    } while (System.nanoTime() - end < 0);
    return false;
  }
}
