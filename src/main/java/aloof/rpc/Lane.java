package aloof.rpc;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the threads and the memory of one method's calls. The rest wait in order of arrival,
 * without a thread, and a large request waits at its caller. Methods share nothing, so a ping or a
 * heartbeat never waits behind another method's work.
 *
 * <p>Handlers that wait for calls in their own lane, here or on other machines, could fill it and
 * deadlock. So unless the method rules that out, a lane that admits no call for ten seconds sheds
 * all that wait.
 */
final class Lane {
  /** Of admitted requests and unsent replies. As much again may wait in small requests. */
  static final long MOST_BYTES = 128 << 20;

  static final int MOST_WAITING = 4096;
  private static final int STUCK_SECONDS = 10;

  /** One call. Neither method may block. */
  interface Entrant {
    int requestBytes();

    /** The lane counts it from now until {@link #leave}. */
    void admit();

    void shed();
  }

  final Executor workers = new Workers();
  private final Method.Handling<?> handling;

  // Guarded by this.
  private final SequencedSet<Entrant> waiting = new LinkedHashSet<>();
  private long waitingBytes;
  private int running;
  private long bytes;
  private int stuckSeconds;
  private boolean watching;

  Lane(Method.Handling<?> handling) {
    this.handling = handling;
  }

  private static int bytesWhileWaiting(Entrant call) {
    return Calling.waitsAtCaller(call.requestBytes()) ? 0 : call.requestBytes();
  }

  void enter(Entrant call) {
    boolean queued;
    synchronized (this) {
      queued = waiting.size() < MOST_WAITING && waitingBytes < MOST_BYTES;
      if (queued) {
        waiting.add(call);
        waitingBytes += bytesWhileWaiting(call);
      }
    }
    if (queued) {
      admitSome();
    } else {
      call.shed();
    }
  }

  /** Forgets a call if it still waits. */
  synchronized void withdraw(Entrant call) {
    if (waiting.remove(call)) {
      waitingBytes -= bytesWhileWaiting(call);
    }
  }

  /** Ends an admitted call. Its reply counts until {@link #free}. */
  void leave(Entrant call, int replyBytes) {
    synchronized (this) {
      running--;
      bytes += replyBytes - call.requestBytes();
    }
    admitSome();
  }

  void free(int replyBytes) {
    synchronized (this) {
      bytes -= replyBytes;
    }
    admitSome();
  }

  private void admitSome() {
    List<Entrant> admitted = new ArrayList<>();
    synchronized (this) {
      while (!waiting.isEmpty() && running < handling.atOnce() && bytes < MOST_BYTES) {
        Entrant call = waiting.getFirst();
        withdraw(call);
        running++;
        bytes += call.requestBytes();
        stuckSeconds = 0;
        admitted.add(call);
      }
      if (!waiting.isEmpty() && !watching && handling.mayNest()) {
        watching = true;
        watch();
      }
    }
    admitted.forEach(Entrant::admit);
  }

  private void watch() {
    var _ = Loops.SOCKETS.schedule(this::tick, 1, TimeUnit.SECONDS);
  }

  private void tick() {
    List<Entrant> shed = List.of();
    synchronized (this) {
      if (++stuckSeconds >= STUCK_SECONDS) {
        shed = List.copyOf(waiting);
        shed.forEach(this::withdraw);
      }
      watching = !waiting.isEmpty();
      if (watching) {
        watch();
      } else {
        stuckSeconds = 0;
      }
    }
    shed.forEach(Entrant::shed);
  }
}
