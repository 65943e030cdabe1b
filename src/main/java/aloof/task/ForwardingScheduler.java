package aloof.task;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Has another scheduler's clock, dice and tasks, and its own way of computing in parallel. */
public interface ForwardingScheduler extends Scheduler {
  Scheduler scheduler();

  @Override
  default long nanos() {
    return scheduler().nanos();
  }

  @Override
  default long cpuNanos() {
    return scheduler().cpuNanos();
  }

  @Override
  default Instant now() {
    return scheduler().now();
  }

  @Override
  default long randomLong() {
    return scheduler().randomLong();
  }

  @Override
  default <T> CompletableFuture<T> fork(String name, Callable<T> task) {
    return scheduler().fork(name, task);
  }

  @Override
  default void start(String name, Runnable task) {
    scheduler().start(name, task);
  }

  @Override
  default boolean await(CompletableFuture<?> future, Duration timeout) {
    return scheduler().await(future, timeout);
  }
}
