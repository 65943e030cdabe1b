package aloof.solve.protocol;

import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.task.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A bank's nodes, as its gateway or another node calls them. */
public interface Nodes {
  /** Calls a node's solver. The timeout is long, since a call may build an index. */
  CompletableFuture<ShardReply> call(String node, ShardRequest request);

  /** Waits for a call's reply. A node's broken invariant is thrown here too, never retried. */
  static ShardReply reply(CompletableFuture<ShardReply> call, Scheduler scheduler) {
    ShardReply reply = scheduler.join(call);
    BrokenInvariant.check(!reply.hasBroken(), reply.getBroken());
    return reply;
  }

  /** Waits for all the replies, but not past the first failure. */
  static List<ShardReply> replies(List<CompletableFuture<ShardReply>> calls, Scheduler scheduler) {
    scheduler.join(allOrFirstFailure(calls));
    return calls.stream().map(call -> reply(call, scheduler)).toList();
  }

  static <T> CompletableFuture<Void> allOrFirstFailure(List<CompletableFuture<T>> calls) {
    var all = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<T> call : calls) {
      var _ =
          call.whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  all.completeExceptionally(failure);
                }
              });
    }
    return all;
  }
}
