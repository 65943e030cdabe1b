package aloof.web.state;

import aloof.raft.ReplicatedLog;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how old the state is that a member answers from, without a Raft round trip for each
 * request and without any work while nobody asks. A member that is cut off, or back with an old
 * disk, would otherwise honor revoked tokens and call an old list the latest.
 */
public final class Freshness {
  /** State younger than this is used as it is. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  /** Well under that, so that one slow catch-up stalls nobody. */
  private static final Duration RENEW_EVERY = Duration.ofMillis(200);

  /** Renewing goes on this long after a request, which outlasts the pause between a page's. */
  static final Duration RENEW_FOR = Duration.ofSeconds(5);

  /** Until this age, state is used while the bank elects a leader. */
  static final Duration USABLE = Duration.ofSeconds(30);

  /** How long a request with usable state waits for a catch-up, counted from that one's start. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record CatchUp(long startNanos, CompletableFuture<Boolean> done) {}

  private final ReplicatedLog log;
  private final Scheduler scheduler;
  private @Nullable CatchUp newest;
  private volatile @Nullable CatchUp succeeded;
  private volatile long lastAskedNanos;
  private final AtomicBoolean renewing = new AtomicBoolean();

  Freshness(ReplicatedLog log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  /** Returns once the state is fresh, or usable during a fault. Throws Unavailable otherwise. */
  public void recent() {
    lastAskedNanos = scheduler.nanos();
    if (renewing.compareAndSet(false, true)) {
      scheduler.start("web-renew", this::renew);
    }
    if (youngerThan(FRESH)) {
      return;
    }
    CatchUp catchUp = shared();
    Duration patience = PATIENCE.minusNanos(scheduler.nanos() - catchUp.startNanos());
    if (patience.isPositive()) {
      scheduler.await(catchUp.done(), patience);
    }
    if (!youngerThan(USABLE)) {
      scheduler.join(catchUp.done());
    }
  }

  /** Returns once the state holds everything committed before this call, or throws Unavailable. */
  public void current() {
    long asked = scheduler.nanos();
    CatchUp catchUp;
    do {
      catchUp = shared();
      scheduler.join(catchUp.done());
    } while (catchUp.startNanos() - asked < 0);
  }

  private void renew() {
    try {
      scheduler.sleep(RENEW_EVERY);
      while (scheduler.nanos() - lastAskedNanos < RENEW_FOR.toNanos()) {
        shared();
        scheduler.sleep(RENEW_EVERY);
      }
    } finally {
      renewing.set(false);
    }
  }

  private boolean youngerThan(Duration age) {
    CatchUp last = succeeded;
    return last != null && scheduler.nanos() - last.startNanos() < age.toNanos();
  }

  /** All requests share one catch-up at a time, so a flood of them can't flood the log. */
  private synchronized CatchUp shared() {
    if (newest == null || newest.done().isDone()) {
      CatchUp catchUp = new CatchUp(scheduler.nanos(), new CompletableFuture<>());
      newest = catchUp;
      scheduler.start("web-catch-up", () -> run(catchUp));
    }
    return newest;
  }

  private void run(CatchUp catchUp) {
    try {
      log.catchUp(TIMEOUT);
      succeeded = catchUp;
      catchUp.done().complete(true);
    } catch (RuntimeException e) {
      catchUp.done().completeExceptionally(e);
    }
  }
}
