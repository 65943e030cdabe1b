package aloof.rpc;

import aloof.model.Unavailable;
import aloof.task.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The calls that one end of a link has made and that await their answers. */
public final class OpenCalls<R> {
  private final Map<Long, CompletableFuture<R>> open = new TreeMap<>();
  private long last;
  private @Nullable String failure;

  /** Numbers start at random, so that an answer from an earlier link matches no call. */
  public OpenCalls(Scheduler scheduler) {
    last = scheduler.randomLong() >>> 16;
  }

  /** Numbers a call and lets {@code send} write it. */
  public CompletableFuture<R> make(LongConsumer send) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    long call;
    synchronized (this) {
      if (failure != null) {
        return CompletableFuture.failedFuture(new Unavailable(failure));
      }
      call = ++last;
      open.put(call, answer);
    }
    send.accept(call);
    return answer;
  }

  public void answer(long call, R answer) {
    CompletableFuture<R> waiting;
    synchronized (this) {
      waiting = open.remove(call);
    }
    if (waiting != null) {
      waiting.complete(answer);
    }
  }

  /** Fails every open call, and all later ones. */
  public void fail(String reason) {
    List<CompletableFuture<R>> waiting;
    synchronized (this) {
      failure = reason;
      waiting = List.copyOf(open.values());
      open.clear();
    }
    waiting.forEach(call -> call.completeExceptionally(new Unavailable(reason)));
  }
}
