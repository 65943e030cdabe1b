package aloof.gateway;

import aloof.ledger.History;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Divides a socket count among runs, so that no byte counts twice. A run gets its own messages, and
 * an equal part of all else that moved while it ran, such as TLS and heartbeats.
 */
public final class ByteShares {
  /** Owns what a run has counted in advance, since it moves only after the run's end. */
  public static final long ENDED = 0;

  private final LongSupplier socket;

  /** Each running run's share of the count up to {@link #divided}. */
  private final Map<Long, Long> shares = new TreeMap<>();

  /** The bytes of each run's messages since then. */
  private final Map<Long, Long> messages = new TreeMap<>();

  private long divided;

  public ByteShares(LongSupplier socket) {
    this.socket = socket;
  }

  public synchronized void note(long run, long messageBytes) {
    messages.merge(run, messageBytes, Long::sum);
  }

  /** The run's share since the first call for it. */
  public synchronized long of(long run) {
    if (!shares.containsKey(run)) {
      divide();
      shares.put(run, 0L);
    }
    return shares.get(run) + part(run, socket.getAsLong() - divided);
  }

  /** Starts counting for the running runs, and drops those that have ended. */
  public synchronized void follow(History history) {
    if (shares.keySet().stream().anyMatch(run -> hasEnded(run, history))) {
      divide();
      shares.keySet().removeIf(run -> hasEnded(run, history));
    }
    history.running().forEach(run -> of(run.getQuestion().getRun()));
  }

  static boolean hasEnded(long run, History history) {
    return !history.isRunning(run) && history.run(run).isPresent();
  }

  private void divide() {
    long count = socket.getAsLong();
    shares.replaceAll((run, share) -> share + part(run, count - divided));
    messages.clear();
    divided = count;
  }

  private long part(long run, long moved) {
    long own = messages.getOrDefault(run, 0L);
    long all = messages.values().stream().mapToLong(Long::longValue).sum();
    // Less has moved while messages wait for the socket, or if a link broke before they left.
    return moved < all ? (long) ((double) own / all * moved) : own + (moved - all) / shares.size();
  }
}
