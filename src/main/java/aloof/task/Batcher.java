package aloof.task;

import aloof.model.Busy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Group commit: works on one batch at a time, and the requests that arrive meanwhile make the next.
 * A request that finds nothing under way waits for nobody.
 */
public final class Batcher<Q, R> {
  private record Waiting<Q, R>(Q request, long size, long arrivedAt, CompletableFuture<R> reply) {}

  private final Function<List<Q>, List<R>> work;
  private final ToLongFunction<Q> size;
  private final long mostSize;
  private final Duration patience;
  private final Scheduler scheduler;
  private final SerialQueue turns;
  private final Deque<Waiting<Q, R>> waiting = new ArrayDeque<>();

  /** Of the last batch. Guarded by the turns. */
  private long begunAt;

  /**
   * @param work may block. It gives a reply for each request, or fails them all
   * @param mostSize of a batch with more than one request
   * @param patience a request whose turn comes later than this is not worked on, so no backlog
   *     outlasts the callers that wait for it
   */
  public Batcher(
      Function<List<Q>, List<R>> work,
      ToLongFunction<Q> size,
      long mostSize,
      Duration patience,
      Scheduler scheduler) {
    this.work = work;
    this.size = size;
    this.mostSize = mostSize;
    this.patience = patience;
    this.scheduler = scheduler;
    this.turns = new SerialQueue(scheduler);
    this.begunAt = scheduler.nanos();
  }

  public R ask(Q request) {
    return ask(request, Duration.ZERO);
  }

  /** The same, but unless another request starts its batch, that follows the last by this gap. */
  public R ask(Q request, Duration gap) {
    var mine =
        new Waiting<Q, R>(
            request, size.applyAsLong(request), scheduler.nanos(), new CompletableFuture<>());
    synchronized (this) {
      waiting.add(mine);
    }
    return scheduler.join(
        turns.take(
            () -> {
              while (!mine.reply().isDone()) {
                long early = begunAt + gap.toNanos() - scheduler.nanos();
                if (early > 0) {
                  scheduler.sleep(Duration.ofNanos(early));
                }
                begunAt = scheduler.nanos();
                run(nextBatch());
              }
              return mine.reply();
            }));
  }

  private synchronized List<Waiting<Q, R>> nextBatch() {
    List<Waiting<Q, R>> batch = new ArrayList<>();
    long total = 0;
    while (!waiting.isEmpty()
        && (batch.isEmpty() || total + waiting.getFirst().size() <= mostSize)) {
      Waiting<Q, R> next = waiting.removeFirst();
      if (scheduler.nanos() - next.arrivedAt() > patience.toNanos()) {
        next.reply().completeExceptionally(new Busy("Too many requests are waiting."));
      } else {
        batch.add(next);
        total += next.size();
      }
    }
    return batch;
  }

  private void run(List<Waiting<Q, R>> batch) {
    if (batch.isEmpty()) {
      return;
    }
    try {
      List<R> replies = work.apply(batch.stream().map(Waiting::request).toList());
      for (int i = 0; i < batch.size(); i++) {
        batch.get(i).reply().complete(replies.get(i));
      }
    } catch (RuntimeException e) {
      batch.forEach(each -> each.reply().completeExceptionally(e));
    }
  }
}
