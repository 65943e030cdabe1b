package aloof.storage.replica;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LoadCheckReply;
import aloof.proto.SliceCheckReplies;
import aloof.proto.SliceCheckRequest;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the slices that many loads have for one group of a {@link RelayGrid}, so that they share
 * their calls. It stores nothing, and a load can always do without it. Safe for many threads.
 */
final class SliceRelay {
  /**
   * The least time from one batch to the next. A load that comes alone, like a night's last, waits
   * for nobody. Nor does a batch wait for the one before, which a slow machine may hold up.
   */
  private static final Duration PERIOD = Duration.ofMillis(500);

  private record Batch(
      List<SliceCheckRequest> checks, CompletableFuture<List<LoadCheckReply>> replies) {}

  private final Function<List<SliceCheckRequest>, List<LoadCheckReply>> send;
  private final Scheduler scheduler;

  // Guarded by this.
  private @Nullable Batch open;
  private long leftAt;

  /**
   * @param send gives a reply for each request, or fails them all
   */
  SliceRelay(Function<List<SliceCheckRequest>, List<LoadCheckReply>> send, Scheduler scheduler) {
    this.send = send;
    this.scheduler = scheduler;
    this.leftAt = scheduler.nanos() - PERIOD.toNanos();
  }

  /** Empty if the batch failed. The fault may be another load's, and is none of this machine's. */
  SliceCheckReplies pass(SliceCheckRequest check) {
    Batch batch;
    int place;
    synchronized (this) {
      if (open == null) {
        List<SliceCheckRequest> checks = new ArrayList<>();
        long leavesAt = leftAt + PERIOD.toNanos();
        open = new Batch(checks, scheduler.fork("relay slices", () -> leave(leavesAt, checks)));
      }
      batch = open;
      place = batch.checks().size();
      batch.checks().add(check);
    }
    try {
      LoadCheckReply reply = scheduler.join(batch.replies()).get(place);
      return SliceCheckReplies.newBuilder().addReplies(reply).build();
    } catch (Unavailable | Refusal _) {
      return SliceCheckReplies.getDefaultInstance();
    }
  }

  private List<LoadCheckReply> leave(long at, List<SliceCheckRequest> checks) {
    scheduler.sleep(Duration.ofNanos(Math.max(0, at - scheduler.nanos())));
    synchronized (this) {
      open = null;
      leftAt = scheduler.nanos();
    }
    return send.apply(checks);
  }
}
