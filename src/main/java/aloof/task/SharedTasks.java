package aloof.task;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Numbered tasks, which any threads work off together. A thread that comes late isn't awaited. */
final class SharedTasks {
  /** Done when no task runs any more. After a failure, the tasks not yet begun are skipped. */
  final CompletableFuture<Boolean> over = new CompletableFuture<>();

  private final int count;
  private final IntConsumer task;
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();
  private volatile @Nullable Throwable failure;

  SharedTasks(int count, IntConsumer task) {
    this.count = count;
    this.task = task;
  }

  void work() {
    for (int i = begun.getAndIncrement(); i < count; i = begun.getAndIncrement()) {
      try {
        if (failure == null) {
          task.accept(i);
        }
      } catch (Throwable e) {
        failure = e;
      }
      if (ended.incrementAndGet() == count) {
        Throwable failed = failure;
        var _ = failed == null ? over.complete(true) : over.completeExceptionally(failed);
      }
    }
  }
}
