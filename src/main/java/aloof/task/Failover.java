package aloof.task;

import aloof.model.Unavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Repeats a call to the members of a group until one answers. The call must be safe to repeat.
 *
 * @param peers whom to ask just now, the likeliest first. A call to a peer that is no longer among
 *     them is given up
 * @param headStart how long the first peer is asked alone, unless it fails sooner
 * @param pause the rest before a peer that failed is asked again
 */
public record Failover<P>(
    Scheduler scheduler, Supplier<List<P>> peers, Duration headStart, Duration pause) {

  /**
   * Returns the first answer, or throws the first failure that is not {@link Unavailable}.
   *
   * @param call may block, and then the peers are asked one after the other
   * @param patience is shown the last failure again and again, and throws when it is time to stop
   */
  public <T> T ask(Function<P, CompletableFuture<T>> call, Consumer<Unavailable> patience) {
    long aloneUntil = scheduler.nanos() + headStart.toNanos();
    Map<P, CompletableFuture<T>> open = new LinkedHashMap<>();
    Map<P, Long> failedAt = new HashMap<>();
    Unavailable last = new Unavailable("No member has answered.");
    while (true) {
      List<P> current = peers.get();
      open.keySet().retainAll(current);
      for (P peer : current) {
        Long failed = failedAt.get(peer);
        try {
          if (!open.containsKey(peer)
              && (failed == null || scheduler.nanos() - failed >= pause.toNanos())) {
            open.put(peer, call.apply(peer));
          }
          CompletableFuture<T> answer = open.get(peer);
          if (answer != null && answer.isDone()) {
            return scheduler.join(answer);
          }
        } catch (Unavailable e) {
          last = e;
          open.remove(peer);
          failedAt.put(peer, scheduler.nanos());
          patience.accept(last);
        }
        if (failedAt.isEmpty() && open.size() == 1 && scheduler.nanos() - aloneUntil < 0) {
          break;
        }
      }
      var any = CompletableFuture.anyOf(open.values().toArray(CompletableFuture<?>[]::new));
      if (!scheduler.await(any, pause)) {
        patience.accept(last);
      }
    }
  }
}
