package aloof.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection's frames and messages, above TLS. It exists before its socket does, and holds what
 * it is given until the hello is accepted. For its loop's thread alone, unless a method says more.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the socket.
final class Wire extends ByteToMessageDecoder {
  /** After so many batches, the loop's other sockets get their turn. */
  private static final int BATCHES_A_TURN = 4;

  /** What the connection is used for. No method may block. */
  interface End {
    void receive(Frame frame);

    /** A whole message. */
    void receive(int id, byte[] message);

    /** Whether a message that begins is wanted. If not, it is skipped. */
    boolean expects(int id, int size);

    /** Whether either end waits for the other, so that silence is a fault. */
    boolean isInUse();

    /** Called once, and last. */
    void closed(Failure why);
  }

  final Meter meter = new Meter();
  private final Inbox inbox = new Inbox();
  private final Outbox outbox = new Outbox();
  private final SilenceWatch watch = new SilenceWatch(this);
  private volatile EventLoop loop;
  private End end;
  private @Nullable Channel socket;
  private boolean peerHeard;
  private boolean welcomed;
  private boolean flushing;
  private boolean closed;

  Wire(EventLoop loop, End end) {
    this.loop = loop;
    this.end = end;
  }

  /** From any thread. */
  EventLoop loop() {
    return loop;
  }

  void handTo(End next) {
    end = next;
  }

  /** Goes on in another loop. The peer must be waiting for its welcome. */
  void moveTo(EventLoop next, Runnable then) {
    Channel moved = socket();
    watch.stop();
    moved
        .deregister()
        .addListener(
            _ ->
                next.register(moved)
                    .addListener(
                        _ -> {
                          loop = next;
                          if (!closed) {
                            watch.start();
                            then.run();
                          }
                        }));
  }

  private Channel socket() {
    return Objects.requireNonNull(socket);
  }

  /** Sends a frame of the greeting, ahead of all that waits. */
  void greet(Frame frame) {
    ByteBuf out = socket().alloc().buffer();
    frame.writeTo(out);
    socket().writeAndFlush(out);
  }

  /** Ends the greeting. */
  void open() {
    welcomed = true;
    flushSoon();
  }

  /** Notes that the peer has taken up the handshake. A proxy's answer doesn't show that. */
  void notePeer() {
    peerHeard = true;
  }

  boolean isShakingHands() {
    return peerHeard && !welcomed;
  }

  boolean isWelcomed() {
    return welcomed;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isInUse() {
    return end.isInUse();
  }

  /** The peer's messages then wait in its memory, and not in this process's. */
  void setReading(boolean reading) {
    socket().config().setAutoRead(reading);
  }

  boolean isReading() {
    return socket().config().isAutoRead();
  }

  void send(Frame frame) {
    if (!closed) {
      outbox.add(frame);
      flushSoon();
    }
  }

  /** {@code gone} runs when the message has left, or never will. */
  void send(int id, Parcel parcel, Runnable gone) {
    if (closed) {
      gone.run();
    } else {
      outbox.add(id, parcel, gone);
      flushSoon();
    }
  }

  /** Sends a frame once all messages have left. */
  void sendLast(Frame frame) {
    outbox.addLast(frame);
    flushSoon();
  }

  void beat() {
    if (outbox.isEmpty()) {
      send(new Frame(Frame.Kind.BEAT, 0));
    }
  }

  /** Stops sending and receiving a call's messages. */
  void drop(int id) {
    inbox.drop(id);
    outbox.drop(id);
  }

  /** Behind the loop's other tasks, so that a burst shares a record and a system call. */
  private void flushSoon() {
    if (welcomed && !closed && !flushing && !outbox.isEmpty() && socket().isWritable()) {
      flushing = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    Channel to = socket();
    try {
      for (int batch = 0; batch < BATCHES_A_TURN && !outbox.isEmpty() && to.isWritable(); batch++) {
        to.writeAndFlush(outbox.take(to.alloc()), to.voidPromise());
      }
    } catch (RuntimeException | Error e) {
      close(Failure.ofHandler("Sending", e));
    }
    flushing = false;
    flushSoon();
  }

  void close(Failure why) {
    if (closed) {
      return;
    }
    closed = true;
    watch.stop();
    if (socket != null) {
      Connection.cut(socket);
    }
    outbox.clear();
    end.closed(why);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    socket = context.channel();
    watch.start();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (closed) {
      in.skipBytes(in.readableBytes());
    } else {
      inbox.read(in, end);
    }
  }

  /** Netty's own would read on, even when this has stopped reading. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    flushSoon();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(Failure.ofSocket(cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    close(
        Failure.noAnswer(
            isShakingHands()
                ? "it hung up on the greeting; check that both ends are of one release"
                : "the connection closed"));
  }
}
