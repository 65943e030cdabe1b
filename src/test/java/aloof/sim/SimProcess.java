package aloof.sim;

import aloof.task.Scheduler;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One life of a process, as its {@link Scheduler}. Tasks switch only where they block, and each
 * start and wake-up takes a random moment, which varies their order.
 */
public final class SimProcess implements Scheduler {
  static final Instant EPOCH = Instant.parse("2030-01-01T00:00:00Z");

  /** The kinds of task already seen not to hold a lock when they block. Looking is slow. */
  private static final Set<String> LOOKED_FOR_LOCKS = ConcurrentHashMap.newKeySet();

  private final Simulation sim;
  private final String name;
  private final long clockOffset;
  private final int cores;
  private final List<Runnable> heldBack = new ArrayList<>();
  private final List<Runnable> onCrash = new ArrayList<>();
  private boolean crashed;
  private boolean paused;
  private Duration skew = Duration.ZERO;
  private boolean slow;
  private boolean starved;

  final class Task {
    final SimProcess process = SimProcess.this;
    private final String title;
    private final Coroutine coroutine;
    private int waits;

    /** Rises with each wake-up, so that the loser of a timer and a future does nothing. */
    private long turn;

    private Task(String title, Runnable body) {
      this.title = title;
      this.coroutine = new Coroutine(body);
    }

    private void wake(long expectedTurn) {
      if (turn == expectedTurn) {
        turn++;
        sim.task = this;
        try {
          coroutine.resume();
        } finally {
          sim.task = null;
        }
      }
    }

    private void block(CompletableFuture<?> future, Duration timeout) {
      if (waits < 8 && LOOKED_FOR_LOCKS.add(waits++ + title.replaceAll("\\d", ""))) {
        checkNoLocks();
      }
      long thisTurn = turn;
      Runnable wakeUp = () -> wake(thisTurn);
      after(timeout, wakeUp);
      var _ = future.whenComplete((_, _) -> after(moment(), wakeUp));
      Coroutine.suspend();
    }

    private void checkNoLocks() {
      long[] thread = {Thread.currentThread().threadId()};
      var info = ManagementFactory.getThreadMXBean().getThreadInfo(thread, true, false)[0];
      for (var lock : info.getLockedMonitors()) {
        var frame = lock.getLockedStackFrame();
        sim.check(
            frame == null || !frame.getClassName().startsWith("aloof."),
            "%s blocked while holding a lock taken at %s",
            title,
            frame);
      }
    }
  }

  SimProcess(Simulation sim, String name) {
    this.sim = sim;
    this.name = name;
    // Like System.nanoTime, the clock means nothing in another process and may be negative.
    this.clockOffset = sim.random().nextLong(-1L << 50, 1L << 50);
    this.cores = 1 + sim.random().nextInt(3);
  }

  public String name() {
    return name;
  }

  /** Ends the process at once, as a power loss would. Its tasks never run again. */
  public void crash() {
    if (!crashed) {
      crashed = true;
      heldBack.clear();
      onCrash.forEach(Runnable::run);
    }
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    heldBack.forEach(action -> after(moment(), action));
    heldBack.clear();
  }

  /** Sets how far the wall clock is ahead of the true time. */
  public void skew(Duration skew) {
    this.skew = skew;
  }

  /** A slow process takes seconds to compute, but answers pings and sends heartbeats as usual. */
  public void slow(boolean slow) {
    this.slow = slow;
  }

  /** Like {@link #slow}, but the process can tell. */
  void starve(boolean starved) {
    this.slow = starved;
    this.starved = starved;
  }

  @Override
  public boolean isSlow() {
    return starved;
  }

  public boolean crashed() {
    return crashed;
  }

  public boolean running() {
    return !crashed && !paused;
  }

  void onCrash(Runnable action) {
    onCrash.add(action);
  }

  /** Runs an action inside this process later: never if it crashes, and late if it is paused. */
  void after(Duration delay, Runnable action) {
    sim.after(
        delay,
        () -> {
          if (running()) {
            sim.active = this;
            action.run();
          } else if (!crashed) {
            heldBack.add(action);
          }
        });
  }

  private Duration moment() {
    return sim.chance(0.02) ? sim.millis(0.1, 20) : sim.millis(0.001, 0.1);
  }

  @Override
  public long nanos() {
    return sim.nanos() + clockOffset;
  }

  @Override
  public Instant now() {
    return sim.now().plus(skew);
  }

  @Override
  public long randomLong() {
    return sim.random().nextLong();
  }

  @Override
  public <T> CompletableFuture<T> fork(String title, Callable<T> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Task task =
        new Task(
            title,
            () -> {
              try {
                result.complete(body.call());
              } catch (Throwable e) {
                sim.vet(name + "'s task '" + title + "'", e);
                result.completeExceptionally(e);
              }
            });
    after(moment(), () -> task.wake(0));
    return result;
  }

  @Override
  public void start(String title, Runnable body) {
    var _ =
        fork(
            title,
            () -> {
              try {
                body.run();
                return true;
              } catch (RuntimeException e) {
                sim.note(name + "'s task '" + title + "' ended with " + e);
                throw e;
              }
            });
  }

  /** Outside any task, this runs the simulation meanwhile, so a test may call blocking code. */
  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    if (sim.task == null) {
      sim.runUntil(() -> future.isDone() || crashed, timeout);
      if (crashed) {
        throw new CancellationException(name + " crashed");
      }
    } else if (!future.isDone()) {
      sim.task.block(future, timeout);
    }
    return future.isDone();
  }

  /** Runs the parts in a random order, after a wait in which other tasks may run. */
  @Override
  public void parallel(int count, IntConsumer part) {
    sleep(slow ? sim.millis(0, 4000) : sim.millis(0.01, 2));
    List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(order, sim.random());
    order.forEach(part::accept);
  }

  @Override
  public int cores() {
    return cores;
  }
}
