package aloof.task;

import aloof.model.Unavailable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task that may block once for all who have been waiting for it. A caller counts only a
 * round that began after its arrival, so it is served as well as by a round of its own.
 */
public final class SharedRounds {
  private final Runnable task;
  private final SerialQueue queue;
  private final AtomicLong begun = new AtomicLong();

  // Guarded by the queue.
  private long ended;
  private @Nullable Unavailable failure;

  public SharedRounds(Runnable task, Scheduler scheduler) {
    this.task = task;
    this.queue = new SerialQueue(scheduler);
  }

  /** Waits for at most two rounds, and fails if the last was {@link Unavailable}. */
  public void run() {
    long tooEarly = begun.get();
    queue.take(
        () -> {
          if (ended <= tooEarly) {
            runRound();
          }
          if (failure != null) {
            throw failure;
          }
          return this;
        });
  }

  private void runRound() {
    long round = begun.incrementAndGet();
    try {
      task.run();
      failure = null;
    } catch (Unavailable e) {
      failure = e;
    }
    ended = round;
  }
}
