package aloof.web.review;

import aloof.task.Scheduler;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Work on the bank's nodes whose result all readers of a list share. It runs in the background,
 * once for each key and for a few keys at a time. There is no queue: a reader who finds no room
 * asks again.
 */
final class SharedWork<K, V> {
  private static final int AT_ONCE = 4;

  /** A failure is kept so long, so that readers learn of it and can't set off a storm. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  private static final int KEPT_BYTES = 64 << 20;

  private record Running<V>(CompletableFuture<Optional<V>> result, long startNanos) {}

  private record Ended<V>(V result, long nanos) {}

  private final String name;
  private final Scheduler scheduler;
  private final Predicate<V> isFailure;
  private final Cache<K, Ended<V>> ended;

  // Guarded by this.
  private final Map<K, Running<V>> running = new HashMap<>();
  private CompletableFuture<Optional<V>> room = new CompletableFuture<>();

  SharedWork(String name, Scheduler scheduler, Predicate<V> isFailure, ToLongFunction<V> bytes) {
    this.name = name;
    this.scheduler = scheduler;
    this.isFailure = isFailure;
    // All that can end together are kept whatever their size, or their readers would never get
    // them.
    ended =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(KEPT_BYTES)
            .weigher(
                (K _, Ended<V> work) ->
                    Math.clamp(bytes.applyAsLong(work.result()), 1 << 16, KEPT_BYTES / AT_ONCE))
            .expireAfterAccess(Duration.ofHours(1))
            .build();
  }

  /**
   * Starts the work if need be. Empty unless there is room for it, and it ends, within {@code
   * patience}.
   */
  Optional<V> get(K key, Supplier<V> work, Duration patience) {
    long deadline = scheduler.nanos() + patience.toNanos();
    while (true) {
      CompletableFuture<Optional<V>> next = resultOrRoom(key, work);
      long left = deadline - scheduler.nanos();
      if (!next.isDone() && (left <= 0 || !scheduler.await(next, Duration.ofNanos(left)))) {
        return Optional.empty();
      }
      Optional<V> result = scheduler.join(next);
      if (result.isPresent()) {
        return result;
      }
    }
  }

  /** How long the work has been running, or zero. */
  synchronized Duration age(K key) {
    Running<V> work = running.get(key);
    return work == null ? Duration.ZERO : Duration.ofNanos(scheduler.nanos() - work.startNanos());
  }

  private synchronized CompletableFuture<Optional<V>> resultOrRoom(K key, Supplier<V> work) {
    Ended<V> last = ended.getIfPresent(key);
    if (last != null
        && (!isFailure.test(last.result()) || scheduler.nanos() - last.nanos() < RETRY.toNanos())) {
      return CompletableFuture.completedFuture(Optional.of(last.result()));
    }
    Running<V> own = running.get(key);
    if (own == null && running.size() == AT_ONCE) {
      return room;
    }
    if (own == null) {
      own =
          new Running<>(scheduler.fork(name, () -> Optional.of(run(key, work))), scheduler.nanos());
      running.put(key, own);
    }
    return own.result();
  }

  private V run(K key, Supplier<V> work) {
    try {
      V result = work.get();
      ended.put(key, new Ended<>(result, scheduler.nanos()));
      return result;
    } finally {
      makeRoom(key);
    }
  }

  private synchronized void makeRoom(K key) {
    running.remove(key);
    room.complete(Optional.empty());
    room = new CompletableFuture<>();
  }

  void forget(Predicate<K> gone) {
    ended.asMap().keySet().removeIf(gone);
  }
}
