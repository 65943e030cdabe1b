package aloof.task;

import aloof.model.Busy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lets only a few tasks that may block run at once. The others wait their turn, at no cost. */
public final class Turnstile {
  private final List<SerialQueue> queues;
  private final Duration patience;
  private final Scheduler scheduler;
  private final AtomicInteger arrivals = new AtomicInteger();

  /**
   * @param patience a task whose turn comes later than this is not run, so no backlog outlasts the
   *     callers that wait for it
   */
  public Turnstile(int count, Duration patience, Scheduler scheduler) {
    this.queues = Stream.generate(() -> new SerialQueue(scheduler)).limit(count).toList();
    this.patience = patience;
    this.scheduler = scheduler;
  }

  public <T> T take(Supplier<T> task) {
    long arrived = scheduler.nanos();
    return queues
        .get(Math.floorMod(arrivals.getAndIncrement(), queues.size()))
        .take(
            () -> {
              if (scheduler.nanos() - arrived > patience.toNanos()) {
                throw new Busy("Too many requests are waiting.");
              }
              return task.get();
            });
  }
}
