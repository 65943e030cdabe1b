package aloof.task;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets tasks that may block run one at a time, in order of arrival. */
public final class SerialQueue {
  private final Scheduler scheduler;
  private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);

  public SerialQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T take(Supplier<T> task) {
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    CompletableFuture<Boolean> before;
    synchronized (this) {
      before = last;
      last = mine;
    }
    try {
      scheduler.join(before);
      return task.get();
    } finally {
      mine.complete(true);
    }
  }
}
