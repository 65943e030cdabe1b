package aloof.rpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that may block, on as few threads as keep them from waiting for each other. While a
 * task is queued, one thread is on its way to it. So a burst of short tasks is worked off by the
 * first threads to get the core, where a pool would start one for each.
 */
final class Workers implements Executor {
  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean summoned;

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
    }
    summon();
  }

  private void summon() {
    synchronized (this) {
      if (summoned || tasks.isEmpty()) {
        return;
      }
      summoned = true;
    }
    try {
      Loops.THREADS.execute(this::work);
    } catch (OutOfMemoryError e) {
      // The system has no thread to spare. The next task tries again.
      arrive();
      throw e;
    }
  }

  private synchronized void arrive() {
    summoned = false;
  }

  private void work() {
    arrive();
    for (Runnable task = next(); task != null; task = next()) {
      summon();
      task.run();
    }
  }

  private synchronized @Nullable Runnable next() {
    return tasks.poll();
  }
}
