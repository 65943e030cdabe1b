package aloof.solve.shard;

import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.task.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * A node's latest exact searches, by their serial numbers. One comes again when a fork above has
 * stalled or has given up waiting, and then costs no second sweep. Safe for many threads.
 */
final class Repeats {
  private static final long MOST_BYTES = 8 << 20;
  private static final int MOST = 32;

  private record Key(long serial, List<Integer> partitions) {}

  private final Scheduler scheduler;
  private final Map<Key, CompletableFuture<ShardReply>> latest = new LinkedHashMap<>();

  Repeats(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  ShardReply answer(ShardRequest request, Supplier<ShardReply> search) {
    if (request.getSerial() == 0) {
      return search.get();
    }
    var own = new CompletableFuture<ShardReply>();
    CompletableFuture<ShardReply> first;
    synchronized (this) {
      latest.values().removeIf(CompletableFuture::isCompletedExceptionally);
      first =
          latest.putIfAbsent(
              new Key(request.getSerial(), List.copyOf(request.getPartitionsList())), own);
    }
    if (first != null) {
      return scheduler.join(first);
    }
    try {
      own.complete(search.get());
    } catch (RuntimeException | Error e) {
      own.completeExceptionally(e);
      throw e;
    }
    trim();
    return own.resultNow();
  }

  private synchronized void trim() {
    long bytes = latest.values().stream().mapToLong(Repeats::bytes).sum();
    for (var oldest = latest.values().iterator();
        oldest.hasNext() && (bytes > MOST_BYTES || latest.size() > MOST); ) {
      bytes -= bytes(oldest.next());
      oldest.remove();
    }
  }

  private static long bytes(CompletableFuture<ShardReply> reply) {
    return reply.state() == Future.State.SUCCESS ? reply.resultNow().getSerializedSize() : 0;
  }
}
