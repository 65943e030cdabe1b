package aloof.solve.protocol;

import aloof.model.Unavailable;
import aloof.task.ForwardingScheduler;
import aloof.task.Scheduler;
import java.util.function.IntConsumer;

/** A scheduler whose computing stops when its run ends, so that no work outlives the run. */
public class RunScheduler implements ForwardingScheduler {
  private final Scheduler inner;
  private volatile boolean ended;

  public RunScheduler(Scheduler inner) {
    this.inner = inner;
  }

  public void end() {
    ended = true;
  }

  /** Throws once the run has ended. */
  public void check() {
    if (ended) {
      throw new Unavailable("The run has ended.");
    }
  }

  @Override
  public void parallel(int count, IntConsumer task) {
    inner.parallel(
        count,
        number -> {
          check();
          task.accept(number);
        });
  }

  @Override
  public Scheduler scheduler() {
    return inner;
  }

  @Override
  public int cores() {
    return inner.cores();
  }
}
