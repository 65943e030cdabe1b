package aloof.storage.replica;

import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets senders take turns, so that each has only a few megabytes on their way to a node. The bank's
 * slowest machine would otherwise gather all that every loader has in flight, and its Raft messages
 * and heartbeats would wait behind that. Only speed depends on a lease.
 */
final class Intake {
  /** A sender that has not come by then has died. */
  private static final Duration LEASE_LIFE = Duration.ofSeconds(10);

  private static final Duration EXPIRY_CHECK = Duration.ofSeconds(2);

  private static final class Lease {
    final long number;
    final long bytes;
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    long grantedAt;
    boolean inUse;

    Lease(long number, long bytes) {
      this.number = number;
      this.bytes = bytes;
    }
  }

  private final long maxBytes;
  private final Scheduler scheduler;
  private final Deque<Lease> waiting = new ArrayDeque<>();
  private final Map<Long, Lease> held = new HashMap<>();

  Intake(long maxBytes, Scheduler scheduler) {
    this.maxBytes = maxBytes;
    this.scheduler = scheduler;
  }

  /** Waits for room, in order of arrival, and returns the lease. */
  long reserve(long bytes, Duration timeout) {
    Lease lease = new Lease(scheduler.randomLong(), bytes);
    long start = scheduler.nanos();
    synchronized (this) {
      waiting.add(lease);
    }
    do {
      grant();
      if (scheduler.nanos() - start > timeout.toNanos()) {
        synchronized (this) {
          waiting.remove(lease);
        }
        throw new Unavailable("The machine is too busy to take more pieces.");
      }
    } while (!scheduler.await(lease.granted, EXPIRY_CHECK));
    return lease.number;
  }

  /** Holds the lease, if it is still there, until the work is done. */
  <T> T use(long number, Supplier<T> work) {
    synchronized (this) {
      Lease lease = held.get(number);
      if (lease != null) {
        lease.inUse = true;
      }
    }
    try {
      return work.get();
    } finally {
      release(number);
    }
  }

  void release(long number) {
    synchronized (this) {
      held.remove(number);
    }
    grant();
  }

  private synchronized void grant() {
    long now = scheduler.nanos();
    held.values().removeIf(lease -> !lease.inUse && now - lease.grantedAt > LEASE_LIFE.toNanos());
    long bytes = held.values().stream().mapToLong(lease -> lease.bytes).sum();
    while (!waiting.isEmpty() && (held.isEmpty() || bytes + waiting.getFirst().bytes <= maxBytes)) {
      Lease next = waiting.removeFirst();
      next.grantedAt = now;
      held.put(next.number, next);
      bytes += next.bytes;
      next.granted.complete(true);
    }
  }
}
