package aloof.gateway;

import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.rpc.Caller;
import aloof.rpc.Link;
import aloof.sim.Simulation;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A link that keeps what is sent, for a test that plays the other end. */
public final class HeldLink<M extends Message> implements Link<M> {
  public final Deque<M> sent = new ArrayDeque<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Caller peer;
  private long bytes;
  public long received;

  public HeldLink(Caller peer) {
    this.peer = peer;
  }

  /** Runs the simulation until a wanted message has been sent, and removes it. */
  public M take(Simulation sim, Predicate<M> wanted) {
    assertTrue(sim.runUntil(() -> sent.stream().anyMatch(wanted), Duration.ofMinutes(1)), "unsent");
    M message = sent.stream().filter(wanted).findFirst().orElseThrow();
    sent.remove(message);
    return message;
  }

  @Override
  public Caller peer() {
    return peer;
  }

  @Override
  public void send(M message) {
    if (!closed.isDone()) {
      sent.add(message);
      bytes += message.getSerializedSize();
    }
  }

  @Override
  public void close() {
    closed.complete(null);
  }

  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }

  @Override
  public String closeReason() {
    return "closed";
  }

  @Override
  public long bytesSent() {
    return bytes;
  }

  @Override
  public long bytesReceived() {
    return received;
  }
}
