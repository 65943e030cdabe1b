package aloof.gateway;

import aloof.model.Busy;
import aloof.model.Limits;
import aloof.proto.RunRecord;
import aloof.proto.ScoreRequest;
import aloof.task.Scheduler;
import aloof.task.Signal;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Gathers a bank's requests for scores into batches. Those that come while a batch is under way
 * share the next one, so a crowd of analysts makes batches larger and not more frequent, and costs
 * the night little more than one analyst. Safe for many threads.
 */
final class ScoreQueue {
  static final int MOST_WAITING = 2 * Limits.MAX_SCORES;

  /** Below the ledger's limit, which leaves room for the batches of a gateway that has died. */
  private static final int MOST_RUNNING = 4;

  /** A batch that takes longer may be stuck on something that the next one doesn't need. */
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  /** Beside a run for a list, batches start at most this often. A crowd's would never pause. */
  private static final Duration PACE_AT_NIGHT = Duration.ofMillis(700);

  static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /** Thousands of answers, where the default policy allows 100 scores a day. */
  private static final int ANSWERS_BYTES = 4 << 20;

  /** A request, and its run once that has ended. */
  record Asked(ScoreRequest request, CompletableFuture<RunRecord> answer) {
    /** What the requests of one batch have in common. */
    ScoreRequest terms() {
      return request.toBuilder().clearKey().clearIds().build();
    }
  }

  private final Consumer<List<Asked>> scorer;
  private final BooleanSupplier night;
  private final Scheduler scheduler;
  private final Signal changed;

  // Guarded by this.
  private final Map<String, Asked> byKey = new HashMap<>();
  private final List<Asked> waiting = new ArrayList<>();
  private int running;

  /** A caller repeats its request if the answer is lost, which must not disclose anew. */
  private final Cache<String, RunRecord> answered =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(ANSWERS_BYTES)
          .weigher((String _, RunRecord run) -> 256 + run.getSerializedSize())
          .build();

  /**
   * The scorer blocks until it has answered each request of a batch, or throws for all that are
   * left. {@code night} says whether a run for a list is under way.
   */
  ScoreQueue(Consumer<List<Asked>> scorer, BooleanSupplier night, Scheduler scheduler) {
    this.night = night;
    this.scorer = scorer;
    this.scheduler = scheduler;
    changed = new Signal(scheduler);
  }

  /**
   * Blocks until the request is answered, or throws {@link Busy}. A repeat gets the same answer.
   */
  RunRecord await(ScoreRequest request) {
    Asked asked = add(request);
    changed.fire();
    if (!scheduler.await(asked.answer, LONGEST_WAIT) && withdraw(asked)) {
      asked.answer.completeExceptionally(busy());
    }
    return scheduler.join(asked.answer);
  }

  private synchronized Asked add(ScoreRequest request) {
    RunRecord earlier = answered.getIfPresent(request.getKey());
    if (earlier != null) {
      return new Asked(request, CompletableFuture.completedFuture(earlier));
    }
    Asked asked = byKey.get(request.getKey());
    if (asked == null) {
      int records = waiting.stream().mapToInt(other -> other.request.getIdsCount()).sum();
      if (records + request.getIdsCount() > MOST_WAITING) {
        throw busy();
      }
      asked = new Asked(request, new CompletableFuture<>());
      byKey.put(request.getKey(), asked);
      waiting.add(asked);
    }
    return asked;
  }

  private synchronized boolean withdraw(Asked asked) {
    return waiting.remove(asked) && byKey.remove(asked.request.getKey(), asked);
  }

  static Busy busy() {
    return new Busy(
        "Too many scores are waiting at this bank, so nothing was disclosed. Ask again later. If that lasts, aloof status shows whom they wait for.");
  }

  void dealForever() {
    while (true) {
      CompletableFuture<Void> change = changed.next();
      List<Asked> batch = take();
      if (batch.isEmpty()) {
        scheduler.join(change);
      } else {
        boolean tookAll = isEmpty();
        long start = scheduler.nanos();
        scheduler.await(
            scheduler.fork("score a batch", Executors.callable(() -> score(batch))), HEAD_START);
        Duration rest = PACE_AT_NIGHT.minusNanos(scheduler.nanos() - start);
        // Those that the batch had no place for have waited already.
        if (tookAll && rest.isPositive() && night.getAsBoolean()) {
          scheduler.sleep(rest);
        }
      }
    }
  }

  private synchronized boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** The oldest request, and those like it that fit. */
  private synchronized List<Asked> take() {
    if (waiting.isEmpty() || running == MOST_RUNNING) {
      return List.of();
    }
    ScoreRequest terms = waiting.getFirst().terms();
    List<Asked> batch = new ArrayList<>();
    int room = Limits.MAX_SCORES;
    for (Iterator<Asked> each = waiting.iterator(); each.hasNext(); ) {
      Asked asked = each.next();
      if (asked.request.getIdsCount() <= room && asked.terms().equals(terms)) {
        room -= asked.request.getIdsCount();
        batch.add(asked);
        each.remove();
      }
    }
    running++;
    return batch;
  }

  private void score(List<Asked> batch) {
    try {
      scorer.accept(batch);
    } catch (RuntimeException e) {
      batch.forEach(asked -> asked.answer.completeExceptionally(e));
    } finally {
      synchronized (this) {
        running--;
        for (Asked asked : batch) {
          byKey.remove(asked.request.getKey());
          if (asked.answer.state() == Future.State.SUCCESS) {
            answered.put(asked.request.getKey(), asked.answer.resultNow());
          }
        }
      }
      changed.fire();
    }
  }
}
