package aloof.rpc;

import aloof.model.Unavailable;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.Message;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a {@link Link}. An end that has fallen behind stops reading, and messages then wait
 * at the sender as they were given, neither encoded nor copied.
 *
 * @param <I> what this end receives
 */
final class StreamLink<I extends Message, M extends Message> implements Link<M>, Wire.End {
  /** {@link SilenceWatch} sends a sign of life each second. */
  private static final Duration QUIET_AFTER = Duration.ofMillis(1500);

  static final long MOST_UNREAD_BYTES = 8 << 20;

  /** Several times what a night sends to one bank. */
  static final long MOST_UNSENT_BYTES = 512 << 20;

  final Wire wire;
  private final @Nullable Caller peer;
  private final I inbound;
  private final Executor inTurn = MoreExecutors.newSequentialExecutor(Loops.THREADS);
  private final AtomicLong unreadBytes = new AtomicLong();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile String closeReason = "";

  /** Used only in turn. */
  private Consumer<I> receiver = _ -> {};

  /** The dialer's end, which has no socket yet. */
  StreamLink(EventLoop loop, I inbound, Consumer<I> receiver) {
    this.inbound = inbound;
    this.receiver = receiver;
    peer = null;
    wire = new Wire(loop, this);
  }

  /** The accepting end. */
  StreamLink(Wire wire, Caller peer, I inbound) {
    this.wire = wire;
    this.peer = peer;
    this.inbound = inbound;
  }

  void acceptWith(Function<Link<M>, Consumer<I>> acceptor) {
    deliver(() -> receiver = acceptor.apply(this));
  }

  private void deliver(Runnable delivery) {
    inTurn.execute(
        () -> {
          try {
            if (closeReason.isEmpty()) {
              delivery.run();
            }
          } catch (RuntimeException | Error e) {
            end(Failure.ofHandler("A stream's receiver", e).text());
          }
        });
  }

  @Override
  public void receive(Frame frame) {
    switch (frame.kind()) {
      case WELCOME -> wire.open();
      case FAIL -> wire.close(Failure.of(frame));
      case END -> wire.close(Failure.noAnswer("closed by the peer"));
      default -> throw frame.unexpected();
    }
  }

  @Override
  public boolean expects(int id, int size) {
    return id == 0 && closeReason.isEmpty();
  }

  @Override
  public void receive(int id, byte[] message) {
    // An empty message takes memory too.
    int weight = message.length + 100;
    if (unreadBytes.addAndGet(weight) > MOST_UNREAD_BYTES) {
      wire.setReading(false);
    }
    deliver(
        () -> {
          if (unreadBytes.getAndAdd(-weight) > MOST_UNREAD_BYTES) {
            wire.loop().execute(this::readIfThereIsRoom);
          }
          receiver.accept(Messages.parseInPlace(inbound, message));
        });
  }

  private void readIfThereIsRoom() {
    wire.setReading(unreadBytes.get() <= MOST_UNREAD_BYTES);
  }

  @Override
  public boolean isInUse() {
    return true;
  }

  @Override
  public Caller peer() {
    if (peer == null) {
      throw new IllegalStateException("Only the accepting end of a link knows its peer.");
    }
    return peer;
  }

  @Override
  public void send(M message) {
    try {
      Parcel parcel = new Parcel(message);
      if (unsentBytes.addAndGet(parcel.size) > MOST_UNSENT_BYTES) {
        throw new Unavailable("The peer is over " + (MOST_UNSENT_BYTES >> 20) + " MiB behind.");
      }
      queue(() -> wire.send(0, parcel, () -> unsentBytes.addAndGet(-parcel.size)));
    } catch (Unavailable e) {
      // Not on this thread, whose locks those who learn of the end may need.
      queue(() -> wire.close(Failure.noAnswer(String.valueOf(e.getMessage()))));
    }
  }

  /** Under the lock, so that nothing follows the end. */
  private synchronized void queue(Runnable step) {
    if (closeReason.isEmpty()) {
      wire.loop().execute(step);
    }
  }

  @Override
  public void close() {
    end("closed by this end");
  }

  /** After the messages that came before. */
  @Override
  public void closed(Failure why) {
    deliver(() -> end(why.text()));
  }

  void end(String reason) {
    synchronized (this) {
      if (!closeReason.isEmpty()) {
        return;
      }
      queue(this::takeLeave);
      closeReason = reason.isEmpty() ? "the connection closed" : reason;
    }
    closed.complete(null);
  }

  /** The peer closes the socket. Closing it here could reset it, and lose the last messages. */
  private void takeLeave() {
    if (wire.isWelcomed()) {
      wire.setReading(true);
      wire.sendLast(new Frame(Frame.Kind.END, 0));
    } else {
      wire.close(Failure.noAnswer(closeReason));
    }
  }

  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }

  @Override
  public boolean isQuiet() {
    return unreadBytes.get() <= MOST_UNREAD_BYTES
        && wire.meter.silence().compareTo(QUIET_AFTER) > 0;
  }

  @Override
  public String closeReason() {
    return closeReason;
  }

  @Override
  public long bytesSent() {
    return wire.meter.bytes().sent();
  }

  @Override
  public long bytesReceived() {
    return wire.meter.bytes().received();
  }
}
