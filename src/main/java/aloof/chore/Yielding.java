package aloof.chore;

import aloof.task.ForwardingScheduler;
import aloof.task.Scheduler;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Computes on so many cores, and gives up between two tasks once it is in the way. */
public record Yielding(Scheduler scheduler, int cores, BooleanSupplier inTheWay)
    implements ForwardingScheduler {
  public void check() {
    if (inTheWay.getAsBoolean()) {
      throw new GaveWay();
    }
  }

  @Override
  public void parallel(int count, IntConsumer task) {
    for (int i = 0; i < count; i += cores) {
      check();
      int first = i;
      if (i == 0 || cores > 1) {
        // The real scheduler notes each kind of task that it has seen, and whether it is stopping.
        scheduler.parallel(Math.min(cores, count - i), i == 0 ? task : j -> task.accept(first + j));
      } else {
        task.accept(i);
      }
    }
  }
}
