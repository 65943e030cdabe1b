package aloof.rpc;

import aloof.task.Scheduler;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls to other processes of the caller's own side: a bank's nodes, or the coordinators. */
public interface Network {
  /** The largest message that may be sent. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /**
   * Calls the process at {@code host:port}, without blocking. The future fails with the handler's
   * {@link aloof.model.Refusal}, and with {@link aloof.model.Unavailable} for anything else. A
   * request may be lost, late or delivered twice.
   */
  <Q extends Message, R extends Message> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout);

  /**
   * Whether the host at an address refused the last connection. Unlike silence, that never comes
   * from a process that is only busy. Never blocks.
   */
  default boolean refuses(String address) {
    return false;
  }

  /**
   * Whether the address is one of this host's. It may look the name up. Only speed depends on it.
   */
  default boolean isLocal(String address) {
    return false;
  }

  /**
   * For how long in all this process has itself been unable to send or hear. That time says nothing
   * about a peer. Only differences count.
   */
  default long stalledNanos() {
    return 0;
  }

  /**
   * The clock for a caller's patience. It stands still while this process's sockets are held up: a
   * loader that starts on a crowded core can take minutes over its own side of a handshake.
   */
  default long listenedNanos(Scheduler scheduler) {
    return scheduler.nanos() - stalledNanos();
  }
}
