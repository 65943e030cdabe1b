package aloof.rpc;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Closes a socket that has been silent for five seconds while something waits on it. gRPC's own
 * client keepalive can't be set below ten seconds.
 *
 * <p>After a second of silence it sends an empty HTTP/2 SETTINGS frame, which the peer's socket
 * thread must acknowledge however busy its handlers are. (gRPC keeps PING frames for itself.) An
 * end that only receives sends the frame too, because on a slow line the sender's own frame waits
 * behind its data. Silence is counted in ticks of this process, not by the clock, so a pause of our
 * own never condemns a peer. An idle connection is left alone and costs nothing.
 */
final class SilenceWatch extends ChannelDuplexHandler {
  private static final long TICK_MILLIS = 500;
  private static final int TICKS_TO_PROBE = 2;
  private static final int TICKS_TO_CLOSE = 10;

  private int silentTicks;
  private int ticksSinceWrite;
  private @Nullable Future<?> ticker;

  @Override
  public void channelActive(ChannelHandlerContext context) throws Exception {
    ticker =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> tick(context), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    super.channelActive(context);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    silentTicks = 0;
    super.channelRead(context, message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    // TLS writes an empty buffer at every flush.
    if (((ByteBuf) message).isReadable()) {
      ticksSinceWrite = 0;
    }
    super.write(context, message, promise);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (ticker != null) {
      ticker.cancel(false);
    }
    super.channelInactive(context);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed probe shows as more silence.
  private void tick(ChannelHandlerContext context) {
    Http2ConnectionHandler http2 = context.pipeline().get(Http2ConnectionHandler.class);
    boolean greeted = http2 != null && http2.decoder().prefaceReceived();
    if (greeted && http2.connection().numActiveStreams() == 0) {
      silentTicks = 0;
      return;
    }
    silentTicks++;
    ticksSinceWrite++;
    if (silentTicks >= TICKS_TO_CLOSE) {
      context.fireExceptionCaught(new SocketTimeoutException("silent for 5 s"));
      context.close();
    } else if (greeted && (silentTicks == TICKS_TO_PROBE || ticksSinceWrite > TICKS_TO_PROBE)) {
      ChannelHandlerContext framing = context.pipeline().context(http2);
      http2.encoder().writeSettings(framing, new Http2Settings(), framing.newPromise());
      framing.flush();
    }
  }
}
