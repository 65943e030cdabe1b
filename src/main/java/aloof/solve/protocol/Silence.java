package aloof.solve.protocol;

import aloof.proto.ShardRequest;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a node that has stalled from one that computes, by calls that ask for nothing. Only those
 * that somebody waits for are called, so it is as quick and cheap in a bank of any size. Safe for
 * many threads.
 */
public final class Silence {
  /** How often a waiting caller should {@link #listen}, and a node that answers is called. */
  public static final Duration PERIOD = Duration.ofMillis(200);

  private final class Ping {
    final CompletableFuture<?> reply;
    final long sentAt = scheduler.nanos();
    private long heardAt = sentAt;
    private long owed;

    Ping(String node) {
      reply = nodes.call(node, ShardRequest.getDefaultInstance());
    }

    /** A gap in the listening may have been the caller's own pause, so it counts for little. */
    synchronized void listen() {
      long now = scheduler.nanos();
      owed += Math.min(now - heardAt, 2 * PERIOD.toNanos());
      heardAt = now;
    }

    synchronized Duration owed() {
      return reply.isDone() ? Duration.ZERO : Duration.ofNanos(owed);
    }
  }

  private final Nodes nodes;
  private final Scheduler scheduler;
  private final Map<String, Ping> pings = new ConcurrentHashMap<>();

  public Silence(Nodes nodes, Scheduler scheduler) {
    this.nodes = nodes;
    this.scheduler = scheduler;
  }

  /** Never blocks. */
  public void listen(String node) {
    Ping last = pings.get(node);
    if (last == null
        || (last.reply.isDone() && scheduler.nanos() - last.sentAt >= PERIOD.toNanos())) {
      pings.put(node, new Ping(node));
    } else {
      last.listen();
    }
  }

  /** Goes on listening to those that owe an answer. */
  public void listenOn() {
    pings.values().forEach(Ping::listen);
  }

  /** Whether a node has been listened to in vain for this long, and still hasn't answered. */
  public boolean lasts(String node, Duration time) {
    Ping last = pings.get(node);
    return last != null && last.owed().compareTo(time) >= 0;
  }
}
