package aloof.task;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Wakes the tasks that wait for some state to change. */
public final class Signal {
  private final Scheduler scheduler;
  private final AtomicReference<CompletableFuture<Void>> next =
      new AtomicReference<>(new CompletableFuture<>());

  public Signal(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Call it after the change. */
  public void fire() {
    next.getAndSet(new CompletableFuture<>()).complete(null);
  }

  /** Completes at the next change. Take it before reading the state, so that none is missed. */
  public CompletableFuture<Void> next() {
    return Objects.requireNonNull(next.get());
  }

  /** Waits until the condition holds, and says whether it did in time. */
  public boolean until(BooleanSupplier condition, Duration timeout) {
    long end = scheduler.nanos() + timeout.toNanos();
    while (true) {
      CompletableFuture<Void> change = next();
      if (condition.getAsBoolean()) {
        return true;
      }
      long left = end - scheduler.nanos();
      if (left <= 0) {
        return false;
      }
      scheduler.await(change, Duration.ofNanos(left));
    }
  }
}
