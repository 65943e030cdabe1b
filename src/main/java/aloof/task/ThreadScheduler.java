package aloof.task;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The real scheduler. It uses platform threads, because a virtual thread that computes for seconds
 * would starve heartbeats on a one-core machine.
 */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  private static final System.Logger LOG = System.getLogger("aloof.task");
  private static final long WORTH_COLLECTING_BYTES = 128 << 20;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("task-", 0).factory());
  private final SecureRandom random = new SecureRandom();
  private final int cores;

  public ThreadScheduler() {
    this(Runtime.getRuntime().availableProcessors());
  }

  public ThreadScheduler(int cores) {
    this.cores = cores;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public int cores() {
    return cores;
  }

  @Override
  public <T> CompletableFuture<T> fork(String name, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    start(
        name,
        () -> {
          try {
            result.complete(task.call());
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  @Override
  public void start(String name, Runnable task) {
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } catch (CancellationException e) {
              LOG.log(System.Logger.Level.DEBUG, name + " stopped");
            } catch (RuntimeException e) {
              LOG.log(System.Logger.Level.ERROR, name + " failed", e);
            }
          });
    } catch (RejectedExecutionException e) {
      throw new CancellationException("stopping");
    }
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    try {
      future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return future.isDone();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("stopping");
    }
  }

  @Override
  public void parallel(int count, IntConsumer task) {
    AtomicInteger next = new AtomicInteger();
    Callable<Boolean> worker =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < count; i = next.getAndIncrement()) {
              task.accept(i);
            }
            return true;
          } finally {
            next.set(count);
          }
        };
    var workers =
        IntStream.range(0, Math.min(cores, count))
            .mapToObj(_ -> fork("compute", worker))
            .toArray(CompletableFuture<?>[]::new);
    join(CompletableFuture.allOf(workers));
  }

  /** A collection is at its cheapest now: later it would have to move what replaces the garbage. */
  @Override
  public void released(long bytes) {
    if (bytes >= WORTH_COLLECTING_BYTES) {
      System.gc();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
