package aloof.solve.shard;

import aloof.task.Scheduler;
import aloof.task.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets a node's climbs and searches begin in order of arrival, as far as the heap that they need
 * while they compute fits a budget. The first always begins, and none waits for another node for
 * long, so no wait lasts. Safe for many threads.
 */
final class WorkingMemory {
  /** One run's way in. */
  interface Gate {
    <T> T hold(long bytes, Supplier<T> work);
  }

  private static final class Step {
    final long bytes;
    final boolean aside;

    Step(long bytes, boolean aside) {
      this.bytes = bytes;
      this.aside = aside;
    }
  }

  private final LongSupplier budget;
  private final Signal ended;
  private final List<Step> steps = new ArrayList<>();

  WorkingMemory(LongSupplier budget, Scheduler scheduler) {
    this.budget = budget;
    ended = new Signal(scheduler);
  }

  /** No run waits for one that is set aside, unless it is so itself. */
  Gate gate(boolean aside) {
    return new Gate() {
      @Override
      public <T> T hold(long bytes, Supplier<T> work) {
        return run(new Step(bytes, aside), work);
      }
    };
  }

  private <T> T run(Step step, Supplier<T> work) {
    synchronized (this) {
      steps.add(step);
    }
    try {
      while (!ended.until(() -> fits(step, budget.getAsLong()), Duration.ofHours(1))) {
        // The run's deadline ends the steps ahead.
      }
      return work.get();
    } finally {
      synchronized (this) {
        steps.remove(step);
      }
      ended.fire();
    }
  }

  private synchronized boolean fits(Step step, long room) {
    long ahead =
        steps.subList(0, steps.indexOf(step)).stream()
            .filter(other -> step.aside || !other.aside)
            .mapToLong(other -> other.bytes)
            .sum();
    return ahead == 0 || ahead + step.bytes <= room;
  }
}
