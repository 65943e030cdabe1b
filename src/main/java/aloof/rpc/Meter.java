package aloof.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Counts a connection's bytes. It sits next to the socket, so it sees them as TLS wrote them. */
@ChannelHandler.Sharable
final class Meter extends ChannelDuplexHandler {
  private final LongAdder sent = new LongAdder();
  private final LongAdder received = new LongAdder();
  private volatile long readAt = System.nanoTime();

  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - readAt);
  }

  Traffic.Bytes bytes() {
    return new Traffic.Bytes(sent.sum(), received.sum());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    readAt = System.nanoTime();
    received.add(((ByteBuf) message).readableBytes());
    super.channelRead(context, message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    sent.add(((ByteBuf) message).readableBytes());
    super.write(context, message, promise);
  }
}
