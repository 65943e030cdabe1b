package aloof.web.load;

import aloof.proto.RequestArrival;
import aloof.web.http.Arrival;
import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Gives a gateway's uploads their turns by order of arrival. An upload may overrule those that
 * arrived before it here, so two of the same ids both succeed only in that order.
 */
final class UploadQueue {
  /** For uploads that were sent together to join. Only their success rests on it. */
  private static final Duration GATHERING = Duration.ofMillis(100);

  /** Forgetting one only makes it a rival of the uploads that waited behind it. */
  private static final int KEPT_LOADS = 1000;

  private record Loaded(long order, long position) {}

  private final NavigableSet<Long> waiting = new TreeSet<>();
  private final Queue<Loaded> loaded = EvictingQueue.create(KEPT_LOADS);
  private boolean busy;

  /** If true, the caller has the turn until {@link #leave}. */
  boolean enter(Arrival arrival, Duration patience) throws InterruptedException {
    long end = System.nanoTime() + patience.toNanos();
    join(arrival.order());
    try {
      Thread.sleep(GATHERING);
      return awaitTurn(arrival.order(), end);
    } finally {
      quit(arrival.order());
    }
  }

  private synchronized void join(long order) {
    waiting.add(order);
  }

  private synchronized boolean awaitTurn(long order, long end) throws InterruptedException {
    while (busy || waiting.first() != order) {
      long left = end - System.nanoTime();
      if (left <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    busy = true;
    return true;
  }

  private synchronized void quit(long order) {
    waiting.remove(order);
    notifyAll();
  }

  synchronized void leave() {
    busy = false;
    notifyAll();
  }

  synchronized void loaded(Arrival arrival, long position) {
    loaded.add(new Loaded(arrival.order(), position));
  }

  /** The upload's arrival, with the loads that were ahead of it. */
  synchronized RequestArrival behindOthers(Arrival arrival) {
    RequestArrival.Builder known = arrival.records().toBuilder();
    loaded.stream()
        .filter(load -> load.order < arrival.order() && load.position > known.getPosition())
        .forEach(load -> known.addAhead(load.position));
    return known.build();
  }
}
